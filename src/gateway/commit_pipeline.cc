#include "gateway/commit_pipeline.h"

#include "runtime/future.h"

namespace caldera {
namespace {

Task<> run_seal(Hold& hold, Future<bool> is_sealed) {
  co_await hold.pipeline_state.segments.seal_segments();
  (*hold.executor)([is_sealed = std::move(is_sealed)] { is_sealed.set_value(true); });
}

}  // namespace

CommitPipeline::CommitPipeline(ObjectIo& io, Executor executor, JournalOptions options)
    : executor_(std::move(executor)),
      committer_(io.cluster),
      journal_(io, committer_, executor_, options) {}

void CommitPipeline::commit_writes(StoredWrites stored) {
  executor_([this, stored = std::move(stored)]() mutable { committer_.submit(std::move(stored)); });
}

Task<> CommitPipeline::seal_segments(Hold& hold) {
  const Future<bool> is_sealed;
  executor_([this, &hold, is_sealed] { seals_.spawn(run_seal(hold, is_sealed)); });
  co_await is_sealed.wait();
}

}  // namespace caldera
