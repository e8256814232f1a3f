#include "metadata/cluster/replica_supervisor.h"

#include "base/log.h"
#include "metadata/recovery/witness_probe.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"

namespace caldera {
namespace {

constexpr Duration kChangeInterval = 50ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kCallTimeout = 1s;

bool is_working_voter(const raft::GroupStatus& status, const Address& address) {
  const auto member = std::ranges::find(status.members, address, &raft::MemberStatus::address);
  return member != status.members.end() && member->is_reachable && !member->is_recovering &&
         !member->is_slow;
}

// The groups' layouts differ in their order, so their leaders go to different successors.
Task<> transfer_to_first_working_voter(raft::Group& group, std::vector<std::string> voters) {
  for (const Address& voter : parse_addresses(voters).value_or(std::vector<Address>())) {
    if (group.is_leader()) {
      std::ignore = co_await group.transfer_leadership(voter);
    }
  }
}

}  // namespace

Task<Status> ReplicaSupervisor::run() {
  while (true) {
    const uint64_t view_count = cluster_.get_view_count();
    bool is_changing = false;
    // Each step may suspend, and the next one must use the view that is_view_foreign() checks.
    for (size_t index = 0; index < cluster_.get_group_layouts().size(); ++index) {
      const proto::GroupLayout layout = cluster_.get_group_layouts()[index];
      CO_RETURN_IF_ERROR(co_await follow_layout(layout));
      is_changing |= !layout.is_converged();
    }
    if (view_count == cluster_.get_view_count()) {
      co_await cluster_.wait_for_view(get_time() + (is_changing ? kChangeInterval : kIdleInterval));
    }
  }
}

// Also true for a view that may be of a cluster that this process has abandoned.
bool ReplicaSupervisor::is_view_foreign() const {
  const std::string own_uuid = groups_.get_cluster_uuid();
  return own_uuid.empty()
             ? groups_.find_group(ShardId())->was_discarded() &&
                   has_replica_at(cluster_.get_group_layouts().front(), format_address(address_))
             : own_uuid != cluster_.get_cluster_uuid();
}

Task<Status> ReplicaSupervisor::follow_layout(const proto::GroupLayout& layout) {
  const ShardId id(layout.id());
  raft::Group* group = groups_.find_group(id);
  if (group == nullptr || !group->is_leader()) {
    preferred_leader_times_.erase(id);
  }
  const bool is_member = has_replica_at(layout, format_address(address_));
  if (id == ShardId() && group != nullptr) {
    // Clients that only know this node are redirected, also while it is leaving: the group may have
    // removed it long before the layout converges. A member that stays gives no such hint, because
    // a stale one could keep them from trying the other members.
    const bool is_staying =
        std::ranges::count(get_voter_addresses(layout), format_address(address_)) != 0;
    group->set_leader_hint(
        is_staying ? "" : format_address(cluster_.get_cluster_group().get_presumed_leader()));
  }
  CO_ASSIGN_OR_RETURN(std::vector<Address> voters, parse_addresses(get_voter_addresses(layout)));
  if (!is_member) {
    if (group != nullptr) {
      group->discard_if_removed({layout.layout_version(), std::move(voters)});
    }
    co_return Status();
  }
  if (group == nullptr) {
    CO_RETURN_IF_ERROR(groups_.open_shard(id));
    group = groups_.find_group(id);
  }
  if (is_view_foreign()) {
    co_return Status();
  }
  if (id != ShardId()) {
    group->set_initial_members(is_formed(layout) ? std::vector<std::string>()
                                                 : get_voter_addresses(layout));
  }
  group->set_recorded_generation(raft::get_generation(layout.layout_version()));
  if (group->is_leader() && layout.is_converged()) {
    co_await place_leader(*group, id, std::move(voters));
  } else if (group->is_leader()) {
    co_await settle_group(*group, id, {layout.layout_version(), std::move(voters)});
  }
  co_return Status();
}

// Whatever fails here is repeated, because the layout has not converged.
Task<> ReplicaSupervisor::settle_group(raft::Group& group, ShardId id,
                                       raft::MembershipTarget target) {
  if (!group.advance_membership(target) ||
      (target.voters.front() != address_ &&
       co_await group.transfer_leadership(target.voters.front()))) {
    co_return;
  }
  proto::SettleGroupRequest request;
  request.set_id(id.value);
  request.set_layout_version(target.version);
  const Instant deadline = get_time() + kCallTimeout;
  if (co_await cluster_.get_cluster_group().call(methods::kSettleGroup, request,
                                                 {.deadline = deadline})) {
    log_info("group settled", {{"group", id},
                               {"layout_version", target.version},
                               {"voters", fmt::join(target.voters, ",")}});
    std::ignore = co_await cluster_.refresh_view(deadline);
  }
}

Task<> ReplicaSupervisor::place_leader(raft::Group& group, ShardId id,
                                       std::vector<Address> voters) {
  GatewayLinks::Summary links = groups_.summarize_gateway_links(id);
  const auto count_disconnected_gateways = [&](const Address& voter) {
    return links.disconnected_gateways[format_address(voter)].size();
  };
  const auto is_suitable = [&](const Address& voter) {
    return voter != address_ && count_disconnected_gateways(voter) == 0 &&
           is_working_voter(group.get_status(), voter);
  };
  if (2 * count_disconnected_gateways(address_) > links.gateway_count) {
    const auto successor = std::ranges::find_if(voters, is_suitable);
    if (successor != voters.end() && co_await group.transfer_leadership(*successor)) {
      log_warning("leadership left a node that most gateways cannot reach",
                  {{"group", id}, {"leader", *successor}});
    }
    co_return;
  }
  const Address& preferred_leader = voters.front();
  if (!is_suitable(preferred_leader)) {
    preferred_leader_times_.erase(id);
    co_return;
  }
  const Instant start_time = preferred_leader_times_.try_emplace(id, get_time()).first->second;
  if (get_time() - start_time >= leader_return_delay_) {
    preferred_leader_times_.erase(id);
    if (!co_await may_reach_witnesses(cluster_, id, preferred_leader)) {
      log_warning("preferred leader cannot reach the witnesses",
                  {{"group", id}, {"address", preferred_leader}});
    } else if (co_await group.transfer_leadership(preferred_leader)) {
      log_info("leadership returned", {{"group", id}, {"leader", preferred_leader}});
    }
  }
}

Task<> ReplicaSupervisor::transfer_all_leadership() {
  TaskScope transfers;
  for (const proto::GroupLayout& layout : cluster_.get_group_layouts()) {
    if (raft::Group* const group = groups_.find_group(ShardId(layout.id()))) {
      transfers.spawn(transfer_to_first_working_voter(*group, get_voter_addresses(layout)));
    }
  }
  co_await transfers.join();
}

}  // namespace caldera
