#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/space_policy.h"
#include "runtime/semaphore.h"

namespace caldera::storage {

enum class IoPriority {
  kForeground,  // A client waits for it.
  kLargeWrite,  // A client waits for it, but it must not delay small requests. It never pauses.
  kDestage,     // Clients wait for it once a write buffer is full.
  kBackground,
  kRepair,  // Frees no space, so it keeps its pauses when space is short.
};

// Keeps the disk's queue short while there is foreground I/O. Each lower priority then has a small
// window, and pauses in proportion to the time that its transfers took, so it slows down further
// when the disk does. As the pauses vanish, the window grows with that time instead, so that the
// disk's latency does not limit urgent transfers. See journal/background-io.md and
// journal/slow-disks.md.
class IoPacer {
 public:
  IoPacer(uint64_t window_bytes, uint64_t contended_window_bytes)
      : window_bytes_(window_bytes),
        contended_window_bytes_(contended_window_bytes),
        queues_{{{Semaphore(window_bytes), 0},
                 {Semaphore(window_bytes), kDestagePauseFactor},
                 {Semaphore(window_bytes), kBackgroundPauseFactor},
                 {Semaphore(window_bytes), kBackgroundPauseFactor}}} {}

  void record_foreground_io() { last_foreground_time_ = get_cached_time(); }
  bool is_contended() const {
    return get_cached_time() < last_foreground_time_ + kContentionPeriod;
  }

  void record_append() { last_append_time_ = last_foreground_time_ = get_cached_time(); }

  // Resumes the transfers whose pause has ended. Call it when an append has become durable: a
  // transfer that starts earlier delays that append's flush.
  void resume_transfers() { append_completed_.notify_all(); }

  // Returns how long a log record that no client awaits should wait for the next append. By itself
  // it would cost a flush, during which that append could not start.
  Duration get_record_delay() const {
    return std::max<Instant>(last_append_time_ + kMaxAppendInterval, get_cached_time()) -
           get_cached_time();
  }

  // The pauses vanish as the share of free space falls, because reclamation is then urgent.
  // The cluster's share counts too: an empty disk among full ones is part of every new stripe.
  void record_free_space(double free_fraction) { disk_free_fraction_ = free_fraction; }
  void record_cluster_free_space(double free_fraction) { cluster_free_fraction_ = free_fraction; }
  void record_cleaning_reserve(double fraction) { cleaning_reserve_ = fraction; }

  // For checkpoints and log cleaning. Their transfers are sequential, so on a disk that is short of
  // space each one must not wait for a backlog of destages.
  IoPriority get_cleaning_priority() const {
    return compute_pause_weight(disk_free_fraction_) < 0.5 ? IoPriority::kLargeWrite
                                                           : IoPriority::kDestage;
  }

  // Runs `transfer`, which moves `size` bytes, once `priority` allows it.
  template <typename T>
  Task<T> run_transfer(IoPriority priority, uint64_t size, Task<T> transfer) {
    if (priority == IoPriority::kForeground) {
      co_return co_await transfer;
    }
    Queue& queue = queues_[std::to_underlying(priority) - 1];
    const Instant arrival_time = get_time();
    // The window's size at the start of the transfer applies, and not that at its arrival.
    Semaphore::Permit first_in_queue = co_await queue.admission.acquire();
    const uint64_t window_bytes = get_window_bytes(priority, get_time() - arrival_time);
    const Semaphore::Permit permit =
        co_await queue.window.acquire(size * window_bytes_ / window_bytes);
    first_in_queue.reset();
    if (const Instant end_time = queue.pause_end_time; get_time() < end_time) {
      const Instant deadline = end_time + std::min(queue.max_pause_extension, get_record_delay());
      while (get_cached_time() < end_time) {
        co_await append_completed_.wait_until(deadline);
      }
    }
    const Instant start_time = get_time();
    T result = co_await transfer;
    if (is_contended()) {
      const Duration transfer_time = get_time() - start_time;
      record_transfer_time(transfer_time);
      const Duration pause =
          compute_pause(queue.pause_factor * (1 - get_urgency(priority, start_time - arrival_time)),
                        size, transfer_time);
      queue.pause_end_time = std::max(queue.pause_end_time, get_cached_time()) + pause;
      queue.max_pause_extension = std::min(kPauseExtensionFactor * pause, kMaxPauseExtension);
    }
    co_return result;
  }

 private:
  struct Queue {
    Semaphore window;
    double pause_factor;
    Instant pause_end_time = Instant::min();
    Duration max_pause_extension{};
    Semaphore admission{1};
  };

  static constexpr Duration kContentionPeriod = 100ms;
  static constexpr Duration kMaxAppendInterval = 10ms;
  static constexpr double kDestagePauseFactor = 3;
  static constexpr double kBackgroundPauseFactor = 11;
  static constexpr Duration kDestageDelayHighWatermark = 100ms;
  static constexpr Duration kMaxPause = 20ms;
  // An urgent priority gets at least one contended window in this time. A saturated disk must have
  // that bandwidth, or its windows and its latency would raise each other.
  static constexpr Duration kUrgentWindowPeriod = 8ms;
  // Within these limits a pause lasts until the next resume_transfers().
  static constexpr int kPauseExtensionFactor = 6;
  static constexpr Duration kMaxPauseExtension = 3ms;

  double get_pause_weight(IoPriority priority) const {
    if (priority == IoPriority::kRepair) {
      return 1;
    }
    const double reserve = priority == IoPriority::kBackground ? cleaning_reserve_ : 0;
    return compute_pause_weight(std::min(disk_free_fraction_, cluster_free_fraction_ - reserve));
  }

  // In [0, 1]. A backlog of destages means that write buffers are filling up.
  double get_urgency(IoPriority priority, Duration queue_delay) const {
    if (priority == IoPriority::kLargeWrite) {
      return 1;
    }
    const double backlog = priority == IoPriority::kDestage
                               ? std::min(1.0 * queue_delay / kDestageDelayHighWatermark, 1.0)
                               : 0;
    return 1 - (1 - backlog) * get_pause_weight(priority);
  }

  uint64_t get_window_bytes(IoPriority priority, Duration queue_delay) const {
    if (!is_contended()) {
      return window_bytes_;
    }
    const double factor =
        get_urgency(priority, queue_delay) * mean_transfer_time_ / kUrgentWindowPeriod;
    return std::clamp(static_cast<uint64_t>(factor * static_cast<double>(contended_window_bytes_)),
                      contended_window_bytes_, window_bytes_);
  }

  // The bound keeps one stall from opening the windows.
  void record_transfer_time(Duration transfer_time) {
    const Duration sample =
        std::min(transfer_time, 2 * std::max(mean_transfer_time_, kUrgentWindowPeriod));
    mean_transfer_time_ += (sample - mean_transfer_time_) / 4;
  }

  // Transfers that share the window also share one pause.
  Duration compute_pause(double factor, uint64_t size, Duration transfer_time) const {
    const double window_share =
        std::min(static_cast<double>(size) / static_cast<double>(contended_window_bytes_), 1.0);
    return std::chrono::duration_cast<Duration>(
        std::min<std::chrono::duration<double>>(transfer_time * factor, kMaxPause) * window_share);
  }

  uint64_t window_bytes_;
  uint64_t contended_window_bytes_;
  Duration mean_transfer_time_{};
  std::array<Queue, 4> queues_;  // For the priorities after kForeground.
  double disk_free_fraction_ = 1;
  double cluster_free_fraction_ = 1;
  double cleaning_reserve_ = 0;
  Instant last_foreground_time_ = Instant::min();
  Instant last_append_time_ = Instant::min();
  WaitQueue append_completed_;
};

}  // namespace caldera::storage
