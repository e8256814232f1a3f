#pragma once

#include <map>
#include <memory>
#include <utility>

#include "base/assert.h"

namespace caldera {

// An ordered table whose copies share their values until one copy modifies them. Copying costs one
// pointer for each value. Pointers to values are valid until the next modification.
template <typename Key, typename Value>
class CopyOnWriteTable {
 public:
  // Iteration yields pairs of a key and a pointer to a const value.
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }
  auto lower_bound(const Key& key) const { return values_.lower_bound(key); }
  auto upper_bound(const Key& key) const { return values_.upper_bound(key); }

  size_t size() const { return values_.size(); }
  bool empty() const { return values_.empty(); }
  bool contains(const Key& key) const { return values_.contains(key); }

  const Value* find(const Key& key) const {
    const auto position = values_.find(key);
    return position == values_.end() ? nullptr : position->second.get();
  }

  Value* find_mutable(const Key& key) {
    const auto position = values_.find(key);
    if (position == values_.end()) {
      return nullptr;
    }
    if (position->second.use_count() > 1) {
      position->second = std::make_shared<Value>(*position->second);
    }
    // The value was created non-const, and no other table shares it.
    return const_cast<Value*>(position->second.get());
  }

  // Both require that `key` is present.
  const Value& get(const Key& key) const { return *values_.at(key); }
  Value& get_mutable(const Key& key) {
    Value* const value = find_mutable(key);
    CALDERA_ASSERT(value != nullptr);
    return *value;
  }

  // Replaces any previous value of `key`.
  Value& insert(const Key& key, Value value) {
    auto pointer = std::make_shared<Value>(std::move(value));
    values_.insert_or_assign(key, pointer);
    return *pointer;
  }

  void erase(const Key& key) { values_.erase(key); }

 private:
  std::map<Key, std::shared_ptr<const Value>> values_;
};

}  // namespace caldera
