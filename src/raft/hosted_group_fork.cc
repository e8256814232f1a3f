// Old disks from before a layout change may be all members of their configuration, and elect a
// leader. A replica therefore compares its history with that of any sender that may have another
// layout, before it handles a request. If the fork has served nothing, its replicas abandon it and
// the others ignore it, so that it cannot halt the group.
#include "raft/hosted_group.h"
#include "raft/report_comparison.h"

namespace caldera::raft {
namespace {

// False if the sender has abandoned its fork since it sent `message`.
bool matches_report(const Message& message, const proto::ReplicaReport& sender) {
  if (const auto* const request = std::get_if<VoteRequest>(&message.body)) {
    return request->target_version == sender.configuration().target_version();
  }
  return sender.leader_address() == message.peer && sender.last_term() == message.header.term;
}

}  // namespace

void HostedGroup::receive_message(const Message& message) {
  if (!needs_divergence_check(message)) {
    receive_after_divergence_check(message);
  } else if (history_check_peers_.insert(message.peer).second) {
    history_checks_.spawn(check_divergence(message));
  }
}

void HostedGroup::receive_after_divergence_check(const Message& message) {
  if (needs_history_check(message)) {
    if (history_check_peers_.insert(message.peer).second) {
      history_checks_.spawn(check_history(message));
    }
    return;
  }
  // The winner of this election then commits without a further round trip.
  if (const auto* const request = std::get_if<VoteRequest>(&message.body);
      request != nullptr && !request->is_pre_vote &&
      request->target_version == get_configuration().target_version()) {
    checked_leader_ = get_leader_key(message);
  }
  deliver_message(message);
}

bool HostedGroup::needs_history_check(const Message& message) const {
  const auto* const vote_request = std::get_if<VoteRequest>(&message.body);
  const bool is_unchecked = vote_request != nullptr || (message.has_body<AppendRequest>() &&
                                                        get_leader_key(message) != checked_leader_);
  if (!is_unchecked || message.header.is_provisional != 0) {
    return false;
  }
  const uint64_t own_version = get_configuration().target_version();
  if (own_version < replica_.get_state().hard_state.min_target_version()) {
    return true;
  }
  const bool has_same_layout =
      vote_request != nullptr && vote_request->target_version == own_version;
  return !has_same_layout && !replica_.get_state().log.empty() &&
         message.header.generation == get_own_generation() && !is_provisional_formation();
}

Task<> HostedGroup::check_history(Message message) {
  const Result<proto::ReplicaReport> other =
      co_await context_.transport.load_report(message.peer, id_, message.forwarder);
  history_check_peers_.erase(message.peer);
  if (!other || !matches_report(message, *other) || is_installing()) {
    co_return;
  }
  apply_entries();
  const proto::ReplicaReport own = make_report();
  const uint64_t own_version = own.configuration().target_version();
  const uint64_t other_version = other->configuration().target_version();
  // `min_target_version` stands for the newer layout until this replica holds it.
  if (std::max(own_version, other_version) < own.hard_state().min_target_version() ||
      supersedes_layout(own, *other)) {
    co_return;
  }
  const bool is_fork = !own.hard_state().has_predecessor() && proves_unserved_fork(*other, own);
  const bool is_layout_committed = other->configuration_index() <= other->commit_index();
  if (is_layout_committed && supersedes_layout(*other, own)) {
    replica_.raise_min_target_version(other_version);
    if (!is_fork) {
      replica_.set_rollback_cause(kNoRollback);  // It came from the leader of a fork.
    }
  }
  if (!is_fork) {
    if (message.has_body<AppendRequest>()) {
      const bool is_final = is_layout_committed || other_version <= own_version;
      checked_leader_ = is_final ? get_leader_key(message) : decltype(checked_leader_)();
    }
    deliver_message(message);
  } else if (applied_index_ == own.commit_index() && !context_.store.get_damage()) {
    replica_.raise_min_target_version(own_version + 1);
    start_fork_abandonment();
  }
}

void HostedGroup::start_fork_abandonment() {
  is_abandoning_ = is_abandoning_fork_ = true;
  update_activity();
  context_.store.request_checkpoint();
}

}  // namespace caldera::raft
