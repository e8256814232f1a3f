#include "metadata/cluster/snapshot_operation.h"

#include "metadata/cluster/operation_steps.h"
#include "protocol/volume_group_methods.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

// A failure between two steps delays writes for this long. It doubles for slow networks.
constexpr Duration kInitialCommitDelay = 200ms;
constexpr uint32_t kMaxDoublingCount = 4;

template <typename Request>
Task<Result<Refusals>> call_step(const ClusterContext& context,
                                 const proto::VolumeOperation& operation,
                                 rpc::Method<Request, proto::BatchResponse> method,
                                 Request prototype = {}) {
  prototype.set_attempt(operation.snapshot_attempt());
  return call_shards(context.cluster, operation, method, std::move(prototype),
                     [&operation](Request& request, int index) {
                       request.add_volumes(operation.locations(index).volume());
                     });
}

Task<Status> record_progress(const ClusterContext& context, const proto::VolumeOperation& operation,
                             bool is_confirmed) {
  proto::ClusterCommand command;
  command.mutable_advance_snapshot()->set_request_id(operation.request().request_id());
  command.mutable_advance_snapshot()->set_confirmed_attempt(
      is_confirmed ? operation.snapshot_attempt() : 0);
  return propose_cluster_command(context.group, std::move(command));
}

Task<Status> run_attempt(const ClusterContext& context, proto::VolumeOperation operation) {
  // Delays no commit until every shard has a leader.
  CO_RETURN_IF_ERROR(co_await call_step(context, operation, methods::kConfirmSnapshots));
  const Duration commit_delay =
      kInitialCommitDelay * (1 << std::min(operation.snapshot_attempt_count(), kMaxDoublingCount));
  CO_RETURN_IF_ERROR(co_await record_progress(context, operation, false));
  const auto& operations = context.get_state().directory.get_operations();
  const auto current = operations.find(operation.request().request_id());
  if (current == operations.end()) {
    co_return Status();
  }
  operation = current->second;

  proto::PrepareSnapshotsRequest preparation;
  *preparation.mutable_snapshot() = operation.request().snapshot();
  preparation.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  preparation.set_max_commit_delay_ms(commit_delay / 1ms);
  CO_ASSIGN_OR_RETURN(
      const Refusals unprepared,
      co_await call_step(context, operation, methods::kPrepareSnapshots, preparation));
  CO_ASSIGN_OR_RETURN(const Refusals changed,
                      co_await call_step(context, operation, methods::kConfirmSnapshots));
  if (const Status status = from_item_status(unprepared.first_status);
      !status && !has_error(status, ErrorCode::kBusy)) {
    co_return co_await abort_operation(context, operation, unprepared.first_status);
  }
  CO_RETURN_IF_ERROR(from_item_status(changed.first_status));
  co_return co_await record_progress(context, operation, true);
}

}  // namespace

Task<Status> advance_snapshot_operation(const ClusterContext& context,
                                        proto::VolumeOperation operation) {
  if (!operation.is_snapshot_confirmed() && !operation.has_abort_reason()) {
    co_return co_await run_attempt(context, std::move(operation));
  }
  proto::ResolveSnapshotsRequest resolution;
  resolution.set_defers_witness_wait(true);
  resolution.set_publishes(!operation.has_abort_reason());
  CO_ASSIGN_OR_RETURN(
      const Refusals refusals,
      co_await call_step(context, operation, methods::kResolveSnapshots, resolution));
  co_return co_await finish_operation(context, operation, refusals);
}

}  // namespace caldera
