// Detects that two histories of the group have committed different entries, and halts the group.
// That takes more old disks than the group tolerates, or a member wrongly declared lost.
#include "raft/replica.h"

namespace caldera::raft {

// Requires that the message has this replica's term, whose leader holds every committed entry.
// Returns an empty string if there is no conflict.
std::string Replica::find_conflict(const Message& message) const {
  const auto describe_conflict = [&](const std::string& follower, const std::string& leader,
                                     uint64_t index) {
    return fmt::format(
        "{} has committed an entry at index {} that {}, the leader of term {}, lacks", follower,
        index, leader, state_.hard_state.term());
  };
  if (message.has_body<AppendResponse>() && leadership_) {
    const auto& response = std::get<AppendResponse>(message.body);
    if (response.commit_index != 0 &&
        state_.log.lacks_entry(response.commit_index, response.commit_term)) {
      return describe_conflict(message.peer, state_.address, response.commit_index);
    }
  } else if (message.has_body<AppendRequest>()) {
    const auto& request = std::get<AppendRequest>(message.body);
    const uint64_t last_index =
        std::min(state_.commit_index, request.previous_index + message.entries.size());
    for (uint64_t index = request.previous_index; index <= last_index; ++index) {
      const uint64_t term = index == request.previous_index
                                ? request.previous_term
                                : message.entries[index - request.previous_index - 1].get_term();
      if (state_.log.lacks_entry(index, term)) {
        return describe_conflict(state_.address, message.peer, index);
      }
    }
  }
  return {};
}

void Replica::abandon_fork() {
  const uint64_t replica_id = state_.hard_state.replica_id();
  const uint64_t min_target_version = state_.hard_state.min_target_version();
  abandon_history(false);
  state_.hard_state.set_replica_id(replica_id);
  state_.hard_state.set_min_target_version(min_target_version);
}

void Replica::halt_replica(std::string conflict, const std::string& peer, Instant now) {
  state_.conflict = std::move(conflict);
  become_follower(now);
  send_conflict(peer);
  broadcast_conflict(now);
}

void Replica::send_conflict(const std::string& address) {
  ready_messages_.emplace_back(state_.make_message(address, Conflict()))
      .entries.emplace_back(0, EntryType::kNoOp, state_.conflict);
}

// Repeated at each election timeout, so that a replica that restarts halts again.
void Replica::broadcast_conflict(Instant now) {
  election_timer_.restart(now);
  for (const proto::Member& member : state_.log.get_configuration().members()) {
    if (member.address() != state_.address) {
      send_conflict(member.address());
    }
  }
}

}  // namespace caldera::raft
