#include "management/recovery/quorum_diagnosis.h"

#include <set>

#include "management/health.h"
#include "management/metadata_groups.h"
#include "management/queries.h"
#include "management/recovery/replica_survey.h"
#include "protocol/group_layout.h"
#include "raft/configuration.h"
#include "raft/generation.h"
#include "raft/methods.h"

namespace caldera::management {
namespace {

using Addresses = std::set<std::string>;
using raft::proto::ReplicaReport;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPollTimeout = 1s;
// A survey is not atomic, so two that are this far apart must agree.
constexpr Duration kBlockedGroupPollInterval = 3s;

// The replicas of one group without a leader, as its best candidate sees them.
struct GroupCondition {
  std::string conflict;
  size_t member_count = 0;
  Addresses silent;
  Addresses blank;  // Or holding another replica than the member.
  Addresses damaged;
  Addresses rolled_back;
  Addresses outdated;  // Only if every intact voter lacks a committed entry.
  std::multimap<std::string, uint64_t> awaited_ids;  // By address.
  bool is_empty = false;                             // No replica that answers has an entry.
  bool is_inactive = false;                          // See raft::Group::set_recorded_generation().
  bool has_intact_quorum = false;
  bool has_admitted_quorum = false;

  bool is_waiting() const {
    return conflict.empty() && rolled_back.empty() && !is_inactive && has_intact_quorum &&
           !has_admitted_quorum && !awaited_ids.empty();
  }
};

bool has_leader(const ReplicaSurvey& survey, uint32_t group) {
  return std::ranges::any_of(survey.hosts, [&](const auto& host) {
    const ReplicaReport* replica = survey.find_replica(host.first, group);
    return replica != nullptr && replica->leader_address() == host.first &&
           !replica->is_recovering();
  });
}

// Returns nullptr unless the node at the address of `member` has answered with that replica.
const ReplicaReport* find_member_replica(const ReplicaSurvey& survey, uint32_t group,
                                         const raft::proto::Member& member) {
  const ReplicaReport* replica = survey.find_replica(member.address(), group);
  return replica != nullptr && replica->hard_state().replica_id() == member.replica_id() ? replica
                                                                                         : nullptr;
}

bool is_writable(const ReplicaSurvey& survey, const raft::proto::Member& member) {
  const raft::proto::HostReport* host = survey.find_host(member.address());
  return host != nullptr && host->disk_damage().empty();
}

// Returns the voters in the configuration of `source` that have answered from an intact disk.
std::vector<const ReplicaReport*> list_intact_voters(const ReplicaSurvey& survey,
                                                     const ReplicaReport& source) {
  std::vector<const ReplicaReport*> voters;
  for (const raft::proto::Member& member : source.configuration().members()) {
    const ReplicaReport* replica = find_member_replica(survey, source.group(), member);
    if (replica != nullptr && raft::is_voter(member) && is_writable(survey, member)) {
      voters.push_back(replica);
    }
  }
  return voters;
}

// The newest log may be that of a learner or of a damaged disk, which cannot be elected.
const ReplicaReport& find_candidate(const ReplicaSurvey& survey, const ReplicaReport& newest) {
  const std::vector<const ReplicaReport*> voters = list_intact_voters(survey, newest);
  const auto candidate = std::ranges::max_element(voters, {}, get_log_position);
  return candidate == voters.end() || (*candidate)->last_index() == 0 ? newest : **candidate;
}

// The replicas detect this only after an election, which may never end.
bool is_forked(const ReplicaReport& replica, const ReplicaReport& candidate) {
  return raft::get_generation(replica.last_index()) ==
             raft::get_generation(candidate.last_index()) &&
         !holds_entry_of(replica, candidate, candidate.commit_index()) &&
         !holds_entry_of(candidate, replica, replica.commit_index());
}

// Whether the group has removed `replica`, which may be null, in an entry that `candidate` lacks.
bool was_removed_after(const ReplicaReport* replica, const ReplicaReport& candidate) {
  const uint64_t version = replica == nullptr ? 0 : replica->hard_state().removal_version();
  return version != 0 && candidate.configuration().target_version() < version;
}

// See raft::Election::Outcome::kWonWithReplacements.
bool has_majority_with_replacements(const ReplicaSurvey& survey, const ReplicaReport& candidate) {
  size_t covered_count = 0;
  size_t unknown_count = 0;
  for (const raft::proto::Member& member : candidate.configuration().members()) {
    const ReplicaReport* replica = member.replica_id() == 0
                                       ? survey.find_replica(member.address(), candidate.group())
                                       : find_member_replica(survey, candidate.group(), member);
    // Release 0.2.0 omits `configuration_index`, and its votes do not count in such an election.
    if (replica == nullptr || !replica->has_configuration_index() || !is_writable(survey, member) ||
        replica->last_index() == 0 || get_log_position(replica) > get_log_position(&candidate)) {
      // The election also needs this voter declared lost, but nothing waits for an intact member.
      // Its log is empty if it has abandoned a fork.
      if (raft::is_voter(member) && replica != nullptr && is_writable(survey, member)) {
        return false;
      }
      ++unknown_count;
    } else if (member.role() != raft::proto::ROLE_LEARNER) {
      ++covered_count;
    }
  }
  const size_t quorum_size = raft::get_quorum_size(candidate.configuration());
  return covered_count >= quorum_size && unknown_count < quorum_size;
}

// Follows the rules of raft::Election.
GroupCondition assess_group(const ReplicaSurvey& survey, const ReplicaReport& candidate) {
  const raft::proto::Configuration& configuration = candidate.configuration();
  const size_t quorum_size = raft::get_quorum_size(configuration);
  const std::vector<const ReplicaReport*> voters = list_intact_voters(survey, candidate);
  GroupCondition condition;
  condition.member_count = configuration.members_size();
  condition.is_inactive = candidate.is_inactive();
  bool lacks_committed_entry = false;
  for (const auto& [address, host] : survey.hosts) {
    if (const ReplicaReport* replica = survey.find_replica(address, candidate.group())) {
      condition.conflict = std::max(condition.conflict, replica->conflict());
      if (condition.conflict.empty() &&
          (is_forked(*replica, candidate) || survey.is_fork_on_old_disks(*replica))) {
        condition.conflict = fmt::format("{} holds another history", address);
      }
      lacks_committed_entry |=
          replica->commit_index() > candidate.last_index() || was_removed_after(replica, candidate);
      if (replica->is_rolled_back()) {
        condition.rolled_back.insert(address);
      }
    } else if (!host && raft::find_member(configuration, address) != nullptr) {
      condition.silent.insert(address);
    }
  }
  for (const raft::proto::Member& member : candidate.recovery_members()) {
    const raft::proto::HostReport* host = survey.find_host(member.address());
    if (was_removed_after(survey.find_replica(member.address(), candidate.group()), candidate)) {
      continue;
    }
    bool is_awaited = find_member_replica(survey, candidate.group(), member) == nullptr;
    if (host != nullptr && !host->disk_damage().empty()) {
      condition.damaged.insert(member.address());
      is_awaited = !raft::has_spare_voter(configuration, voters.size());
    } else if (is_awaited) {
      (host == nullptr ? condition.silent : condition.blank).insert(member.address());
    } else if (lacks_committed_entry && raft::is_voter(member)) {
      condition.outdated.insert(member.address());
    }
    if (is_awaited) {
      condition.awaited_ids.emplace(member.address(), member.replica_id());
    }
  }
  const size_t admitted_count = std::ranges::count(voters, false, &ReplicaReport::is_recovering);
  condition.has_admitted_quorum = admitted_count >= quorum_size;
  const bool has_majority = voters.size() >= quorum_size ||
                            (!voters.empty() && has_majority_with_replacements(survey, candidate));
  condition.has_intact_quorum = has_majority && condition.outdated.empty();
  return condition;
}

// Returns the open groups that have no leader.
std::map<uint32_t, GroupCondition> assess_groups(const ReplicaSurvey& survey) {
  const auto newest_replicas = survey.find_newest_replicas();
  std::map<uint32_t, GroupCondition> conditions;
  for (const auto& [group, newest] : newest_replicas) {
    if (!has_leader(survey, group)) {
      conditions.emplace(group, assess_group(survey, find_candidate(survey, *newest)));
    }
  }
  const auto add_if_empty = [&](uint32_t group, Addresses GroupCondition::* cause,
                                const std::string& address) {
    if (!newest_replicas.contains(group)) {
      (conditions[group].*cause).insert(address);
      ++conditions[group].member_count;
      conditions[group].is_empty = true;
    }
  };
  for (const auto& [address, host] : survey.hosts) {
    if (!host) {
      add_if_empty(0, &GroupCondition::silent, address);
      continue;
    }
    for (const ReplicaReport& replica : host->replicas()) {
      if (replica.hard_state().removal_version() != 0) {
        continue;
      }
      add_if_empty(replica.group(),
                   host->disk_damage().empty() ? &GroupCondition::blank : &GroupCondition::damaged,
                   address);
    }
  }
  return conditions;
}

std::string describe_causes(const GroupCondition& condition) {
  std::vector<std::string> causes;
  for (const auto& [addresses, cause] :
       {std::pair(&condition.blank, "have a blank or replaced disk"),
        std::pair(&condition.damaged, "have a damaged disk"),
        std::pair(&condition.outdated, "lack committed entries"),
        std::pair(&condition.silent, "do not answer")}) {
    if (!addresses->empty()) {
      causes.push_back(fmt::format("{} of {} replicas {} ({})", addresses->size(),
                                   condition.member_count, cause, fmt::join(*addresses, ", ")));
    }
  }
  return fmt::format("{}. Start these metadata nodes on their original disks.",
                     fmt::join(causes, ", and "));
}

// Names the nodes of `silent` that only other groups than that of `condition` wait for.
std::string describe_other_silent_nodes(const GroupCondition& condition, Addresses silent) {
  std::erase_if(silent,
                [&](const std::string& address) { return condition.silent.contains(address); });
  return silent.empty()
             ? ""
             : fmt::format(
                   " Also start {}: other groups wait for replicas there that do not answer.",
                   fmt::join(silent, ", "));
}

// `awaited` has the addresses that any group waits for, so that one command serves all groups.
// `silent` has those of them that do not answer, whose disks may be intact.
std::optional<std::string> describe_condition(const GroupCondition& condition,
                                              const Addresses& awaited, const Addresses& silent) {
  if (!condition.conflict.empty()) {
    return fmt::format(
        "halted, because committed entries conflict: {}. Nothing is served or reclaimed. Stop all "
        "metadata nodes, put the current disks back, and start them. If any of those is lost, "
        "'caldera metadata force-quorum' shows how to continue from one history.",
        condition.conflict);
  }
  if (!condition.rolled_back.empty() && !condition.has_admitted_quorum) {
    return fmt::format(
        "was rolled back, and waits until {} restart too, on their current disks. Only if those "
        "are "
        "lost, use 'caldera metadata force-quorum'.",
        fmt::join(condition.rolled_back, ", "));
  }
  if (condition.is_inactive) {
    return "no leader, because a recovery was interrupted, or the running replicas are from before "
           "it. Start the metadata nodes on their current disks. If that does not help, repeat the "
           "restore, or 'caldera metadata force-quorum'.";
  }
  if (condition.silent.size() == condition.member_count) {
    return std::nullopt;  // The cause may be this client's network or credentials.
  }
  if (condition.is_empty) {
    return fmt::format(
        "no quorum, because {} A group that has never formed does so once all of them run. If only "
        "this group has lost its disks, use 'caldera metadata force-quorum --backup FILE'. If the "
        "cluster has lost all of its metadata disks, use 'caldera metadata restore FILE'.",
        describe_causes(condition));
  }
  if (!condition.has_intact_quorum) {
    return fmt::format(
        "no quorum, because {} If these are lost for good, 'caldera metadata force-quorum' shows "
        "what the other replicas can recover.",
        describe_causes(condition));
  }
  if (condition.is_waiting()) {
    return fmt::format(
        "waiting for all replicas after a restart, because {} If these are lost for good, and no "
        "other one runs on an old copy of its disk, run 'caldera metadata declare-lost {} --yes'.",
        describe_causes(condition) + describe_other_silent_nodes(condition, silent),
        fmt::join(awaited, " "));
  }
  return std::nullopt;
}

// A replica that misses the declaration gets it again.
Task<> send_declaration(Context context, const ReplicaSurvey& survey,
                        const raft::proto::LostReplicas& request) {
  std::vector<Task<Result<raft::proto::Empty>>> calls;
  for (const auto& [address, host] : survey.hosts) {
    if (const Result<Address> parsed = parse_address(address); parsed && host) {
      calls.push_back(query_node(context.cluster.get_rpc(), *parsed, raft::kDeclareLost, request,
                                 get_time() + kPollTimeout));
    }
  }
  co_await wait_for_all(std::move(calls));
}

std::vector<std::string> list_problems(const std::map<uint32_t, GroupCondition>& conditions) {
  Addresses awaited;
  Addresses silent;
  for (const auto& [group, condition] : conditions) {
    for (const auto& [address, replica_id] : condition.awaited_ids) {
      if (condition.is_waiting()) {
        awaited.insert(address);
        if (condition.silent.contains(address)) {
          silent.insert(address);
        }
      }
    }
  }
  std::map<std::optional<std::string>, std::vector<std::string>> names_by_description;
  for (const auto& [group, condition] : conditions) {
    names_by_description[describe_condition(condition, awaited, silent)].push_back(
        format_group_name(group));
  }
  std::vector<std::string> problems;
  for (const auto& [description, names] : names_by_description) {
    if (description) {
      problems.push_back(
          fmt::format("Metadata group {}: {}", format_name_list(names), *description));
    }
  }
  return problems;
}

}  // namespace

Task<std::vector<std::string>> diagnose_metadata_groups(Context context) {
  co_return diagnose_replica_survey(co_await survey_replicas(context));
}

std::vector<std::string> diagnose_replica_survey(const ReplicaSurvey& survey) {
  return list_problems(assess_groups(survey));
}

Task<Error> add_quorum_diagnosis(Context context, Error error) {
  context.deadline = get_time() + kPollTimeout;
  context.query_timeout = kPollTimeout;
  for (const std::string& problem : co_await diagnose_metadata_groups(context)) {
    if (!error.message.contains(problem)) {
      error.message += "\n" + problem;
    }
  }
  co_return error;
}

Task<Error> wait_for_blocked_group(Context context) {
  const auto is_blocked = [](const auto& entry) {
    const GroupCondition& condition = entry.second;
    return condition.silent.empty() && !condition.is_empty && describe_condition(condition, {}, {});
  };
  for (bool was_blocked = false;;) {
    co_await sleep_for(kBlockedGroupPollInterval);
    const auto conditions = assess_groups(co_await survey_replicas(context));
    const bool has_blocked_group = std::ranges::any_of(conditions, is_blocked);
    if (std::exchange(was_blocked, has_blocked_group) && has_blocked_group) {
      co_return Error{ErrorCode::kConflict,
                      fmt::format("{}", fmt::join(list_problems(conditions), " "))};
    }
  }
}

Task<Status> declare_replicas_lost(Context context, std::vector<std::string> addresses) {
  CO_RETURN_IF_ERROR(parse_addresses(addresses));
  context.query_timeout = std::min(kDefaultQueryTimeout, (context.deadline - get_time()) / 2);
  const ReplicaSurvey survey = co_await survey_replicas(context);
  const auto is_declared = [&](const auto& awaited) {
    return std::ranges::count(addresses, awaited.first) != 0;
  };
  Addresses unused(addresses.begin(), addresses.end());
  raft::proto::LostReplicas request;
  std::vector<uint32_t> groups;
  for (const auto& [group, condition] : assess_groups(survey)) {
    if (condition.is_waiting() && std::ranges::all_of(condition.awaited_ids, is_declared)) {
      groups.push_back(group);
      for (const auto& [address, replica_id] : condition.awaited_ids) {
        unused.erase(address);
        request.add_replica_ids(replica_id);
      }
    }
  }
  if (!unused.empty()) {
    co_return make_error(
        ErrorCode::kConflict,
        "declaring {} lost lets no metadata group elect a leader; 'caldera status' "
        "names what the groups wait for",
        fmt::join(unused, ", "));
  }
  context.query_timeout = kPollTimeout;
  while (!groups.empty()) {
    if (get_time() + kPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "metadata group {} has no leader yet",
                           format_group_name(groups.front()));
    }
    co_await send_declaration(context, survey, request);
    co_await sleep_for(kPollInterval);
    const ReplicaSurvey progress = co_await survey_replicas(context);
    std::erase_if(groups, std::bind_front(has_leader, std::cref(progress)));
  }
  co_return Status();
}

}  // namespace caldera::management
