#include "raft/election.h"

#include "raft/configuration.h"

namespace caldera::raft {

void Election::start_round(proto::Configuration configuration, Instant now) {
  configuration_ = std::move(configuration);
  votes_.clear();
  if (!is_quorum_answering(now)) {
    grace_start_.reset();
  }
}

Election::Outcome Election::add_vote(const std::string& address, const Vote& vote, Instant now) {
  if (find_member(configuration_, address) == nullptr) {
    return Outcome::kUndecided;
  }
  votes_[address] = vote;
  answer_times_[address] = now;
  if (!grace_start_ && is_quorum_answering(now)) {
    grace_start_ = now;
  }
  return get_outcome(now);
}

const Election::Vote* Election::find_granted_vote(const proto::Member& member) const {
  const auto found = votes_.find(member.address());
  if (!is_voter(member) || found == votes_.end()) {
    return nullptr;
  }
  const Vote& vote = found->second;
  const bool is_same_replica = member.replica_id() == 0 || member.replica_id() == vote.replica_id;
  return vote.is_granted && is_same_replica ? &vote : nullptr;
}

Election::Outcome Election::get_outcome(Instant now) const {
  size_t granted_count = 0;
  size_t admitted_count = 0;
  bool is_recovery_blocked = false;
  for (const proto::Member& member : configuration_.members()) {
    if (const Vote* vote = find_granted_vote(member)) {
      ++granted_count;
      admitted_count += vote->is_recovering ? 0 : 1;
    } else if (blocks_recovery(member, now)) {
      is_recovery_blocked = true;
    }
  }
  const size_t quorum_size = get_quorum_size(configuration_);
  if (admitted_count >= quorum_size) {
    return Outcome::kWon;
  }
  return granted_count >= quorum_size && !is_recovery_blocked ? Outcome::kWonByRecovery
                                                              : Outcome::kUndecided;
}

// Learners block too: a configuration that the candidate lacks may have promoted them.
bool Election::blocks_recovery(const proto::Member& member, Instant now) const {
  if (is_voter(member) && member.replica_id() == 0) {
    return true;
  }
  if (const auto vote = votes_.find(member.address()); vote != votes_.end()) {
    // Waiting for a newer log that cannot be elected would never end.
    return !vote->second.is_granted && vote->second.is_eligible;
  }
  if (!grace_start_) {
    return true;
  }
  const auto answer = answer_times_.find(member.address());
  const Instant silence_start =
      answer == answer_times_.end() ? *grace_start_ : std::max(*grace_start_, answer->second);
  return now - silence_start < grace_period_;
}

bool Election::is_quorum_answering(Instant now) const {
  const size_t answering_count =
      std::ranges::count_if(configuration_.members(), [&](const proto::Member& member) {
        const auto answer = answer_times_.find(member.address());
        return is_voter(member) && answer != answer_times_.end() &&
               now - answer->second < grace_period_ / 2;
      });
  return answering_count >= get_quorum_size(configuration_);
}

}  // namespace caldera::raft
