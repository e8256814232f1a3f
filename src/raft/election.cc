#include "raft/election.h"

#include <ranges>

#include "raft/configuration.h"

namespace caldera::raft {

const proto::Member* find_unconfirmed_removal(const Log& log) {
  const proto::Configuration& previous = log.get_previous_configuration();
  const proto::Configuration& last = log.get_configuration();
  if (count_voters(previous) <= count_voters(last) ||
      get_quorum_size(previous) > get_quorum_size(last)) {
    return nullptr;
  }
  return &*std::ranges::find_if(previous.members(), [&](const proto::Member& member) {
    const proto::Member* successor = find_member(last, member.address());
    return is_voter(member) && (successor == nullptr || !is_voter(*successor));
  });
}

std::vector<proto::Member> list_recovery_members(const Log& log) {
  std::vector<proto::Member> members;
  std::ranges::copy_if(log.get_configuration().members(), std::back_inserter(members),
                       [](const proto::Member& member) { return member.replica_id() != 0; });
  if (const proto::Member* removed = find_unconfirmed_removal(log)) {
    members.push_back(*removed);
  }
  return members;
}

void Election::start_round(proto::Configuration configuration,
                           std::vector<proto::Member> recovery_members) {
  configuration_ = std::move(configuration);
  recovery_members_ = std::move(recovery_members);
  votes_.clear();
}

void Election::record_silent_members(const std::string& own_address) {
  std::vector<std::string> voters;
  for (const proto::Member& member : configuration_.members() | std::views::filter(is_voter)) {
    if (const Vote* vote = find_granted_vote(member);
        vote != nullptr && !vote->is_forwarded && member.address() != own_address) {
      voters.push_back(member.address());
    }
  }
  if (voters.empty() || voters.size() + 1 < get_quorum_size(configuration_) ||
      get_outcome() != Outcome::kUndecided) {
    return;
  }
  ++forwarder_selection_count_;
  for (const proto::Member& member : recovery_members_) {
    if (!votes_.contains(member.address())) {
      forwarders_[member.address()] = voters[forwarder_selection_count_ % voters.size()];
    }
  }
}

std::string Election::select_forwarder(const std::string& address) const {
  const auto forwarder = forwarders_.find(address);
  return forwarder == forwarders_.end() ? "" : forwarder->second;
}

std::set<std::string> Election::list_addresses() const {
  std::set<std::string> addresses;
  const auto output = std::inserter(addresses, addresses.end());
  std::ranges::transform(configuration_.members(), output, &proto::Member::address);
  std::ranges::transform(recovery_members_, output, &proto::Member::address);
  return addresses;
}

Election::Outcome Election::add_vote(const std::string& address, Vote vote) {
  if (!vote.is_forwarded) {
    forwarders_.erase(address);
  }
  votes_[address] = vote;
  return get_outcome();
}

// A damaged disk, or another replica at the address, such as a blank disk, proves nothing about the
// log of `member`.
const Election::Vote* Election::find_vote(const proto::Member& member) const {
  const auto position = votes_.find(member.address());
  if (position == votes_.end()) {
    return nullptr;
  }
  const Vote& vote = position->second;
  const bool is_same_replica = member.replica_id() == 0 || member.replica_id() == vote.replica_id;
  return is_same_replica && !vote.response.is_disk_damaged ? &vote : nullptr;
}

const Election::Vote* Election::find_granted_vote(const proto::Member& member) const {
  const Vote* vote = find_vote(member);
  return vote != nullptr && vote->response.is_granted ? vote : nullptr;
}

bool Election::has_earlier_voter_answered(const proto::Member& member) const {
  const auto vote = votes_.find(member.address());
  return vote != votes_.end() && vote->second.replica_id != member.replica_id() &&
         vote->second.response.is_covered_voter != 0;
}

proto::ElectionRecord Election::make_record() const {
  proto::ElectionRecord record;
  for (const proto::Member& member : configuration_.members() | std::views::filter(is_voter)) {
    if (find_granted_vote(member) != nullptr || has_earlier_voter_answered(member)) {
      record.add_voter_ids(member.replica_id());
    }
  }
  return record;
}

Election::Outcome Election::get_outcome() const {
  size_t granted_count = 0;
  size_t admitted_count = 0;
  for (const proto::Member& member : configuration_.members() | std::views::filter(is_voter)) {
    if (const Vote* vote = find_granted_vote(member)) {
      ++granted_count;
      admitted_count += vote->is_recovering ? 0 : 1;
    } else if (member.replica_id() == 0) {
      return Outcome::kUndecided;
    }
  }
  const size_t quorum_size = get_quorum_size(configuration_);
  if (admitted_count >= quorum_size) {
    return Outcome::kWon;
  }
  if (is_recovery_blocked(has_spare_voter(configuration_, granted_count))) {
    return Outcome::kUndecided;
  }
  if (granted_count >= quorum_size) {
    return Outcome::kWonByRecovery;
  }
  return has_majority_with_replacements() ? Outcome::kWonWithReplacements : Outcome::kUndecided;
}

// Each committed entry has get_quorum_size() copies on members of any role. The candidate holds
// it if fewer members than that may have a newer log.
bool Election::has_majority_with_replacements() const {
  size_t covered_count = 0;
  size_t unknown_count = 0;
  for (const proto::Member& member : configuration_.members()) {
    const Vote* vote = find_granted_vote(member);
    if (vote != nullptr && vote->response.is_log_covered) {
      covered_count += member.role() == proto::ROLE_LEARNER ? 0 : 1;
    } else if (is_voter(member) && !is_declared_lost(member.replica_id())) {
      return false;
    } else {
      ++unknown_count;
    }
  }
  const size_t quorum_size = get_quorum_size(configuration_);
  return covered_count >= quorum_size && unknown_count < quorum_size;
}

// What a damaged disk has lost never returns, so waiting for it gains nothing. It is skipped only
// with a spare vote, which covers for an old disk among the voters. The disk of an earlier voter
// at the member's address answers like any old disk, but its vote does not count.
bool Election::is_recovery_blocked(bool has_spare_vote) const {
  const auto is_awaited = [&](const proto::Member& member) {
    const auto vote = votes_.find(member.address());
    const bool is_damaged = vote != votes_.end() && vote->second.response.is_disk_damaged;
    return find_vote(member) == nullptr && !is_declared_lost(member.replica_id()) &&
           !has_earlier_voter_answered(member) && !(is_damaged && has_spare_vote);
  };
  return std::ranges::any_of(recovery_members_, is_awaited) ||
         std::ranges::any_of(
             votes_, [](const auto& vote) { return vote.second.response.blocks_recovery != 0; });
}

}  // namespace caldera::raft
