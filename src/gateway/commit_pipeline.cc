#include "gateway/commit_pipeline.h"

#include "runtime/future.h"

namespace caldera {
namespace {

Task<> run_seal(AttachmentLease& lease, Future<bool> seal_finished) {
  co_await lease.pipeline_state.segments.seal_segments();
  (*lease.owner_executor)(
      [seal_finished = std::move(seal_finished)] { seal_finished.set_value(true); });
}

}  // namespace

CommitPipeline::CommitPipeline(ObjectIo& io, Executor executor, JournalOptions options)
    : executor_(std::move(executor)),
      committer_(io.cluster),
      journal_(io, committer_, executor_, options) {}

void CommitPipeline::commit_writes(StoredWrites stored) {
  executor_([this, stored = std::move(stored)]() mutable { committer_.submit(std::move(stored)); });
}

Task<> CommitPipeline::seal_segments(AttachmentLease& lease) {
  const Future<bool> seal_finished;
  executor_([this, &lease, seal_finished] { seals_.spawn(run_seal(lease, seal_finished)); });
  co_await seal_finished.wait();
}

}  // namespace caldera
