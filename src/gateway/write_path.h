#pragma once

#include "gateway/direct_writer.h"
#include "gateway/journal_writer.h"
#include "gateway/reconciliation_watch.h"
#include "gateway/space_throttle.h"

namespace caldera {

// Takes the writes of whole blocks from all volumes of a thread to their commit, on that thread.
// Small writes pass through the JournalWriter, large ones through the DirectWriter, and zeros go
// straight to the Committer. A write never finishes during its submission.
class WritePath {
 public:
  WritePath(MapContext& context, const IoJobRunner& run_job, const GatewayOptions& options);

  Destager& get_destager() { return destager_; }
  JournalWriter& get_journal_writer() { return journal_writer_; }

  // Submits `write` unless it must wait for buffer or disk space.
  bool try_submit(BlockWrite& write);

  // Waits for that space, and submits `write`. Otherwise it returns kNoSpace or kNotApplied.
  // `previous_outcome` is that of its last submission.
  Task<std::optional<BlockWrite::Outcome>> submit_when_admitted(
      BlockWrite& write, BlockWrite::Outcome previous_outcome);

  Instant get_read_send_deadline(NodeId node) const {
    return journal_writer_.get_read_send_deadline(node);
  }

  bool is_out_of_space() const { return destager_.is_out_of_space(); }

  uint64_t get_sent_block_count() { return throttle_.get_share().get_total_block_count(); }

  // Finished writes, the most recent first, whose memory the VolumeWriters reuse.
  std::list<BlockWrite>& get_free_writes() { return free_writes_; }

 private:
  void submit(BlockWrite& write);
  Task<bool> has_unmapped_blocks(const BlockWrite& write);
  Task<bool> is_overwrite_in_outage(const BlockWrite& write);
  Task<bool> should_wait_for_space(BlockWrite& write);
  void suspend_rack_limit();
  void update_rack_limit(const ClusterSpace& space);
  Task<bool> wait_for_admission(const BlockWrite& write, bool is_retry);
  Task<bool> wait_for_buffer(const BlockWrite& write);
  Task<SpaceThrottle::Pacing> choose_pacing(const BlockWrite& write);

  NodeSelector& nodes_;
  uint32_t direct_write_block_count_;
  Duration no_space_timeout_;
  SpaceThrottle throttle_;
  ReconciliationWatch reconciliation_;
  // Until then, a write without space fails at once: any write, or only one to unmapped blocks.
  Instant fail_fast_end_time_;
  Instant unmapped_fail_fast_end_time_;
  Instant last_timeout_time_ = Instant::min();  // Of a write without space.
  Instant rack_limit_suspension_time_ = Instant::min();
  std::list<BlockWrite> free_writes_;
  Destager destager_;
  Committer committer_;
  JournalWriter journal_writer_;
  DirectWriter direct_writer_;
};

}  // namespace caldera
