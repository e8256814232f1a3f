#include "metadata/cluster/move_gate.h"

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/scope_exit.h"
#include "protocol/history_methods.h"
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
      probes.push_back(check_shard_serving(shard));
    }
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(probes)));
  std::erase_if(hold_expiries_, [](const auto& entry) { return entry.second <= get_time(); });
  if (!hold_expiries_.empty()) {
    co_return make_error(ErrorCode::kBusy, "an operation on all shards is unfinished");
  }
  ++proposal_count_;
  const ScopeExit end_proposal([this] { --proposal_count_; });
  co_return co_await propose_cluster_command(context_.group, std::move(command));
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

Task<Status> MoveGate::check_shard_serving(ShardId shard) {
  const auto response = co_await context_.cluster.call_shard(
      shard, methods::kWaitForWitnesses, {}, {.deadline = get_time() + kProbeTimeout});
  if (!response) {
    co_return make_error(ErrorCode::kBusy, "no move begins while shard {} does not serve: {}",
                         shard, response.error());
  }
  co_return Status();
}

}  // namespace caldera
