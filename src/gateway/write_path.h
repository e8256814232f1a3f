#pragma once

#include "gateway/destager.h"
#include "gateway/direct_writer.h"
#include "runtime/semaphore.h"

namespace caldera {

// Admits the writes of whole blocks from all volumes of a thread, and passes them to the
// CommitPipeline or the DirectWriter.
class WritePath {
 public:
  // `executor` belongs to the calling thread.
  WritePath(MapContext& context, CommitPipeline& pipeline, Executor executor,
            const GatewayOptions& options);

  // Call once for each hold that may be written.
  void add_lease(std::shared_ptr<AttachmentLease> lease);

  // Waits for buffer and disk space, and returns when the outcome is known or the lease has ended.
  // A write with data lies within one range, and fits in one chunk.
  Task<PendingWrite::Outcome> write_blocks(PendingWrite& write);

  bool is_out_of_space() const { return destager_.is_out_of_space(); }

 private:
  // Of a write that has found no space.
  struct SpaceWait {
    std::optional<uint64_t> min_used_bytes;
    Instant progress_time;
  };

  void submit(PendingWrite& write);
  Task<bool> is_overwrite_in_outage(const PendingWrite& write);
  Task<bool> should_wait_for_space(const PendingWrite& write, SpaceWait& wait);
  Task<> throttle_write(const PendingWrite& write);

  NodeSelector& nodes_;
  uint32_t direct_write_block_count_;
  Duration no_space_timeout_;
  Semaphore throttle_lock_{1};
  Instant next_admission_time_;
  Instant fail_fast_end_time_;  // Until then, a write without space fails at once.
  CommitPipeline& pipeline_;
  Executor executor_;
  // The small writes of this loop iteration, which enter the pipeline together.
  std::vector<PendingWrite*> journal_writes_;
  Callback submit_callback_{[this] {
    pipeline_.append_and_commit(journal_writes_);
    journal_writes_.clear();
  }};
  DirectWriter direct_writer_;
  Destager destager_;
};

}  // namespace caldera
