// The methods of Group.
#include "base/log.h"
#include "raft/hosted_group.h"

namespace caldera::raft {
namespace {

// A busy gateway sends its next commit within this time.
constexpr Duration kMaxOutputDelay = 4ms;

}  // namespace

bool HostedGroup::is_leader() const {
  const Leadership* leadership = replica_.get_leadership();
  return leadership != nullptr && applied_index_ >= leadership->get_first_index();
}

bool HostedGroup::may_follow_recovery() const {
  const Leadership* leadership = replica_.get_leadership();
  return leadership == nullptr || leadership->get_predecessor_term() != last_command_term_;
}

uint64_t HostedGroup::get_initial_commit_index() const {
  CALDERA_ASSERT(is_leader());
  return replica_.get_leadership()->get_initial_commit_index();
}

bool HostedGroup::has_conflict_on_disk() const {
  return std::ranges::any_of(context_.transport.get_clients(), [](const auto& client) {
    return !client.second->make_report().conflict().empty();
  });
}

void HostedGroup::set_rolled_back_group(std::optional<GroupId> group) {
  if (!group) {
    replica_.set_rollback_cause(kNoRollback);
  } else {
    CALDERA_ASSERT(std::in_range<RollbackCause>(kOtherGroupRollback + *group));
    replica_.set_rollback_cause(*group == id_ ? kOwnRollback : kOtherGroupRollback + *group);
  }
}

bool HostedGroup::has_log_without_rollback() const {
  const ReplicaState& state = replica_.get_state();
  return !state.log.empty() && state.rollback_cause != kOwnRollback;
}

// The rollback of another group may be that of a fork on a minority of the disks. If this disk
// holds that group, its replica decides, because this group may have no leader when the fork ends.
RollbackCause HostedGroup::get_rollback_cause() const {
  const RollbackCause cause = replica_.get_state().rollback_cause;
  if (cause < kOtherGroupRollback) {
    return cause;
  }
  const auto& clients = context_.transport.get_clients();
  const auto other = clients.find(cause - kOtherGroupRollback);
  return other != clients.end() && other->second->has_log_without_rollback() ? kNoRollback : cause;
}

bool HostedGroup::can_answer() const {
  const ReplicaState& state = replica_.get_state();
  return !state.is_recovering && state.conflict.empty() &&
         applied_index_ >= replica_.get_recovery_index();
}

Error HostedGroup::make_not_leader_error() const {
  const bool knows_leader =
      !replica_.get_state().log.empty() && !replica_.get_leader_address().empty();
  const std::string& leader = knows_leader ? replica_.get_leader_address() : leader_hint_;
  return {ErrorCode::kNotLeader,
          fmt::format("{} does not lead group {}: term={} leader={}", context_.address, id_,
                      get_term(), leader.empty() ? "unknown" : leader),
          leader};
}

Error HostedGroup::make_unknown_outcome_error() const {
  return {ErrorCode::kUnavailable,
          fmt::format("{} lost the leadership of group {}; the outcome of the request is unknown",
                      context_.address, id_)};
}

Task<> HostedGroup::wait_for_leadership_change() { co_await leadership_changed_.wait(); }

std::string HostedGroup::find_leader() const {
  return replica_.get_leadership() == nullptr || is_leader() ? replica_.get_leader_address() : "";
}

Task<> HostedGroup::wait_for_other_leader(std::string leader) {
  while (find_leader().empty() || find_leader() == leader) {
    co_await output_processed_.wait();
  }
}

void HostedGroup::suspect_leader() {
  replica_.suspect_leader(get_time());
  process_output_.schedule_last();
}

Task<Result<std::string>> HostedGroup::propose(std::string command) {
  while (is_leader() && !prepare_to_store(command)) {
    co_await output_processed_.wait();
  }
  const Future<Result<std::string>> result;
  defer_output();
  append_proposal(std::exchange(command, {}),
                  [result](Result<std::string> value) { result.set_value(std::move(value)); });
  co_return co_await result.wait();
}

uint64_t HostedGroup::start_proposal(std::string_view command, ProposalHandler handler) {
  urgent_proposal_time_ = get_cached_time();
  output_time_ = Instant::min();
  return append_proposal(command, std::move(handler));
}

// Lets the next request share the messages and the disk writes of the next start_proposal(). Output
// that is already scheduled may belong to such a proposal.
void HostedGroup::defer_output() {
  if (!process_output_.is_pending()) {
    output_time_ = urgent_proposal_time_ + kMaxOutputDelay;
  }
}

uint64_t HostedGroup::append_proposal(std::string_view command, ProposalHandler handler) {
  if (!is_leader()) {
    handler(std::unexpected(make_not_leader_error()));
  } else if (!prepare_to_store(command)) {
    handler(make_error(ErrorCode::kOverloaded, "{} is raising the format version of its disk",
                       context_.address));
  } else if (const Result<uint64_t> index = replica_.get_leadership()->propose(command); !index) {
    handler(std::unexpected(index.error()));
  } else {
    proposals_.emplace_back(*index, get_cached_time(), std::move(handler));
    process_output_.schedule_last();
    return *index;
  }
  return 0;
}

Task<Status> HostedGroup::wait_for_read_round(bool is_urgent) {
  if (!is_leader()) {
    co_return std::unexpected(make_not_leader_error());
  }
  const uint64_t term = get_term();
  const uint64_t read_index = replica_.get_state().commit_index;
  const uint64_t round = replica_.get_leadership()->request_read_round();
  if (is_urgent) {
    output_time_ = Instant::min();
  } else {
    defer_output();
  }
  process_output_.schedule_last();
  while (is_leader_in(term)) {
    if (replica_.get_leadership()->get_confirmed_read_round() >= round &&
        applied_index_ >= read_index) {
      co_return Status();
    }
    co_await output_processed_.wait();
  }
  co_return std::unexpected(make_not_leader_error());
}

// A follower reports only if it would answer an append of its leader.
Result<TermReport> HostedGroup::report_term() const {
  const ReplicaState& state = replica_.get_state();
  const Leadership* const leadership = replica_.get_leadership();
  if (is_installing() || !state.conflict.empty() || state.is_disk_damaged ||
      get_known_generation() != get_own_generation() ||
      (leadership != nullptr && !(is_leader() && leadership->has_ordinary_quorum()))) {
    return make_error(ErrorCode::kUnavailable, "{} cannot confirm term {} of group {}",
                      context_.address, get_term(), id_);
  }
  TermReport report{
      .term = get_term(), .boot_nonce = state.boot_nonce, .is_leader = leadership != nullptr};
  if (leadership != nullptr) {
    report.required_follower_count = get_quorum_size(get_configuration()) - 1;
    for (const FollowerProgress& follower : leadership->get_followers()) {
      if (follower.counts_in_quorum()) {
        report.follower_nonces.push_back(follower.boot_nonce);
      }
    }
  }
  return report;
}

Task<Status> HostedGroup::transfer_leadership(Address target) {
  if (!is_leader()) {
    co_return std::unexpected(make_not_leader_error());
  }
  const uint64_t term = get_term();
  CO_RETURN_IF_ERROR(replica_.get_leadership()->start_transfer(format_address(target), get_time()));
  process_output_.schedule_last();
  while (is_leader_in(term)) {
    if (!replica_.get_leadership()->is_transferring()) {
      co_return make_error(ErrorCode::kTimeout, "{} did not take over group {}", target, id_);
    }
    co_await output_processed_.wait();
  }
  co_return Status();
}

Status HostedGroup::advance_membership(const MembershipTarget& target) {
  if (!is_leader()) {
    return std::unexpected(make_not_leader_error());
  }
  if (get_generation(target.version) > get_generation(applied_index_)) {
    return make_error(ErrorCode::kConflict,
                      "target_version {} is for a later generation of group {}", target.version,
                      id_);
  }
  std::vector<std::string> voters;
  std::ranges::transform(target.voters, std::back_inserter(voters), format_address);
  process_output_.schedule_last();
  return replica_.get_leadership()->advance_membership(target.version, voters, get_time());
}

GroupStatus HostedGroup::get_status() const {
  const ReplicaState& state = replica_.get_state();
  GroupStatus status;
  if (Result<Address> leader = parse_address(replica_.get_leader_address())) {
    status.leader = *std::move(leader);
  }
  const Leadership* leadership = replica_.get_leadership();
  for (const proto::Member& member : state.log.get_configuration().members()) {
    MemberStatus& entry = status.members.emplace_back(
        parse_address(member.address()).value_or(Address()), member.role() == proto::ROLE_LEARNER);
    if (leadership == nullptr) {
      continue;
    }
    entry.is_slow = context_.transport.get_link_monitor().is_slow(member.address());
    if (const FollowerProgress* follower = leadership->find_follower(member.address())) {
      entry.is_reachable = follower->is_reachable(state, get_time());
      entry.is_recovering = !follower->has_finished_recovery || !follower->counts_in_quorum() ||
                            follower->needs_checkpoint(state.log);
    } else {
      entry.is_reachable = true;
      entry.is_recovering = state.is_recovering;
    }
  }
  return status;
}

proto::ReplicaReport HostedGroup::make_report() const {
  const ReplicaState& state = replica_.get_state();
  const proto::Predecessor description = describe_log();
  const proto::LogPrefix& log_end = description.log_end();
  proto::ReplicaReport report;
  report.set_group(id_);
  *report.mutable_hard_state() = state.hard_state;
  // An unrecorded restore ranks below every other replica that has an entry.
  report.set_last_index(std::max<uint64_t>(log_end.index(), state.log.empty() ? 0 : 1));
  report.set_last_term(log_end.term());
  *report.mutable_term_starts() = log_end.term_starts();
  *report.mutable_configuration() = log_end.configuration();
  report.set_configuration_index(has_unrecorded_generation() ? description.commit_index()
                                                             : state.log.get_configuration_index());
  report.set_commit_index(description.commit_index());
  report.set_confirmed_index(description.confirmed_index());
  report.set_is_recovering(state.is_recovering);
  report.set_leader_address(replica_.get_leader_address());
  std::ranges::move(has_unrecorded_generation() ? list_recovery_members(Log(log_end))
                                                : list_recovery_members(state.log),
                    RepeatedFieldBackInserter(report.mutable_recovery_members()));
  report.set_conflict(state.conflict);
  report.set_is_rolled_back(get_rollback_cause() != kNoRollback);
  report.set_is_provisional(state_machine_.is_provisional());
  report.set_is_inactive(is_inactive());
  if (has_unrecorded_generation()) {
    report.set_first_unapplied_command_index(description.confirmed_index() + 1);
    return report;
  }
  report.set_max_confirmed_index(predict_confirmed_indexes().last_index);
  for (uint64_t index = applied_index_ + 1; index <= state.log.get_last_index(); ++index) {
    if (state.log.get_entry(index).get_type() == EntryType::kCommand) {
      report.set_first_unapplied_command_index(index);
      break;
    }
  }
  return report;
}

void HostedGroup::declare_lost(const proto::LostReplicas& replicas) {
  for (const proto::Member& member : list_recovery_members(replica_.get_state().log)) {
    if (std::ranges::count(replicas.replica_ids(), member.replica_id()) != 0) {
      log_warning("raft_member_declared_lost", {{"group", id_}, {"member", member.address()}});
      replica_.declare_lost(member.replica_id());
    }
  }
}

}  // namespace caldera::raft
