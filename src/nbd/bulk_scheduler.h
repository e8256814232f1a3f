#pragma once

#include <deque>

#include "nbd/block_device.h"
#include "nbd/queue_delay_estimator.h"
#include "runtime/scheduler.h"

namespace caldera::nbd {

// A read or write of at least this length is a bulk request.
inline constexpr uint32_t kMinBulkSize = 256 * kKiB;

// So is a read behind this many reads of its connection, and a write behind this many requests.
inline constexpr uint32_t kMinBulkReadDepth = 8;
inline constexpr uint32_t kMinBulkWriteDepth = 48;

// Keeps connections that send mostly bulk requests from delaying interactive connections, which
// send none. It limits nothing unless an interactive connection has just sent a request.
//
// The former then start bulk Operations in round-robin order, as background work of the event loop,
// and within a window that bounds the queues in sockets and disks. An Operation leaves the window
// when it ends or after a timeout, so a slow network or a stalled volume cannot stop the others.
//
// Connections with mostly large requests have a window of their own, which also protects deep
// queues of small requests. Its timeout grows while they delay small writes. That of the deep
// queues does not: a busy volume's queue gets deep whenever the latency rises, and could then never
// catch up.
class BulkScheduler {
 public:
  // The Operations of one connection. Destruction cancels those that have not started.
  class Queue : public ListHook {
   public:
    explicit Queue(BlockDevice& device) : device_(device) {}

   private:
    friend class BulkScheduler;

    void start_on_device(Operation operation, Buffer data);

    BlockDevice& device_;
    int64_t bulk_score_ = 0;   // Positive if most of its recent requests are bulk requests.
    int64_t large_score_ = 0;  // The same for those that are bulk requests by their length.
    Instant interactive_start_time_ = Instant::max();  // The maximum before the first request.
    Instant large_period_end_time_ = Instant::min();
    std::deque<std::pair<Operation, Buffer>> operations_;
  };

  // Passes a read or a modification to the device, now or later. `data` is the payload of a write.
  void submit_operation(Queue& queue, Operation operation, Buffer data, bool is_bulk);

  // Call at the end of the bulk Operation at `offset`.
  void record_bulk_end(const Queue& queue, uint64_t offset);

  // Call at the end of a write below kMinBulkSize.
  void record_small_write(Instant start_time) {
    delay_estimator_.record_write(start_time, get_cached_time());
  }

 private:
  class Window final : private Runnable {
   public:
    explicit Window(const BulkScheduler& owner) : owner_(owner) { set_background(true); }

    void submit_operation(Queue& queue, Operation operation, Buffer data);
    void record_end(const Queue& queue, uint64_t offset);

   private:
    struct Entry {
      const Queue* queue;  // Null once the Operation has ended. It may have been destroyed.
      uint64_t offset;
      uint64_t cost;
      Instant start_time;
      Instant expiry_time;  // Without the extension.
    };

    void run() override;
    Instant get_first_expiry_time() const;
    uint64_t start_operation(Queue& queue, Operation operation, Buffer data);
    uint64_t get_size() const;
    Duration scale_occupancy(Duration duration, uint64_t cost) const;
    bool is_full() const;
    void schedule_run();

    const BulkScheduler& owner_;
    IntrusiveList<Queue> waiting_queues_;
    std::deque<Entry> entries_;  // In the order of their starts.
    uint64_t cost_ = 0;
  };

  void add_small_operation_cost(uint64_t cost, Instant now);

  Instant interactive_request_time_ = Instant::min();
  Instant small_request_time_ = Instant::min();  // Of any connection without recent large ones.
  // The cost of the Operations other than bulk ones, in periods of the window's timeout.
  uint64_t period_cost_ = 0;
  uint64_t previous_period_cost_ = 0;
  Instant period_end_time_ = Instant::min();
  QueueDelayEstimator delay_estimator_;
  Window large_request_window_{*this};
  Window deep_queue_window_{*this};
};

}  // namespace caldera::nbd
