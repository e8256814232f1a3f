#pragma once

#include <optional>

#include "raft/message.h"
#include "raft/options.h"
#include "runtime/random.h"

namespace caldera::raft {

// Decides when a replica starts a pre-vote round. Safety does not depend on it.
//
// A leader is silent once a heartbeat is half an interval late. That is enough for a voter, but a
// candidate waits for the election timeout, unless a client or another candidate suspects the
// leader too. Both timeouts grow with the round trip and the scheduling delays. See
// journal/leader-failover.md.
class ElectionTimer {
 public:
  // `options` and `random` must outlive this object.
  ElectionTimer(const ReplicaOptions& options, Random& random, Instant now);

  Instant get_deadline() const { return deadline_; }

  // Returns whether a round is due. A pause of this process postpones the first one.
  bool check_expiry(Instant now);

  bool is_leader_silent(Instant now) const { return now >= get_silence_time(); }

  // The leader's heartbeat interval is longer by `extension`.
  void record_leader_contact(const LinkConditions& link, Duration extension, Instant now);
  void suspect_leader(Instant now);

  // The leader's connection has broken. The voters stand in the order of their `rank`.
  void record_disconnection(size_t rank, Instant now);

  // Another replica has asked for pre-votes. It gets one round to win if `can_win`.
  void record_other_candidate(bool can_win, Instant now);

  // Waits for a whole election timeout.
  void restart(Instant now);

  void wait_for_pre_votes(Instant now);

  // `empty_term_count` terms have started since the last entry.
  void wait_for_result(uint64_t empty_term_count, Instant now);

  // Keeps the time of this replica's disk writes from counting against an election.
  void extend_round(Instant now);

 private:
  Duration get_margin() const;
  Instant get_silence_time() const;
  Duration get_round_timeout() const;
  void apply_suspicion();

  const ReplicaOptions& options_;
  Random& random_;
  Instant deadline_;
  Duration jitter_{};
  Duration extension_{};
  bool is_following_ = false;  // No election has affected `deadline_` since the last contact.
  bool was_postponed_ = false;
  size_t round_count_ = 0;              // Since the last contact.
  std::optional<LinkConditions> link_;  // To the last leader.
  Instant contact_time_;                // When that link last worked in both directions.
  std::optional<Instant> suspicion_time_;
};

}  // namespace caldera::raft
