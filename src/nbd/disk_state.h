#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/wait.h"

namespace caldera::nbd {

// One thread adds, without a lock or an atomic read-modify-write. Any thread may read.
class RequestStatistics {
 public:
  // Returns the `generation` for record_operation_end().
  bool record_operation_start(Instant now) {
    const bool generation = generation_;
    if (in_flight_count_++ == 0) {
      progress_time_.store(now, std::memory_order_relaxed);
      start_generation(now);
    }
    return generation;
  }

  void record_operation_end(Instant now, bool generation) {
    progress_time_.store(--in_flight_count_ == 0 ? Instant::max() : now, std::memory_order_relaxed);
    if (generation != generation_ && --previous_generation_count_ == 0) {
      start_generation(now);
    }
  }

  void record_request(uint64_t byte_count, Duration duration) {
    increase_value(count_, 1);
    increase_value(byte_count_, byte_count);
    increase_value(nanoseconds_, duration.count());
  }

  uint64_t get_count() const { return count_; }
  uint64_t get_byte_count() const { return byte_count_; }
  Duration get_total_duration() const { return Duration(nanoseconds_); }

  // Returns for how long operations have been in flight at `now` without the end of any.
  Duration get_stall_duration(Instant now) const {
    return now - std::min(now, progress_time_.load());
  }

  // Returns a lower bound for the age of the oldest operation in flight, which is at least
  // get_stall_duration(). It grows without limit for an operation that never ends.
  Duration get_oldest_operation_age(Instant now) const {
    return now - std::min(now, generation_start_time_.load());
  }

 private:
  // A generation starts once the operations that preceded the current one have ended.
  void start_generation(Instant now) {
    generation_ = !generation_;
    previous_generation_count_ = in_flight_count_;
    generation_start_time_.store(in_flight_count_ == 0 ? Instant::max() : now,
                                 std::memory_order_relaxed);
  }

  static void increase_value(std::atomic<uint64_t>& value, uint64_t amount) {
    value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  std::atomic<uint64_t> count_;
  std::atomic<uint64_t> byte_count_;
  std::atomic<uint64_t> nanoseconds_;
  uint64_t in_flight_count_ = 0;
  std::atomic<Instant> progress_time_{Instant::max()};  // The maximum while idle.
  bool generation_ = false;
  uint64_t previous_generation_count_ = 0;
  std::atomic<Instant> generation_start_time_{Instant::max()};  // Likewise.
};

// What the server maintains for all connections to one disk, including those that have ended.
struct DiskState {
  uint64_t pending_write_bytes = 0;      // Of the modifications that the device has not ended.
  uint64_t max_stalled_write_bytes = 0;  // Replaces a lower limit of those while they are stalled.
  WaitQueue write_memory_released;
  RequestStatistics writes;
  RequestStatistics reads;
  RequestStatistics discards;
};

}  // namespace caldera::nbd
