#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "runtime/clock.h"

namespace caldera {

// Keeps a gateway's volumes on as few threads as their load needs, because each busy thread sends
// its own batches (journal/gateway-write-path.md). It is thread-safe.
class ThreadBalancer {
 public:
  static constexpr Duration kSampleInterval = 100ms;
  static constexpr double kMaxUtilization = 0.8;

  struct Migration {
    size_t volume_index;
    size_t target_thread;

    bool operator==(const Migration&) const = default;
  };

  explicit ThreadBalancer(size_t thread_count) : threads_(thread_count) {}

  // Returns the thread for a volume that is not open.
  size_t choose_thread() const;

  // A thread that has volumes calls this in each kSampleInterval, with the share of it for which it
  // ran, and with the load of each volume in any unit. Returns the volumes that it should give up.
  std::vector<Migration> plan_migrations(size_t thread_index, double utilization,
                                         std::span<const double> volume_loads);

  // Call when a thread has no volume left.
  void deactivate_thread(size_t thread_index);

  size_t count_active_threads() const;

 private:
  struct Thread {
    // The lowest is that of the least loaded active thread.
    std::pair<bool, double> get_rank() const { return {!is_active, mean_utilization}; }

    bool is_active = false;
    double utilization = 0;       // Of the last sample.
    double mean_utilization = 0;  // Over about 1 s.
    size_t overloaded_sample_count = 0;
    size_t redundant_sample_count = 0;
    size_t missed_sample_count = 0;     // Samples of other threads since its own last one.
    size_t probation_sample_count = 0;  // Counts down after it has taken the load of another.
  };

  // A volume's share of the load of its thread, and its index.
  using VolumeShares = std::vector<std::pair<double, size_t>>;

  std::vector<Migration> split_load(Thread& source, const VolumeShares& shares);
  std::vector<Migration> try_vacate_thread(size_t thread_index, const VolumeShares& shares);

  mutable std::mutex mutex_;
  std::vector<Thread> threads_;
  bool has_merge_failed_ = false;
};

}  // namespace caldera
