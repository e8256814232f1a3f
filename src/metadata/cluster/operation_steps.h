// The steps that all kinds of volume operation share.
#pragma once

#include <map>
#include <vector>

#include "metadata/cluster/cluster_context.h"
#include "protocol/unwitnessed_changes.h"

namespace caldera {

// The volumes of one operation whose shards answered with an error.
struct Refusals {
  std::vector<uint64_t> volumes;
  proto::ItemStatus first_status;
  UnwitnessedChanges unwitnessed_changes;  // Of all shards that were called.

  void add_status(uint64_t volume, const proto::ItemStatus& status) {
    if (status.error_code() == 0) {
      return;
    }
    if (volumes.empty()) {
      first_status = status;
    }
    volumes.push_back(volume);
  }
};

// Sends each shard of `operation` a copy of `prototype`, to which `add_item(request, index)` adds
// the shard's volumes.
template <typename Request, typename Function>
Task<Result<Refusals>> call_shards(ClusterClient& cluster, const proto::VolumeOperation& operation,
                                   rpc::Method<Request, proto::BatchResponse> method,
                                   Request prototype, Function add_item) {
  std::map<ShardId, std::vector<int>> indexes_by_shard;
  for (int index = 0; index < operation.locations_size(); ++index) {
    indexes_by_shard[ShardId(operation.locations(index).shard())].push_back(index);
  }
  std::vector<Task<Result<proto::BatchResponse>>> calls;
  for (const auto& [shard, indexes] : indexes_by_shard) {
    Request request = prototype;
    for (const int index : indexes) {
      add_item(request, index);
    }
    calls.push_back(cluster.call_shard(shard, method, std::move(request)));
  }
  auto responses = co_await wait_for_all(std::move(calls));
  Refusals refusals;
  auto response = responses.begin();
  for (const auto& [shard, indexes] : indexes_by_shard) {
    CO_ASSIGN_OR_RETURN(const proto::BatchResponse batch, std::move(*response++));
    add_unwitnessed_change(refusals.unwitnessed_changes, shard, batch.unwitnessed_position());
    for (int position = 0; position < batch.statuses_size(); ++position) {
      refusals.add_status(operation.locations(indexes.at(position)).volume(),
                          batch.statuses(position));
    }
  }
  co_return refusals;
}

inline Task<Status> abort_operation(const ClusterContext& context,
                                    const proto::VolumeOperation& operation,
                                    const proto::ItemStatus& reason) {
  proto::ClusterCommand command;
  command.mutable_abort_operation()->set_request_id(operation.request().request_id());
  *command.mutable_abort_operation()->mutable_reason() = reason;
  return propose_cluster_command(context.group, std::move(command));
}

inline Task<Status> finish_operation(const ClusterContext& context,
                                     const proto::VolumeOperation& operation,
                                     const Refusals& refusals) {
  proto::ClusterCommand command;
  proto::ClusterCommand::FinishOperation& finish = *command.mutable_finish_operation();
  finish.set_request_id(operation.request().request_id());
  *finish.mutable_outcome() = refusals.first_status;
  finish.mutable_unchanged_volumes()->Add(refusals.volumes.begin(), refusals.volumes.end());
  // Creations and deletions must succeed without storage nodes. A schedule's run waits at its end.
  if (const proto::ChangeVolumesRequest& request = operation.request();
      request.has_rename() || (request.has_snapshot() && request.snapshot().schedule() == 0)) {
    finish.mutable_unwitnessed_changes()->Add(refusals.unwitnessed_changes.begin(),
                                              refusals.unwitnessed_changes.end());
  }
  return propose_cluster_command(context.group, std::move(command));
}

}  // namespace caldera
