#include "metadata/cluster/move_gate.h"

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/scope_exit.h"
#include "metadata/cluster/group_availability.h"
#include "metadata/shard/move_space.h"
#include "protocol/volume_move.h"

namespace caldera {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr size_t kMaxHoldCount = 4096;

}  // namespace

Task<Status> MoveGate::begin_move(proto::ClusterCommand command) {
  const proto::ChangeVolumesRequest& request = command.begin_operation().request();
  CO_RETURN_IF_ERROR(co_await context_.group.read_barrier());
  const ClusterState& state = context_.get_state();
  CO_RETURN_IF_ERROR(
      require_format_version(state.format_version, kFormatVersion4, "a move between shards"));
  if (state.directory.find_outcome(request.request_id()) != nullptr) {
    co_return Status();
  }
  std::set<ShardId> shards{ShardId(request.shard())};
  for (const std::string& name : request.names()) {
    shards.insert(state.directory.find_volume(name, 0).shard);
  }
  std::vector<Task<Status>> probes;
  for (const ShardId shard : shards) {
    if (shard != ShardId() && shard.value <= state.shards.size()) {
      probes.push_back(check_shard_serving(context_.cluster, shard));
    }
  }
  if (const Status status = co_await run_all(std::move(probes)); !status) {
    co_return make_error(ErrorCode::kBusy, "no move begins while {}", status.error());
  }
  const Semaphore::Permit permit = co_await space_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await check_move_space(request));
  std::erase_if(hold_expiries_, [](const auto& entry) { return entry.second <= get_time(); });
  if (!hold_expiries_.empty()) {
    co_return make_error(ErrorCode::kBusy, "an operation on all shards is unfinished");
  }
  ++proposal_count_;
  const ScopeExit end_proposal([this] { --proposal_count_; });
  co_return co_await propose_cluster_command(context_.group, std::move(command));
}

Task<Result<proto::Empty>> MoveGate::remove_shard(proto::RemoveShardRequest request) {
  const Semaphore::Permit permit = co_await space_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await context_.group.read_barrier());
  const ClusterState& state = context_.get_state();
  const std::set<ShardId>& removed_shards = state.directory.get_removed_shards();
  // Otherwise the command has no effect, or its refusal names the better reason.
  if (!request.is_reinstated() && !removed_shards.contains(ShardId(request.shard())) &&
      removed_shards.size() + 1 < state.shards.size() &&
      state.directory.find_outcome(request.request_id()) == nullptr) {
    proto::GetMoveSpaceRequest query;
    query.add_removed_shards(request.shard());
    for (const ShardId shard : removed_shards) {
      query.add_removed_shards(shard.value);
    }
    CO_RETURN_IF_ERROR(co_await context_.cluster.refresh_view(get_time() + kProbeTimeout));
    CO_RETURN_IF_ERROR((co_await ClusterMoveSpace::load(context_.cluster, query)).check_removal());
  }
  proto::ClusterCommand command;
  command.set_request_id(request.request_id());
  *command.mutable_remove_shard() = std::move(request);
  CO_RETURN_IF_ERROR(co_await propose_cluster_command(context_.group, std::move(command)));
  co_return proto::Empty();
}

Task<Result<proto::LastMove>> MoveGate::get_last_move(proto::GetLastMoveRequest request) {
  CO_RETURN_IF_ERROR(co_await context_.group.read_barrier());
  std::erase_if(hold_expiries_, [](const auto& entry) { return entry.second <= get_time(); });
  if (request.releases_hold()) {
    hold_expiries_.erase(request.hold());
  } else if (request.hold() != 0 && hold_expiries_.size() < kMaxHoldCount) {
    hold_expiries_[request.hold()] = get_time() + kMoveHoldLifetime;
  }
  const VolumeDirectory& directory = context_.get_state().directory;
  if (!request.releases_hold() && (proposal_count_ != 0 || directory.is_moving())) {
    co_return make_error(ErrorCode::kBusy, "a move of volumes between shards is unfinished");
  }
  proto::LastMove response;
  response.set_operation(directory.get_last_move());
  co_return response;
}

// The shards know the space of a move only from its export on, so the query names the others.
Task<Status> MoveGate::check_move_space(const proto::ChangeVolumesRequest& request) {
  const VolumeDirectory& directory = context_.get_state().directory;
  if (directory.get_operations().contains(request.request_id()) ||
      directory.find_outcome(request.request_id()) != nullptr) {
    co_return Status();
  }
  proto::GetMoveSpaceRequest query;
  const auto add_volumes = [&](const proto::ChangeVolumesRequest& move) {
    for (const std::string& name : move.names()) {
      if (const VolumeLocation location = directory.find_volume(name, 0);
          location.volume != VolumeId() && location.shard.value != move.shard()) {
        query.add_moving_volumes(location.volume.value);
      }
    }
  };
  add_volumes(request);
  if (query.moving_volumes().empty()) {
    co_return Status();
  }
  for (const auto& [request_id, operation] : directory.get_operations()) {
    if (operation.request().has_move()) {
      add_volumes(operation.request());
    }
  }
  co_return (co_await ClusterMoveSpace::load(context_.cluster, std::move(query))).check_move();
}

}  // namespace caldera
