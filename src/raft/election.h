#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "raft/log.h"
#include "raft/message.h"

namespace caldera::raft {

// Returns the voter that the last configuration of `log` has dropped, if that change may be
// uncommitted and the others alone could then hold too few copies of a committed entry.
const proto::Member* find_unconfirmed_removal(const Log& log);

// Returns the replicas that may hold committed entries that `log` lacks. Learners are among them,
// because a later configuration may have promoted them.
std::vector<proto::Member> list_recovery_members(const Log& log);

// Counts the votes for one candidate, over the rounds that it runs while it knows no leader. It has
// no clock: silence is never evidence. journal/raft-recovery-election.md derives the rules.
class Election {
 public:
  enum class Outcome {
    kUndecided,
    // A quorum of voters that are not recovering has voted for the candidate.
    kWon,
    // A quorum has voted for it, and no answer blocks it. Every recovery member has answered or was
    // declared lost, or permit_recovery() applies. The leader counts these voters at once.
    kWonByRecovery,
    // The same, but so many voters were declared lost that replacements complete the majority.
    kWonWithReplacements,
  };

  struct Vote {
    uint64_t replica_id = 0;
    uint64_t boot_nonce = 0;
    bool is_recovering = false;
    VoteResponse response;
  };

  // Forgets the votes. Voters of `configuration` without a replica id are those of a group that
  // has not formed yet: all of them must vote.
  void start_round(proto::Configuration configuration, std::vector<proto::Member> recovery_members);

  // Returns the addresses to ask in this round, the candidate's included.
  std::set<std::string> list_addresses() const;

  Outcome add_vote(const std::string& address, Vote vote);

  // Records an operator's order not to wait for `replica_id`. Its vote still counts if it arrives.
  void declare_lost(uint64_t replica_id) { lost_replica_ids_.insert(replica_id); }
  bool is_declared_lost(uint64_t replica_id) const {
    return lost_replica_ids_.contains(replica_id);
  }

  // Returns the boot nonces of the members that have answered in this round, if only absent members
  // keep it from ending. Otherwise the result is empty.
  std::set<uint64_t> list_waiting_boots() const;

  // Lets a round end without the absent members, if all of `boot_nonces` answer and they include a
  // quorum of votes. A later boot does not count: its disk may have lost entries since the proof.
  void permit_recovery(std::set<uint64_t> boot_nonces) {
    permitted_boots_ = std::move(boot_nonces);
  }

  const proto::Configuration& get_configuration() const { return configuration_; }

  // Returns nullptr unless `member` has an intact disk, and has granted its vote in this round.
  const Vote* find_granted_vote(const proto::Member& member) const;

 private:
  const Vote* find_vote(const proto::Member& member) const;
  Outcome get_outcome() const;
  bool has_majority_with_replacements() const;
  bool is_recovery_blocked(bool has_spare_vote) const;
  bool has_blocking_vote() const;
  std::set<uint64_t> list_answering_boots() const;
  bool has_quorum_among(const std::set<uint64_t>& boot_nonces) const;

  proto::Configuration configuration_;
  std::vector<proto::Member> recovery_members_;
  std::map<std::string, Vote> votes_;
  std::set<uint64_t> lost_replica_ids_;
  std::set<uint64_t> permitted_boots_;
};

}  // namespace caldera::raft
