// Process-wide statistics. They are write-only for roles, so they do not affect a simulation.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace caldera {

// A monotonic count. Define it at namespace scope: `const Counter kDiskReads("disk_reads");`.
// Counters with equal names share one value.
class Counter {
 public:
  explicit Counter(std::string_view name);

  // Increments a slot of the calling thread, without a lock or an atomic read-modify-write.
  void add(uint64_t amount = 1) const {
    if (thread_slots_ == nullptr) [[unlikely]] {
      thread_slots_ = acquire_thread_slots();
    }
    std::atomic<uint64_t>& value = thread_slots_[index_];
    value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

 private:
  static std::atomic<uint64_t>* acquire_thread_slots();

  static inline thread_local constinit std::atomic<uint64_t>* thread_slots_ = nullptr;

  size_t index_;
};

using CounterValues = std::map<std::string, uint64_t>;

// Returns each counter's sum over all threads, including those that have exited.
CounterValues read_counters();

// Removes the counter `name` from `values`, and returns its value, or 0 if it is absent.
uint64_t extract_counter(const std::string& name, CounterValues& values);

}  // namespace caldera
