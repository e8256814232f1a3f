// Empties a replica that its group has removed, or whose history has never served.
#include "base/log.h"
#include "raft/generation.h"
#include "raft/hosted_group.h"
#include "raft/report_comparison.h"

namespace caldera::raft {
namespace {

constexpr GroupId kClusterGroup = 0;
constexpr Duration kRemovalCheckInterval = 2s;

}  // namespace

bool HostedGroup::is_provisional_formation() const {
  const ReplicaState& state = replica_.get_state();
  // A leader of release 0.2.0 never says that it is provisional, so the state decides in the end.
  const bool is_catching_up = has_established_log_ && state.is_recovering;
  return state_machine_.is_provisional() && !state.log.empty() && get_own_generation() == 0 &&
         !is_catching_up;
}

// Blank disks may have formed a group in place of an existing one. The two have no common replica,
// so each sees the requests of the other as those of an unknown member.
bool HostedGroup::admit_history(const Message& message) {
  if (is_abandoning_) {
    return false;
  }
  if (message.has_body<AppendResponse, VoteResponse, StaleTerm>() ||
      has_replica(get_configuration(), message.header.replica_id)) {
    return true;
  }
  const ReplicaState& state = replica_.get_state();
  if (message.header.is_provisional != 0) {
    return state.log.empty() ? !state.hard_state.was_damaged() : is_provisional_formation();
  }
  // Two recoveries that reached no common node have started this generation from different states.
  if (state.hard_state.has_predecessor() && message.header.generation == get_own_generation()) {
    return false;
  }
  const auto* const vote_request = std::get_if<VoteRequest>(&message.body);
  if (is_provisional_formation() && message.header.generation == 0 &&
      (vote_request == nullptr || vote_request->last_index != 0)) {
    abandon_provisional_formation();
    return false;
  }
  return true;
}

void HostedGroup::abandon_provisional_formation() {
  if (!is_provisional_formation() || is_installing() || context_.store.get_damage()) {
    return;
  }
  apply_entries();
  if (!is_provisional_formation() || applied_index_ != replica_.get_state().commit_index) {
    return;
  }
  is_abandoning_ = true;
  update_activity();
  context_.store.request_checkpoint();
  if (id_ == kClusterGroup) {
    for (const auto& [id, client] : context_.transport.get_clients()) {
      client->abandon_provisional_formation();
    }
  }
}

void HostedGroup::discard_if_removed(const MembershipTarget& target) {
  // No message of the new generation reaches a former member, whose conflict would keep the other
  // groups of this process from serving. Its log stays, as after a restart.
  if (get_generation(target.version) > get_own_generation() &&
      !replica_.get_state().conflict.empty()) {
    replica_.accept_new_generation();
  }
  if (!replica_.get_state().log.empty() &&
      (has_unrecorded_generation() || get_configuration().target_version() <= target.version)) {
    std::vector<std::string> addresses;
    std::ranges::transform(target.voters, std::back_inserter(addresses), format_address);
    start_removal_check(std::move(addresses));
  }
}

void HostedGroup::start_removal_check(std::vector<std::string> addresses) {
  if (get_time() >= removal_check_time_) {
    removal_check_time_ = get_time() + kRemovalCheckInterval;
    for (std::string& address : addresses) {
      removal_checks_.spawn(check_removal(std::move(address)));
    }
  }
}

Task<> HostedGroup::check_removal(std::string address) {
  Result<proto::ReplicaReport> other =
      co_await context_.transport.load_report(std::move(address), id_);
  if (other && !removal_proof_ && may_discard(*other)) {
    removal_proof_ = *std::move(other);
    context_.store.request_checkpoint();
  }
}

bool HostedGroup::may_discard(const proto::ReplicaReport& other) const {
  const ReplicaState& state = replica_.get_state();
  if (replica_.get_leadership() != nullptr || state.log.empty() || !state.conflict.empty()) {
    return false;
  }
  return has_unrecorded_generation()
             ? proves_abandonment(other, make_report())
             : proves_removal(other, make_report()) &&
                   find_member(other.configuration(), context_.address) == nullptr;
}

void HostedGroup::discard_requested_state() {
  const bool is_removed = removal_proof_ && may_discard(*removal_proof_);
  if (std::exchange(is_abandoning_fork_, false)) {
    if (const std::optional<uint64_t> index = std::exchange(unconfirmed_fork_index_, {})) {
      CALDERA_ASSERT(predict_confirmed_indexes().committed_index < *index);
    }
    log_warning("raft_fork_abandoned", {{"group", id_}, {"index", applied_index_}});
    replica_.abandon_fork();
    is_abandoning_ = false;
  } else if (is_abandoning_ || (is_removed && has_unrecorded_generation())) {
    log_warning("raft_history_abandoned", {{"group", id_}, {"generation", get_own_generation()}});
    // The real cluster may yet add a shard with this number.
    replica_.abandon_history(std::exchange(is_abandoning_, false) && id_ != kClusterGroup);
    replica_.set_initial_members({});
    announced_generation_ = 0;
  } else if (is_removed) {
    log_info("raft_replica_discarded", {{"group", id_}, {"index", applied_index_}});
    replica_.discard_state(removal_proof_->configuration().target_version());
  } else {
    return;
  }
  is_suspended_ = true;
  checked_leader_ = {};
  has_established_log_ = false;
  applied_index_ = 0;
  if (Status status = restore_state_machine(state_machine_, initial_pieces_); !status) {
    context_.store.fail(std::move(status).error());
  }
}

}  // namespace caldera::raft
