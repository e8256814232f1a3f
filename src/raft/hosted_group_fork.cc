// Old disks from before a layout change may be all members of their configuration, and elect a
// leader. They meet the group in a request of a member that they do not know. If their fork has
// served nothing, they abandon it before they answer, so that it cannot halt the group.
#include "raft/hosted_group.h"
#include "raft/report_comparison.h"

namespace caldera::raft {

bool HostedGroup::needs_history_check(const Message& message) const {
  const bool is_unchecked =
      message.has_body<VoteRequest>() ||
      (message.has_body<AppendRequest>() && message.header.term != checked_term_);
  if (!is_unchecked || message.header.is_provisional != 0) {
    return false;
  }
  if (replica_.get_state().hard_state.min_target_version() != 0) {
    return true;
  }
  return !has_replica(get_configuration(), message.header.replica_id) &&
         !replica_.get_state().log.empty() && message.header.generation == get_own_generation() &&
         !is_provisional_formation();
}

Task<> HostedGroup::check_history(Message message) {
  const Result<proto::ReplicaReport> other =
      co_await context_.transport.load_report(message.peer, id_);
  history_check_peers_.erase(message.peer);
  const uint64_t min_version = replica_.get_state().hard_state.min_target_version();
  if (!other || other->configuration().target_version() < min_version || is_installing()) {
    co_return;
  }
  apply_entries();
  const proto::ReplicaReport own = make_report();
  const uint64_t own_version = own.configuration().target_version();
  if (own.hard_state().has_predecessor() || !proves_unserved_fork(*other, own)) {
    if (message.has_body<AppendRequest>()) {
      checked_term_ = message.header.term;
      // Other replicas may know that the entries which this leader replaces have committed.
      if (other->configuration().target_version() > own_version &&
          other->configuration_index() <= other->commit_index() &&
          !holds_entry_of(*other, own, own.last_index())) {
        replica_.raise_min_target_version(own_version + 1);
      }
    }
    deliver_message(message);
  } else if (applied_index_ == own.commit_index() && !context_.store.get_damage()) {
    replica_.raise_min_target_version(own_version + 1);
    is_abandoning_ = is_abandoning_fork_ = true;
    update_activity();
    context_.store.request_checkpoint();
  }
}

}  // namespace caldera::raft
