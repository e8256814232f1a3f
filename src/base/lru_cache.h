#pragma once

#include <cstddef>
#include <list>
#include <utility>

#include "base/hash_map.h"

namespace caldera {

// Holds at most `capacity` values, and evicts the least recently used one.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  // Returns nullptr on a miss. The pointer is valid until the next insert() or erase().
  const Value* find(const Key& key) {
    const auto position = index_.find(key);
    if (position == index_.end()) {
      return nullptr;
    }
    entries_.splice(entries_.begin(), entries_, position->second);
    return &position->second->second;
  }

  void insert(const Key& key, Value value) {
    erase(key);
    entries_.emplace_front(key, std::move(value));
    index_.emplace(key, entries_.begin());
    if (index_.size() > capacity_) {
      erase(entries_.back().first);
    }
  }

  void erase(Key key) {
    if (const auto position = index_.find(key); position != index_.end()) {
      entries_.erase(position->second);
      index_.erase(position);
    }
  }

  size_t size() const { return index_.size(); }

 private:
  using EntryList = std::list<std::pair<Key, Value>>;

  size_t capacity_;
  EntryList entries_;  // Most recently used first.
  HashMap<Key, typename EntryList::iterator> index_;
};

}  // namespace caldera
