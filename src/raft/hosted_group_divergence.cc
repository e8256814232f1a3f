// A leader that was elected on too many old disks writes to the log before the witnesses can halt
// it, also on the disks that were not exchanged. Its entries have the highest term, so Raft alone
// would let them overwrite the current disks when those return. Two rules prevent that:
//
// - A replica abandons such an unconfirmed fork if a quorum holds one entry that contradicts it.
// - A smaller number of returned replicas ignore the fork's leader until it is confirmed. They
//   accept a leader that needs them only if no holder of their entry has elected the fork.
//
// tests/model/returned_disks.pml checks both.
#include <ranges>

#include "raft/hosted_group.h"
#include "raft/report_comparison.h"

namespace caldera::raft {
namespace {

bool has_voter(const proto::Configuration& configuration, const proto::ReplicaReport& replica) {
  return std::ranges::any_of(configuration.members(), [&](const proto::Member& member) {
    return is_voter(member) && member.replica_id() == replica.hard_state().replica_id();
  });
}

}  // namespace

ConfirmedIndexes HostedGroup::predict_confirmed_indexes() const {
  const Log& log = replica_.get_state().log;
  std::vector<LoggedCommand> commands;
  for (uint64_t index = applied_index_ + 1; index <= log.get_last_index(); ++index) {
    if (const Entry& entry = log.get_entry(index); entry.get_type() == EntryType::kCommand) {
      commands.push_back({index, entry.get_data()});
    }
  }
  return state_machine_.predict_confirmed_indexes(commands);
}

HostedGroup::DivergenceChecks& HostedGroup::get_divergence_checks() {
  if (const uint64_t last_term = replica_.get_state().log.get_last_term();
      divergence_checks_.last_term != last_term) {
    divergence_checks_ = {.last_term = last_term};
  }
  return divergence_checks_;
}

// Vote responses are checked too, so a fork has the report of each voter before it can win.
bool HostedGroup::needs_divergence_check(const Message& message) {
  const ReplicaState& state = replica_.get_state();
  const uint64_t last_term = state.log.get_last_term();
  const bool is_append = message.has_body<AppendRequest>();
  const auto* const vote_request = std::get_if<VoteRequest>(&message.body);
  // Two logs that end in one term do not diverge.
  const bool may_diverge = is_append                 ? message.header.term != last_term
                           : vote_request != nullptr ? vote_request->last_term != last_term
                                                     : message.has_body<VoteResponse>();
  if (!may_diverge || state.log.empty() || !state.conflict.empty() || state.is_disk_damaged ||
      replica_.get_leadership() != nullptr || is_installing() ||
      message.header.generation != get_own_generation()) {
    return false;
  }
  const DivergenceChecks& checks = get_divergence_checks();
  const auto boot = checks.checked_boot_nonces.find(message.peer);
  if (is_append
          ? checks.checked_leader == get_leader_key(message)
          : boot != checks.checked_boot_nonces.end() && boot->second == message.header.boot_nonce) {
    return false;
  }
  const uint64_t index = predict_confirmed_indexes().last_index;
  if (index > state.log.get_last_index()) {
    return false;
  }
  const bool is_last_term_unconfirmed = state.log.lacks_entry(index, last_term);
  return is_last_term_unconfirmed ||
         (is_append && state.is_recovering && index > state.commit_index);
}

// The sender repeats a message that is dropped here.
Task<> HostedGroup::check_divergence(Message message) {
  const Result<proto::ReplicaReport> sender =
      co_await context_.transport.load_report(message.peer, id_, message.forwarder);
  // A damaged disk has no report, but takes part in elections.
  bool is_admitted = has_error(sender, ErrorCode::kNotFound);
  if (sender) {
    is_admitted = co_await resolve_divergence(message, *sender);
  }
  history_check_peers_.erase(message.peer);
  if (!is_admitted || is_installing()) {
    co_return;
  }
  if (message.has_body<AppendRequest>()) {
    get_divergence_checks().checked_leader = get_leader_key(message);
  } else {
    get_divergence_checks().checked_boot_nonces[message.peer] = message.header.boot_nonce;
  }
  receive_after_divergence_check(message);
}

Task<bool> HostedGroup::resolve_divergence(const Message& message,
                                           const proto::ReplicaReport& sender) {
  const std::optional<DivergentEntry> entry = find_divergent_entry(sender, make_report());
  if (!entry || is_installing()) {
    co_return true;
  }
  const bool is_append = message.has_body<AppendRequest>();
  if (!is_append && sender.has_first_unapplied_command_index() &&
      sender.first_unapplied_command_index() <= sender.commit_index()) {
    co_return false;  // Its `confirmed_index` is too low until it has applied its log.
  }
  const auto overwrites_command = [&] {
    return is_append && replica_.get_state().is_recovering &&
           overwrites_without_confirmation(sender, make_report(), predict_confirmed_indexes());
  };
  if (overwrites_command() && get_divergence_checks().ignored_leader == get_leader_key(message)) {
    co_return false;
  }
  if (!overwrites_command() &&
      !supersedes_unconfirmed_fork(sender, make_report(), predict_confirmed_indexes())) {
    co_return true;
  }
  get_divergence_checks().reports[message.peer] = sender;
  const std::vector<proto::ReplicaReport> members =
      co_await load_member_reports(sender.configuration());
  if (is_installing() || replica_.get_leadership() != nullptr) {
    co_return true;
  }

  const proto::ReplicaReport own = make_report();
  const ConfirmedIndexes indexes = predict_confirmed_indexes();
  const size_t quorum_size =
      std::max(get_quorum_size(sender.configuration()), get_quorum_size(own.configuration()));
  const size_t superseding_count =
      std::ranges::count_if(get_divergence_checks().reports, [&](const auto& report) {
        return find_divergent_entry(report.second, own) == entry &&
               supersedes_unconfirmed_fork(report.second, own, indexes);
      });
  if (superseding_count >= quorum_size && own.conflict().empty() && !context_.store.get_damage()) {
    unconfirmed_fork_index_ = entry->index;
    start_fork_abandonment();
    co_return false;
  }
  // A leader that has a quorum without this replica can become confirmed without it. Any other one
  // can commit nothing while it is ignored, which requires evidence of old disks.
  const size_t voter_count = std::ranges::count_if(members, [&](const proto::ReplicaReport& other) {
    return !find_divergent_entry(sender, other) && has_voter(sender.configuration(), other);
  });
  const std::optional<DivergentEntry> own_entry = find_divergent_entry(own, sender);
  const auto proves_old_disk = [&](const proto::ReplicaReport& replica) {
    return find_divergent_entry(replica, sender) == own_entry &&
           has_elected_divergent_term(replica, sender);
  };
  if (overwrites_command() &&
      (voter_count >= quorum_size || proves_old_disk(own) ||
       std::ranges::any_of(get_divergence_checks().reports | std::views::values,
                           proves_old_disk))) {
    get_divergence_checks().ignored_leader = get_leader_key(message);
    co_return false;
  }
  co_return true;
}

// Returns the reports of the other members that answer, and adds them to the DivergenceChecks.
Task<std::vector<proto::ReplicaReport>> HostedGroup::load_member_reports(
    proto::Configuration configuration) {
  std::vector<std::string> addresses;
  std::vector<Task<Result<proto::ReplicaReport>>> calls;
  // A leader that needs this replica must get its answer before it steps down.
  const Duration timeout = context_.options.election_timeout / 2;
  for (const proto::Member& member : configuration.members()) {
    if (member.address() != context_.address && member.role() != proto::ROLE_LEARNER) {
      addresses.push_back(member.address());
      calls.push_back(context_.transport.load_report(member.address(), id_, {}, timeout));
    }
  }
  const auto results = co_await wait_for_all(std::move(calls));
  std::vector<proto::ReplicaReport> reports;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      reports.push_back(*results[index]);
      get_divergence_checks().reports[addresses[index]] = *results[index];
    }
  }
  co_return reports;
}

}  // namespace caldera::raft
