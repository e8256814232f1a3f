#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/lookup_map.h"

namespace caldera {

struct NoKeyIndex {
  void insert(const auto& /*key*/) {}
  void erase(const auto& /*key*/) {}
  void prefetch(const auto& /*key*/) const {}
};

// Holds values up to a total weight of `capacity`, with S3-FIFO eviction: a new value passes
// through a small queue, and enters the main queue if it is used there or soon after its eviction.
// A hit touches only the hash table. The newest value stays even if it exceeds the capacity.
// The cache inserts each of its keys into a KeyIndex, and erases it there on its removal.
template <typename KeyType, typename Value, typename KeyIndex = NoKeyIndex>
class FifoCache {
 public:
  using Key = KeyType;

  // A value survives one pass through a queue for each use, up to this count.
  static constexpr uint8_t kMaxUseCount = 3;

  explicit FifoCache(size_t capacity = 0) : capacity_(capacity) {}

  static uint8_t increment_use_count(uint8_t use_count) {
    return std::min<uint8_t>(use_count + 1, kMaxUseCount);
  }

  // Returns nullptr on a miss. The pointer is valid until the next modification.
  const Value* find(const Key& key) {
    Entry* const entry = find_entry(key);
    if (entry == nullptr) {
      return nullptr;
    }
    entry->use_count = increment_use_count(entry->use_count);
    return &entry->value;
  }

  // These load what a lookup of `key` reads, and what its insertion or removal does.
  void prefetch_lookup(const Key& key) { get_table(key).prefetch(key); }
  void prefetch_modification(const Key& key) {
    prefetch_lookup(key);
    __builtin_prefetch(&get_ghost(key));
    key_index_.prefetch(key);
  }

  // Replaces any value of `key`. `use_count` counts the value's uses outside the cache.
  void insert(const Key& key, Value value, uint32_t weight = 1, uint8_t use_count = 0) {
    use_count = std::max(use_count, erase(key));
    const bool is_in_main = use_count > 0 || get_ghost(key) == compute_fingerprint(key);
    evict_until_fits(weight);
    Entry entry{std::move(value), weight, ++last_serial_, use_count, is_in_main};
    enqueue_entry(key, entry);
    get_table(key).emplace(key, std::move(entry));
    ++entry_count_;
    key_index_.insert(key);
    if (ghosts_.size() < entry_count_) {
      ghosts_.assign(std::bit_ceil(entry_count_), 0);
    }
    for (Queue& queue : queues_) {
      drop_stale_items(queue);
    }
  }

  // Returns the value's use count, including this call, or 0 if `key` is absent.
  uint8_t erase(const Key& key) {
    const Entry* const entry = find_entry(key);
    if (entry == nullptr) {
      return 0;
    }
    const uint8_t use_count = increment_use_count(entry->use_count);
    erase_entry(key, *entry);
    return use_count;
  }

  void set_capacity(size_t capacity) {
    if (std::exchange(capacity_, capacity) > capacity) {
      evict_until_fits(0);
    }
  }

  const KeyIndex& get_key_index() const { return key_index_; }
  size_t get_capacity() const { return capacity_; }
  size_t get_weight() const { return queues_[0].weight + queues_[1].weight; }
  size_t size() const { return entry_count_; }

 private:
  static constexpr size_t kSmallQueueDivisor = 10;
  // A rehash blocks the thread in proportion to the size of one table.
  static constexpr size_t kTableCount = 32;
  static constexpr size_t kEvictionPrefetchDistance = 8;

  struct Entry {
    Value value;
    uint32_t weight;
    uint16_t serial;  // A collision only affects the order of evictions.
    uint8_t use_count;
    bool is_in_main;
  };
  using Table = LookupMap<Key, Entry>;

  // An item is stale once its entry has been erased or replaced.
  struct QueueItem {
    Key key;
    uint16_t serial;
  };

  struct Queue {
    std::deque<QueueItem> items;
    size_t weight = 0;
  };

  static uint64_t compute_hash(const Key& key) {
    return boost::hash<Key>()(key) * 0x9e3779b97f4a7c15;
  }
  static uint16_t compute_fingerprint(const Key& key) { return compute_hash(key) >> 48 | 1; }
  uint16_t& get_ghost(const Key& key) {
    return ghosts_[compute_hash(key) >> 16 & (ghosts_.size() - 1)];
  }

  Table& get_table(const Key& key) { return tables_[(compute_hash(key) >> 43) % kTableCount]; }

  Entry* find_entry(const Key& key) {
    Table& table = get_table(key);
    const auto position = table.find(key);
    return position == table.end() ? nullptr : &position->second;
  }

  void enqueue_entry(const Key& key, const Entry& entry) {
    queues_[entry.is_in_main].items.push_back({key, entry.serial});
    queues_[entry.is_in_main].weight += entry.weight;
  }

  void erase_entry(const Key& key, const Entry& entry) {
    queues_[entry.is_in_main].weight -= entry.weight;
    key_index_.erase(key);
    --entry_count_;
    get_table(key).erase(key);
  }

  // The entry is null for a stale item.
  std::pair<Key, Entry*> pop_item(Queue& queue) {
    if (queue.items.size() > kEvictionPrefetchDistance) {
      prefetch_modification(queue.items[kEvictionPrefetchDistance].key);
    }
    const QueueItem item = queue.items.front();
    queue.items.pop_front();
    Entry* const entry = find_entry(item.key);
    return {item.key, entry != nullptr && entry->serial == item.serial ? entry : nullptr};
  }

  // Bounds a queue from which nothing is evicted.
  void drop_stale_items(Queue& queue) {
    for (int step = 0; step < 4 && queue.items.size() > 4 * entry_count_; ++step) {
      if (const auto [key, entry] = pop_item(queue); entry != nullptr) {
        queue.items.push_back({key, entry->serial});
      }
    }
  }

  void evict_until_fits(size_t weight) {
    auto& [small, main] = queues_;
    while (get_weight() > 0 && get_weight() + weight > capacity_) {
      const bool uses_small = main.weight == 0 || small.weight > capacity_ / kSmallQueueDivisor;
      const auto [key, entry] = pop_item(uses_small ? small : main);
      if (entry == nullptr) {
        continue;
      }
      if (entry->use_count == 0) {
        get_ghost(key) = compute_fingerprint(key);
        erase_entry(key, *entry);
      } else {
        --entry->use_count;
        queues_[std::exchange(entry->is_in_main, true)].weight -= entry->weight;
        enqueue_entry(key, *entry);
      }
    }
  }

  size_t capacity_;
  std::array<Table, kTableCount> tables_;
  size_t entry_count_ = 0;
  KeyIndex key_index_;
  std::array<Queue, 2> queues_;  // Indexed by Entry::is_in_main.
  // The fingerprints of evicted keys, direct-mapped.
  std::vector<uint16_t> ghosts_ = {0};
  uint16_t last_serial_ = 0;
};

}  // namespace caldera
