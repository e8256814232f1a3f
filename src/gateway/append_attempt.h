#pragma once

#include "gateway/journal_batch.h"
#include "gateway/journal_placer.h"

namespace caldera {

// One transmission of a batch to 11 nodes. Destruction cancels it.
class AppendAttempt {
 public:
  // `ended` is notified when the attempt completes or fails.
  AppendAttempt(ObjectIo& io, JournalPlacer& placer, std::shared_ptr<const Placement> placement,
                WaitQueue& ended)
      : io_(io), placer_(placer), placement_(std::move(placement)), ended_(ended) {}

  // Extends the open segment of each group of `batch`, and sends one request to each node.
  void send_batch(const JournalBatch& batch, uint32_t max_segment_block_count, Duration timeout);

  // Whether all 11 fragments are durable.
  bool is_complete() const { return durable_fragments_ == kAllFragmentsMask; }
  bool has_failed() const { return has_failed_; }
  bool was_rejected() const { return was_rejected_; }  // By a full node.
  bool has_timed_out() const { return has_timed_out_; }

  // Records in the groups of `batch` where this complete attempt has stored them.
  void assign_segments(JournalBatch& batch);

  Instant get_start_time() const { return start_time_; }
  // The time until 8 fragments were durable, once they are.
  std::optional<Duration> get_quorum_latency() const { return quorum_latency_; }
  std::vector<NodeId> list_late_nodes() const;

 private:
  struct SegmentPosition {
    std::shared_ptr<OpenSegment> segment;
    uint32_t block_offset;
  };

  struct AppendCall final : rpc::Call {
    void handle_reply(const Result<rpc::IncomingMessage>& reply) override {
      attempt->handle_reply(this - attempt->calls_.data(), reply);
    }

    AppendAttempt* attempt = nullptr;
  };

  void handle_reply(uint32_t fragment_index, const Result<rpc::IncomingMessage>& reply);

  ObjectIo& io_;
  JournalPlacer& placer_;
  std::shared_ptr<const Placement> placement_;
  WaitQueue& ended_;
  std::vector<SegmentPosition> positions_;  // For each group.
  Instant start_time_ = get_time();
  std::optional<Duration> quorum_latency_;
  FragmentMask durable_fragments_ = 0;
  FragmentIncarnations incarnations_{};
  bool has_failed_ = false;
  bool was_rejected_ = false;
  bool has_timed_out_ = false;
  std::array<AppendCall, kFragmentCount> calls_;
};

}  // namespace caldera
