#include "raft/follower_progress.h"

namespace caldera::raft {
namespace {

uint64_t get_previous_index(const FollowerProgress& follower, const Log& log) {
  return std::max(follower.next_index - 1, log.get_prefix_index());
}

}  // namespace

bool FollowerProgress::is_caught_up(const ReplicaState& state, Instant now) const {
  return is_admitted(state) && is_reachable(state, now) && !is_probing &&
         replica_id == member.replica_id() && match_index >= state.log.get_prefix_index() &&
         state.log.get_bytes_after(match_index) <= state.options.max_in_flight_bytes;
}

bool FollowerProgress::can_send_entries(const ReplicaState& state) const {
  const Log& log = state.log;
  return !is_probing && !needs_checkpoint(log) && next_index <= log.get_last_index() &&
         log.get_bytes_after(match_index) - log.get_bytes_after(next_index - 1) <
             state.options.max_in_flight_bytes;
}

Message FollowerProgress::take_append(const ReplicaState& state, uint64_t replicated_index,
                                      uint64_t read_round, Instant now) {
  const uint64_t previous_index = get_previous_index(*this, state.log);
  Message message = state.make_message(
      member.address(), AppendRequest{.previous_index = previous_index,
                                      .previous_term = state.log.get_term(previous_index),
                                      .commit_index = state.commit_index,
                                      .replicated_index = replicated_index,
                                      .read_round = read_round,
                                      .follower_nonce = boot_nonce,
                                      .is_admitted = is_admitted(state),
                                      .is_idle = state.is_idle});
  sent_read_round = read_round;
  if (can_send_entries(state)) {
    message.entries = state.log.get_entries(next_index, state.options.max_append_bytes);
    next_index += message.entries.size();
  }
  is_probing = is_probing || needs_checkpoint(state.log);
  is_send_due = false;
  silence_duration += std::min(now - send_time, state.get_heartbeat_interval());
  send_time = now;
  return message;
}

void FollowerProgress::record_response(const AppendResponse& response, const Log& log) {
  confirmed_read_round = std::max(confirmed_read_round, response.read_round);
  if (response.is_accepted) {
    match_index = std::max(match_index, std::min(response.match_index, log.get_last_index()));
    next_index = is_probing ? match_index + 1 : std::max(next_index, match_index + 1);
    is_probing = false;
    CALDERA_ASSERT(match_index < next_index && next_index <= log.get_last_index() + 1);
    return;
  }
  // One lost append causes a rejection of each append that was sent after it.
  const bool is_stale = is_probing ? response.previous_index != get_previous_index(*this, log)
                                   : response.previous_index <= match_index;
  if (!is_stale) {
    next_index = std::max(match_index, std::min(response.match_index, next_index - 1)) + 1;
    is_probing = true;
    is_send_due = !needs_checkpoint(log);
  }
}

}  // namespace caldera::raft
