// Membership changes, one voter at a time, and leadership transfer.
#include "raft/leadership.h"

namespace caldera::raft {
namespace {

Status report_pending_change(const Result<uint64_t>& index) {
  RETURN_IF_ERROR(index);
  return make_error(ErrorCode::kBusy, "the configuration at index {} is uncommitted", *index);
}

}  // namespace

Status Leadership::check_not_transferring() const {
  if (!transfer_) {
    return {};
  }
  return std::unexpected(Error{ErrorCode::kNotLeader,
                               fmt::format("leadership is moving to {}", transfer_->target),
                               transfer_->target});
}

// A change that an earlier leader left uncommitted on another replica could form a quorum disjoint
// from that of a new change. Committing an entry of this term first rules it out.
Status Leadership::check_configuration_committed() const {
  RETURN_IF_ERROR(check_not_transferring());
  const uint64_t required_index = get_min_commit_index();
  if (state_.commit_index < required_index) {
    return make_error(ErrorCode::kBusy,
                      "the configuration is not committed: commit_index={} required_index={}",
                      state_.commit_index, required_index);
  }
  return {};
}

Result<uint64_t> Leadership::add_learner(const std::string& address, bool replaces_no_voter) {
  if (find_member(state_.log.get_configuration(), address) != nullptr) {
    return state_.log.get_configuration_index();
  }
  proto::Member member = make_member(address, 0, proto::ROLE_LEARNER);
  member.set_replaces_no_voter(replaces_no_voter);
  return set_member(member);
}

Result<uint64_t> Leadership::promote_learner(const std::string& address, Instant now) {
  const proto::Member* member = find_member(state_.log.get_configuration(), address);
  if (member == nullptr) {
    return make_error(ErrorCode::kNotFound, "{} is not a member", address);
  }
  if (is_voter(*member)) {
    return state_.log.get_configuration_index();
  }
  const FollowerProgress& follower = *find_follower(address);
  if (!follower.is_caught_up(state_, now)) {
    return make_error(ErrorCode::kBusy, "learner {} is behind: match_index={} commit_index={}",
                      address, follower.match_index, state_.commit_index);
  }
  return set_member(make_member(address, member->replica_id(), proto::ROLE_VOTER));
}

Result<uint64_t> Leadership::remove_member(const std::string& address) {
  if (address == state_.address) {
    return make_error(ErrorCode::kConflict, "{} is the leader; transfer leadership first", address);
  }
  if (find_follower(address) == nullptr) {
    return state_.log.get_configuration_index();
  }
  RETURN_IF_ERROR(check_configuration_committed());
  proto::Configuration configuration = state_.log.get_configuration();
  auto& members = *configuration.mutable_members();
  members.erase(std::ranges::find(members, address, &proto::Member::address));
  if (count_voters(configuration) < get_quorum_size(configuration)) {
    return make_error(ErrorCode::kBusy, "{} voters would remain without {}, and a quorum needs {}",
                      count_voters(configuration), address, get_quorum_size(configuration));
  }
  return append_configuration(configuration);
}

// The version enters the log before any change for it, so a later leader that still has an older
// target cannot undo one.
Status Leadership::advance_membership(uint64_t target_version,
                                      const std::vector<std::string>& voters, Instant now) {
  RETURN_IF_ERROR(check_configuration_committed());
  proto::Configuration configuration = state_.log.get_configuration();
  if (target_version < configuration.target_version()) {
    return make_error(ErrorCode::kConflict, "target_version {} is superseded by {}", target_version,
                      configuration.target_version());
  }
  if (target_version > configuration.target_version()) {
    configuration.set_target_version(target_version);
    return report_pending_change(append_configuration(configuration));
  }
  bool has_leaving_voter = false;
  for (const proto::Member& member : configuration.members()) {
    if (std::ranges::count(voters, member.address()) == 0) {
      if (member.role() == proto::ROLE_LEARNER) {
        return report_pending_change(remove_member(member.address()));
      }
      has_leaving_voter = true;
    }
  }
  Status promotion;
  bool awaits_successor = false;
  for (const std::string& address : voters) {
    const proto::Member* const member = find_member(configuration, address);
    if (member == nullptr) {
      return report_pending_change(add_learner(address, !has_leaving_voter));
    }
    if (member->role() == proto::ROLE_LEARNER) {
      const Result<uint64_t> index = promote_learner(address, now);
      promotion = report_pending_change(index);
      if (index) {
        return promotion;
      }
      awaits_successor |= !member->replaces_no_voter();
    }
  }
  return has_leaving_voter && !awaits_successor ? remove_leaving_voter(voters, now) : promotion;
}

// Failed voters leave first, and the leader last.
Status Leadership::remove_leaving_voter(const std::vector<std::string>& voters, Instant now) {
  const FollowerProgress* leaving = nullptr;
  size_t working_count = 1;
  size_t remaining_count = 0;  // The leader compensates for the voter that leaves.
  for (const FollowerProgress& follower : followers_) {
    if (follower.member.role() == proto::ROLE_LEARNER) {
      continue;
    }
    ++remaining_count;
    const bool is_working = follower.is_caught_up(state_, now);
    working_count += is_working ? 1 : 0;
    if (std::ranges::count(voters, follower.member.address()) == 0 &&
        (leaving == nullptr || !is_working)) {
      leaving = &follower;
    }
  }
  if (leaving == nullptr) {
    std::ignore = std::ranges::any_of(
        voters, [&](const std::string& voter) { return start_transfer(voter, now).has_value(); });
    return make_error(ErrorCode::kBusy, "leader {} must transfer leadership before it leaves",
                      state_.address);
  }
  working_count -= leaving->is_caught_up(state_, now) ? 1 : 0;
  if (working_count <= remaining_count / 2) {
    return make_error(ErrorCode::kBusy, "only {} of {} voters would work without {}", working_count,
                      remaining_count, leaving->member.address());
  }
  return report_pending_change(remove_member(std::string(leaving->member.address())));
}

Result<uint64_t> Leadership::set_member(const proto::Member& member) {
  RETURN_IF_ERROR(check_configuration_committed());
  proto::Configuration configuration = state_.log.get_configuration();
  auto& members = *configuration.mutable_members();
  const auto previous = std::ranges::find(members, member.address(), &proto::Member::address);
  *(previous == members.end() ? members.Add() : &*previous) = member;
  return append_configuration(configuration);
}

uint64_t Leadership::append_configuration(const proto::Configuration& configuration) {
  const size_t old_count = count_voters(state_.log.get_configuration());
  const size_t new_count = count_voters(configuration);
  CALDERA_ASSERT(state_.log.empty() || (state_.commit_index >= get_min_commit_index() &&
                                        new_count <= old_count + 1 && old_count <= new_count + 1));
  const uint64_t index = append_entry(EntryType::kConfiguration, configuration.SerializeAsString());
  adopt_configuration();
  return index;
}

// A removed member gets nothing more, not even the entry that removes it. Holding that entry, it
// could neither stand for election nor vote for a replica that lacks it.
void Leadership::adopt_configuration() {
  std::vector<FollowerProgress> followers;
  for (const proto::Member& member : state_.log.get_configuration().members()) {
    if (member.address() != state_.address) {
      const FollowerProgress* known = find_follower(member.address());
      followers.push_back(
          known != nullptr ? *known : FollowerProgress{.next_index = state_.log.get_last_index()});
      followers.back().member = member;
    }
  }
  followers_ = std::move(followers);
  quorum_size_ = get_quorum_size(state_.log.get_configuration());
  has_unconfirmed_removal_ = find_unconfirmed_removal(state_.log) != nullptr;
}

void Leadership::set_silence_duration(std::string_view address, Duration duration) {
  for (FollowerProgress& follower : followers_) {
    if (follower.member.address() == address && !follower.is_declared_lost) {
      follower.silence_duration = duration;
      follower.vacancy_round = 0;
    }
  }
}

// A replica that holds its own vacancy cannot be a candidate, so a recovery election ignores its
// entries. The other voters must therefore hold every committed entry first.
bool Leadership::may_vacate(const FollowerProgress& follower) const {
  const size_t holder_count = (durable_index_ >= state_.commit_index ? 1 : 0) +
                              std::ranges::count_if(followers_, [&](const FollowerProgress& other) {
                                return &other != &follower && other.counts_in_quorum() &&
                                       other.match_index >= state_.commit_index;
                              });
  return !is_voter(follower.member) || holder_count >= quorum_size_;
}

// A member is vacated if it stays silent, or if another replica answers at its address. Whichever
// replica answers there next fills the vacancy, and gets the member's vote once it has caught up.
std::optional<proto::Member> Leadership::find_member_change(Instant now) const {
  std::optional<proto::Member> change;
  for (const FollowerProgress& follower : followers_) {
    const proto::Member& member = follower.member;
    if (member.role() == proto::ROLE_REPLACEMENT && follower.is_caught_up(state_, now)) {
      return make_member(member.address(), member.replica_id(), proto::ROLE_VOTER);
    }
    const bool is_silent =
        follower.vacancy_round != 0 && confirmed_read_round_ >= follower.vacancy_round;
    const bool is_replaced = follower.boot_nonce != 0 && follower.replica_id != member.replica_id();
    if (member.replica_id() == 0 && is_replaced && !is_silent) {
      change = member;
      change->set_replica_id(follower.replica_id);
      return change;
    }
    if (member.replica_id() != 0 && (is_replaced || is_silent) && may_vacate(follower)) {
      change = member;
      change->clear_replica_id();
      change->set_role(is_voter(member) ? proto::ROLE_REPLACEMENT : member.role());
    }
  }
  return change;
}

// Repeating a configuration proves to any later candidate that it has committed.
void Leadership::maintain_members(Instant now) {
  const std::optional<proto::Member> change = find_member_change(now);
  if ((!change && !has_unconfirmed_removal_) || !check_configuration_committed()) {
    return;
  }
  if (change) {
    std::ignore = set_member(*change);
  } else {
    append_configuration(state_.log.get_configuration());
  }
}

Status Leadership::start_transfer(const std::string& target, Instant now) {
  RETURN_IF_ERROR(check_not_transferring());
  const FollowerProgress* follower = find_follower(target);
  if (follower == nullptr || !is_voter(follower->member)) {
    return make_error(ErrorCode::kNotFound, "transfer target {} is not another voter", target);
  }
  if (!follower->is_caught_up(state_, now)) {
    return make_error(ErrorCode::kBusy, "transfer target {} is unreachable, recovering or behind",
                      target);
  }
  transfer_ = Transfer{.target = target, .deadline = now + state_.options.election_timeout};
  return {};
}

// Waits until every proposal is committed, so that none ends with an unknown outcome.
void Leadership::advance_transfer(Instant now, std::vector<Message>& messages) {
  if (transfer_ && now >= transfer_->deadline) {
    transfer_.reset();
  }
  if (!transfer_ || transfer_->is_target_notified) {
    return;
  }
  const uint64_t last_index = state_.log.get_last_index();
  if (state_.commit_index == last_index &&
      find_follower(transfer_->target)->match_index == last_index) {
    messages.push_back(state_.make_message(transfer_->target, TimeoutNow()));
    transfer_->is_target_notified = true;
  }
}

}  // namespace caldera::raft
