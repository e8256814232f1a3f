#include "raft/election.h"

#include <algorithm>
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

std::set<std::string> Election::list_addresses() const {
  std::set<std::string> addresses;
  const auto output = std::inserter(addresses, addresses.end());
  std::ranges::transform(configuration_.members(), output, &proto::Member::address);
  std::ranges::transform(recovery_members_, output, &proto::Member::address);
  return addresses;
}

Election::Outcome Election::add_vote(const std::string& address, Vote vote) {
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
  if (!has_blocking_vote() && has_quorum_among(permitted_boots_) &&
      std::ranges::includes(list_answering_boots(), permitted_boots_)) {
    CALDERA_ASSERT(granted_count >= quorum_size);
    return Outcome::kWonByRecovery;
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
// with a spare vote, which covers for an old disk among the voters.
bool Election::is_recovery_blocked(bool has_spare_vote) const {
  const auto is_awaited = [&](const proto::Member& member) {
    const auto vote = votes_.find(member.address());
    const bool is_damaged = vote != votes_.end() && vote->second.response.is_disk_damaged;
    return find_vote(member) == nullptr && !is_declared_lost(member.replica_id()) &&
           !(is_damaged && has_spare_vote);
  };
  return std::ranges::any_of(recovery_members_, is_awaited) || has_blocking_vote();
}

bool Election::has_blocking_vote() const {
  return std::ranges::any_of(
      votes_, [](const auto& vote) { return vote.second.response.blocks_recovery != 0; });
}

std::set<uint64_t> Election::list_answering_boots() const {
  std::set<uint64_t> boot_nonces;
  for (const proto::Member& member : recovery_members_) {
    if (const Vote* vote = find_vote(member)) {
      boot_nonces.insert(vote->boot_nonce);
    }
  }
  return boot_nonces;
}

bool Election::has_quorum_among(const std::set<uint64_t>& boot_nonces) const {
  const size_t vote_count =
      std::ranges::count_if(configuration_.members(), [&](const proto::Member& member) {
        const Vote* vote = find_granted_vote(member);
        return is_voter(member) && vote != nullptr && boot_nonces.contains(vote->boot_nonce);
      });
  return vote_count >= get_quorum_size(configuration_);
}

std::set<uint64_t> Election::list_waiting_boots() const {
  std::set<uint64_t> boot_nonces = list_answering_boots();
  return !has_blocking_vote() && has_quorum_among(boot_nonces) ? boot_nonces : std::set<uint64_t>();
}

}  // namespace caldera::raft
