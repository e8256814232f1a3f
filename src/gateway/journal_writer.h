#pragma once

#include "chunk/hedging.h"
#include "gateway/append_attempt.h"
#include "gateway/batch_pacer.h"
#include "gateway/committer.h"
#include "gateway/options.h"
#include "gateway/space_throttle.h"

namespace caldera {

// Appends the small writes of all volumes to their segments, with one message for each
// node and batch, and passes them to the Committer once 11 of 11 nodes have them.
//
// If a node fails or is late, the batch is written again, to fresh segments on other nodes. The
// first complete attempt is committed, and the others are garbage.
class JournalWriter {
 public:
  JournalWriter(ObjectIo& io, Committer& committer, SpaceThrottle& throttle,
                JournalOptions options);

  void submit(BlockWrite& write) {
    queue_.add_write(write);
    if (queue_.get_block_count() >= min_batch_size_) {
      start_callback_.schedule_last();
    }
  }

  BatchPacer& get_pacer() { return pacer_; }

  // Returns until when a read of `node` may wait for the next append, or kEndOfIteration.
  Instant get_read_send_deadline(NodeId node) const;

 private:
  uint64_t get_min_batch_size(Instant now) const;
  void start_batch();
  Task<> run_batch(Instant start_time);
  Task<Status> store_batch(JournalBatch& batch);

  bool try_hedge(const AppendAttempt& attempt);
  void record_latency(const AppendAttempt& attempt);
  Duration get_hedge_delay() const;
  Duration get_forced_hedge_delay() const;

  ObjectIo& io_;
  Committer& committer_;
  SpaceThrottle& throttle_;
  JournalOptions options_;
  WriteQueue queue_;
  uint64_t min_batch_size_ = 1;  // In blocks, as of the last start_batch().
  size_t batch_count_ = 0;       // In flight.
  BatchPacer pacer_;
  uint64_t last_batch_size_ = 1;
  Instant next_extra_batch_time_;    // For a batch beyond JournalOptions::max_batches_in_flight.
  size_t writing_volume_count_ = 0;  // In the last batch.
  JournalPlacer placer_;

  Duration mean_latency_ = 1ms;           // Until 8 fragments are durable.
  Duration mean_complete_latency_ = 1ms;  // Until all are.
  HedgeBudget hedge_budget_;

  Callback start_callback_{[this] { start_batch(); }};
  // The clients that are read at the same time then join the batch.
  Callback start_timer_{[this] { start_callback_.schedule_last(); }};
  TaskScope batches_;
};

}  // namespace caldera
