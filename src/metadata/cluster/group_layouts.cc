#include "metadata/cluster/group_layouts.h"

#include <set>

#include "protocol/group_layout.h"

namespace caldera {
namespace {

constexpr size_t kMaxVoterCount = 15;
// Bounds the replicas that repeated changes leave behind in a group that never settles.
constexpr int kMaxReplicaCount = 64;

proto::GroupLayout* find_layout(ClusterState& state, uint32_t id) {
  if (id == 0) {
    return &state.cluster_group;
  }
  return id <= state.shards.size() ? &state.shards[id - 1] : nullptr;
}

Status validate_voters(const proto::GroupLayout& request) {
  const auto& voters = request.replica_addresses();
  const size_t distinct_count = std::set(voters.begin(), voters.end()).size();
  if (voters.empty() || distinct_count > kMaxVoterCount ||
      std::cmp_less(distinct_count, voters.size()) || request.leaving_count() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group {} has the voters [{}], expected 1 to {} distinct addresses",
                      request.id(), fmt::join(voters, ", "), kMaxVoterCount);
  }
  RETURN_IF_ERROR(parse_addresses(voters));
  return {};
}

// `current` has version 0 for a new shard.
Result<proto::GroupLayout> make_next_layout(const proto::GroupLayout& current,
                                            proto::GroupLayout next) {
  RETURN_IF_ERROR(validate_voters(next));
  if (next.layout_version() == current.layout_version() &&
      get_voter_addresses(next) == get_voter_addresses(current)) {
    return current;
  }
  if (next.layout_version() != current.layout_version() + 1) {
    return make_error(
        ErrorCode::kConflict,
        "a concurrent operation changed group {}: layout_version={} requested_version={}",
        next.id(), current.layout_version(), next.layout_version());
  }
  // Two different lists of initial members could form the group twice.
  if (current.layout_version() != 0 && !is_formed(current)) {
    return make_error(ErrorCode::kConflict,
                      "group {} has not formed: start the metadata nodes at {}", next.id(),
                      fmt::join(current.replica_addresses(), ", "));
  }
  next.set_is_converged(false);
  for (const std::string& address : current.replica_addresses()) {
    if (!has_replica_at(next, address)) {
      next.add_replica_addresses(address);
      next.set_leaving_count(next.leaving_count() + 1);
    }
  }
  if (next.replica_addresses_size() > kMaxReplicaCount) {
    return make_error(ErrorCode::kConflict, "group {} would have {} replicas, and the limit is {}",
                      next.id(), next.replica_addresses_size(), kMaxReplicaCount);
  }
  return next;
}

}  // namespace

void create_initial_layouts(ClusterState& state, const proto::ClusterCommand::Bootstrap& command) {
  const auto& members = command.replica_addresses();
  state.shards.resize(command.shard_count());
  for (uint32_t id = 0; id <= command.shard_count(); ++id) {
    proto::GroupLayout& layout = *find_layout(state, id);
    layout.set_id(id);
    layout.set_layout_version(1);
    for (int index = 0; index < members.size(); ++index) {
      layout.add_replica_addresses(members[(static_cast<int>(id) + index) % members.size()]);
    }
  }
  state.cluster_group.set_is_converged(true);
}

Status set_group_layouts(ClusterState& state, const proto::SetGroupLayoutsRequest& request) {
  std::vector<proto::GroupLayout> layouts;
  uint32_t shard_count = state.shards.size();
  for (const proto::GroupLayout& group : request.groups()) {
    const proto::GroupLayout* const current = find_layout(state, group.id());
    if (current == nullptr && group.id() != ++shard_count) {
      return make_error(ErrorCode::kInvalidArgument, "the new shard has identifier {}, expected {}",
                        group.id(), shard_count);
    }
    ASSIGN_OR_RETURN(layouts.emplace_back(),
                     make_next_layout(current != nullptr ? *current : proto::GroupLayout(), group));
  }
  RETURN_IF_ERROR(validate_shard_count(shard_count));
  state.shards.resize(shard_count);
  for (proto::GroupLayout& layout : layouts) {
    find_layout(state, layout.id())->Swap(&layout);
  }
  return {};
}

void settle_group(ClusterState& state, const proto::SettleGroupRequest& request) {
  proto::GroupLayout* const layout = find_layout(state, request.id());
  if (layout == nullptr || layout->layout_version() != request.layout_version()) {
    return;
  }
  const std::vector<std::string> voters = get_voter_addresses(*layout);
  layout->mutable_replica_addresses()->Assign(voters.begin(), voters.end());
  layout->set_leaving_count(0);
  layout->set_is_converged(true);
}

}  // namespace caldera
