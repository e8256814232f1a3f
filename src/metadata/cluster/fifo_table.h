#pragma once

#include <deque>
#include <string>
#include <utility>

#include "base/hash_map.h"

namespace caldera {

// The `Capacity` most recently added values, indexed by the key that `GetKey` returns.
template <typename Value, const std::string& (Value::*GetKey)() const, size_t Capacity>
class FifoTable {
 public:
  // Oldest first.
  const std::deque<Value>& get_values() const { return values_; }

  // Both return nullptr if `key` is unknown or was evicted.
  const Value* find(const std::string& key) const {
    const auto position = serials_.find(key);
    return position == serials_.end() ? nullptr : &values_[position->second - first_serial_];
  }
  Value* find_mutable(const std::string& key) { return const_cast<Value*>(find(key)); }

  bool is_full() const { return values_.size() == Capacity; }

  // Adds a value with a new key, and evicts the oldest one if the table is full.
  void add_value(Value value) {
    serials_.emplace((value.*GetKey)(), first_serial_ + values_.size());
    values_.push_back(std::move(value));
    if (values_.size() > Capacity) {
      serials_.erase((values_.front().*GetKey)());
      values_.pop_front();
      ++first_serial_;
    }
  }

 private:
  std::deque<Value> values_;
  HashMap<std::string, uint64_t> serials_;  // By key.
  uint64_t first_serial_ = 0;               // Of values_.front().
};

}  // namespace caldera
