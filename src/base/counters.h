// Process-wide statistics. They are write-only for roles, so they do not affect a simulation.
#pragma once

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
  void add(uint64_t amount = 1) const;

 private:
  size_t index_;
};

using CounterValues = std::map<std::string, uint64_t>;

// Returns each counter's sum over all threads, including those that have exited.
CounterValues read_counters();

// Removes the counter `name` from `values`, and returns its value, or 0 if it is absent.
uint64_t extract_counter(const std::string& name, CounterValues& values);

}  // namespace caldera
