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
    // A quorum has voted for it, every recovery member has answered or was declared lost, and no
    // answer blocks it. The leader counts these voters at once.
    kWonByRecovery,
    // The same, but so many voters were declared lost that replacements complete the majority.
    kWonWithReplacements,
  };

  struct Vote {
    uint64_t replica_id = 0;
    uint64_t boot_nonce = 0;
    bool is_recovering = false;
    bool is_forwarded = false;
    VoteResponse response;
  };

  // Forgets the votes. Voters of `configuration` without a replica id are those of a group that
  // has not formed yet: all of them must vote.
  void start_round(proto::Configuration configuration, std::vector<proto::Member> recovery_members);

  // Ends a round. If a quorum that the candidate at `own_address` reaches has voted for it, the
  // members that have not answered are also asked through one of those from now on.
  void record_silent_members(const std::string& own_address);

  // Returns the member through which `address` is also asked, or an empty string.
  std::string select_forwarder(const std::string& address) const;

  // Returns the addresses to ask in this round, the candidate's included.
  std::set<std::string> list_addresses() const;

  Outcome add_vote(const std::string& address, Vote vote);

  // Records an operator's order not to wait for `replica_id`. Its vote still counts if it arrives.
  void declare_lost(uint64_t replica_id) { lost_replica_ids_.insert(replica_id); }
  bool is_declared_lost(uint64_t replica_id) const {
    return lost_replica_ids_.contains(replica_id);
  }

  const proto::Configuration& get_configuration() const { return configuration_; }

  // Returns nullptr unless `member` has an intact disk, and has granted its vote in this round.
  const Vote* find_granted_vote(const proto::Member& member) const;

  // Lists the voters that have granted their votes in this round, or for which the disk of an
  // earlier voter has answered.
  proto::ElectionRecord make_record() const;

 private:
  const Vote* find_vote(const proto::Member& member) const;
  bool has_earlier_voter_answered(const proto::Member& member) const;
  Outcome get_outcome() const;
  bool has_majority_with_replacements() const;
  bool is_recovery_blocked(bool has_spare_vote) const;

  proto::Configuration configuration_;
  std::vector<proto::Member> recovery_members_;
  std::map<std::string, Vote> votes_;
  std::map<std::string, std::string> forwarders_;  // By the address of the silent member.
  size_t forwarder_selection_count_ = 0;
  std::set<uint64_t> lost_replica_ids_;
};

}  // namespace caldera::raft
