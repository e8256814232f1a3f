#pragma once

#include <map>
#include <optional>
#include <string>

#include "raft/raft.pb.h"
#include "runtime/clock.h"

namespace caldera::raft {

// Counts the votes for one candidate, over the rounds that it runs while it knows no leader.
// journal/raft-restart-rules.md derives the rules.
class Election {
 public:
  enum class Outcome {
    kUndecided,
    // A majority of replicas that are not recovering has voted for the candidate.
    kWon,
    // A majority has voted for it, and so has every other member, except those whose disk is gone,
    // those that cannot be candidates, and those that were silent for the grace period. The leader
    // counts these voters at once.
    kWonByRecovery,
  };

  struct Vote {
    uint64_t replica_id = 0;
    uint64_t boot_nonce = 0;
    bool is_recovering = false;
    bool is_granted = false;
    bool is_eligible = false;  // Whether the voter could be elected instead.
  };

  explicit Election(Duration grace_period) : grace_period_(grace_period) {}

  // Forgets the votes. Members of `configuration` without a replica id are those of a group that
  // has not formed yet: all of them must vote.
  void start_round(proto::Configuration configuration, Instant now);

  Outcome add_vote(const std::string& address, const Vote& vote, Instant now);

  const proto::Configuration& get_configuration() const { return configuration_; }

  // Returns nullptr unless the voter `member` has granted its vote in this round.
  const Vote* find_granted_vote(const proto::Member& member) const;

 private:
  Outcome get_outcome(Instant now) const;
  bool blocks_recovery(const proto::Member& member, Instant now) const;
  bool is_quorum_answering(Instant now) const;

  Duration grace_period_;
  proto::Configuration configuration_;
  std::map<std::string, Vote> votes_;
  std::map<std::string, Instant> answer_times_;
  // Since when a majority has been answering. Starting the grace period any earlier would let a
  // replica that booted long before the others decide as soon as a bare majority is up.
  std::optional<Instant> grace_start_;
};

}  // namespace caldera::raft
