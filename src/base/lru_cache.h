#pragma once

#include <cstddef>
#include <list>
#include <utility>

#include "base/hash_map.h"

namespace caldera {

// Holds values up to a total weight of `capacity`, and evicts the least recently used ones. The
// newest value stays even if it exceeds the capacity by itself.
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
    return &position->second->value;
  }

  void insert(const Key& key, Value value, size_t weight = 1) {
    erase(key);
    evict_until_fits(weight);
    entries_.push_front({key, std::move(value), weight});
    index_.emplace(key, entries_.begin());
    total_weight_ += weight;
  }

  void erase(Key key) {
    if (const auto position = index_.find(key); position != index_.end()) {
      total_weight_ -= position->second->weight;
      entries_.erase(position->second);
      index_.erase(position);
    }
  }

  void set_capacity(size_t capacity) {
    capacity_ = capacity;
    evict_until_fits(0);
  }

  size_t size() const { return index_.size(); }

 private:
  struct Entry {
    Key key;
    Value value;
    size_t weight;
  };

  void evict_until_fits(size_t weight) {
    while (!entries_.empty() && total_weight_ + weight > capacity_) {
      erase(entries_.back().key);
    }
  }

  size_t capacity_;
  size_t total_weight_ = 0;
  std::list<Entry> entries_;  // Most recently used first.
  HashMap<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace caldera
