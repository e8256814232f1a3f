#pragma once

#include "raft/configuration.h"
#include "raft/replica_state.h"

namespace caldera::raft {

// What a leader knows about one boot of another member, and what it has sent to it.
struct FollowerProgress {
  proto::Member member;

  // As the process at the member's address reports them. Zero until it answers.
  uint64_t replica_id = 0;
  uint64_t boot_nonce = 0;
  bool has_finished_recovery = false;

  // Whether its acknowledgements can be trusted: it is not recovering, or voted in the recovery
  // election of this leader.
  bool is_trusted = false;

  bool is_declared_lost = false;  // From the election of this leader until it counts in a quorum.

  // While it is recovering, an entry that the leader appended after it saw `boot_nonce`.
  uint64_t admission_index = 0;

  uint64_t match_index = 0;
  uint64_t next_index = 1;
  bool is_probing = true;  // Gets no entries until it accepts an append at `next_index`.
  bool is_eager = true;    // Gets each entry at once.
  bool is_send_due = true;
  uint64_t sent_read_round = 0;
  uint64_t confirmed_read_round = 0;
  Instant send_time;
  Instant response_time;
  // For how long heartbeats have gone unanswered. A pause of the leader adds one interval at most.
  Duration silence_duration{};
  // Once that exceeds the vacancy timeout: a read round that proves a quorum works without it.
  uint64_t vacancy_round = 0;

  bool counts_in_quorum() const {
    return is_trusted && is_voter(member) && replica_id == member.replica_id();
  }

  // Whether it holds its admission entry, and that entry is committed.
  bool is_admitted(const ReplicaState& state) const {
    return boot_nonce != 0 && std::min(match_index, state.commit_index) >= admission_index;
  }

  bool is_reachable(const ReplicaState& state, Instant now) const {
    return boot_nonce != 0 &&
           now - response_time < state.options.election_timeout + state.get_idle_extension();
  }

  bool is_caught_up(const ReplicaState& state, Instant now) const;

  // Whether its next entry has been discarded.
  bool needs_checkpoint(const Log& log) const { return next_index <= log.get_prefix_index(); }

  // Whether entries are unsent and flow control permits them.
  bool can_send_entries(const ReplicaState& state) const;

  // Returns the next append, with as many entries as may be sent, and records it as sent.
  Message take_append(const ReplicaState& state, uint64_t replicated_index, uint64_t read_round,
                      Instant now);

  // Updates the indexes from a response of the current boot.
  void record_response(const AppendResponse& response, const Log& log);
};

}  // namespace caldera::raft
