#include "raft/report_comparison.h"

#include <set>

#include "raft/configuration.h"
#include "raft/generation.h"
#include "raft/log.h"

namespace caldera::raft {
namespace {

using proto::ReplicaReport;

// Terms and replica identifiers are random, so another group with the same number shares neither.
bool continues_history(const ReplicaReport& other, const ReplicaReport& replica) {
  const bool knows_term = !other.term_starts().empty() && !replica.term_starts().empty() &&
                          std::max(other.term_starts(0).index(), replica.term_starts(0).index()) <=
                              replica.commit_index();
  const bool shares_member =
      std::ranges::any_of(replica.configuration().members(), [&](const proto::Member& member) {
        return has_replica(other.configuration(), member.replica_id());
      });
  return (knows_term || shares_member) &&
         get_generation(other.last_index()) == get_generation(replica.last_index()) &&
         holds_entry_of(other, replica, replica.commit_index()) &&
         other.commit_index() >= std::max(replica.commit_index(), replica.configuration_index()) &&
         other.confirmed_index() >= replica.confirmed_index();
}

bool has_committed_absence(const ReplicaReport& other, uint64_t replica_id) {
  const uint64_t index =
      other.has_configuration_index() ? other.configuration_index() : other.last_index();
  return other.conflict().empty() && !other.is_rolled_back() && !other.is_inactive() &&
         index != 0 && index <= other.commit_index() &&
         !has_replica(other.configuration(), replica_id);
}

// Returns 0 if `replica` no longer knows the term at `index`.
uint64_t find_term(const ReplicaReport& replica, uint64_t index) {
  const auto& starts = replica.term_starts();
  const auto next =
      std::ranges::upper_bound(starts, index, {}, &proto::LogPrefix::TermStart::index);
  return next == starts.begin() ? 0 : std::prev(next)->term();
}

// Release 0.4.0 lists no voters. Only a recovery election skips many terms, by a random number.
bool has_unlisted_recovery_election(const ReplicaReport& leader, const DivergentEntry& entry) {
  constexpr uint64_t kMaxOrdinaryTermIncrement = 64;
  return std::ranges::any_of(leader.term_starts(), [&](const auto& start) {
    return start.index() == entry.index && start.election().voter_ids().empty() &&
           start.term() > entry.term + kMaxOrdinaryTermIncrement;
  });
}

}  // namespace

bool holds_entry(const ReplicaReport& replica, uint64_t index, uint64_t term) {
  proto::LogPrefix prefix;
  prefix.set_index(replica.last_index());
  prefix.set_term(replica.last_term());
  *prefix.mutable_term_starts() = replica.term_starts();
  return !Log(prefix).lacks_entry(index, term);
}

bool holds_entry_of(const ReplicaReport& replica, const ReplicaReport& source, uint64_t index) {
  const uint64_t term = find_term(source, index);
  return index == 0 || term == 0 || holds_entry(replica, index, term);
}

bool proves_removal(const ReplicaReport& other, const ReplicaReport& replica) {
  const uint64_t replica_id = replica.hard_state().replica_id();
  // The process may have another address than the member.
  const auto is_only_vacated = [&](const proto::Member& member) {
    return member.replica_id() == replica_id &&
           find_member(other.configuration(), member.address()) != nullptr;
  };
  return continues_history(other, replica) && has_committed_absence(other, replica_id) &&
         std::ranges::none_of(replica.configuration().members(), is_only_vacated);
}

bool proves_abandonment(const ReplicaReport& other, const ReplicaReport& replica) {
  const uint64_t replica_id = replica.hard_state().predecessor().replica_id();
  if (!has_committed_absence(other, replica_id) || other.is_provisional() ||
      other.is_recovering() || other.term_starts().empty()) {
    return false;
  }
  const bool has_served = other.confirmed_index() == 0 ||
                          other.confirmed_index() >= other.term_starts().rbegin()->index();
  const bool has_same_generation =
      get_generation(other.last_index()) == get_generation(replica.hard_state().term());
  return has_served &&
         (replica_id == 0 || has_same_generation || continues_history(other, replica));
}

bool supersedes_layout(const ReplicaReport& other, const ReplicaReport& replica) {
  const bool shares_term = std::ranges::any_of(replica.term_starts(), [&](const auto& start) {
    return !other.term_starts().empty() && other.term_starts(0).index() <= start.index() &&
           (start.index() <= replica.confirmed_index() || replica.confirmed_index() == 0) &&
           holds_entry(other, start.index(), start.term());
  });
  return shares_term && other.conflict().empty() && !other.is_rolled_back() &&
         !other.is_inactive() &&
         other.configuration().target_version() > replica.configuration().target_version() &&
         !holds_entry_of(replica, other, other.commit_index()) &&
         holds_entry_of(other, replica, replica.confirmed_index());
}

bool proves_unserved_fork(const ReplicaReport& other, const ReplicaReport& replica) {
  return supersedes_layout(other, replica) &&
         !holds_entry_of(other, replica,
                         replica.last_term() >= other.last_term() ? replica.last_index()
                                                                  : replica.commit_index());
}

std::optional<DivergentEntry> find_divergent_entry(const ReplicaReport& other,
                                                   const ReplicaReport& replica) {
  if (other.configuration().target_version() != replica.configuration().target_version() ||
      other.hard_state().has_predecessor() || replica.hard_state().has_predecessor() ||
      other.is_inactive() || replica.is_inactive()) {
    return std::nullopt;
  }
  std::set<uint64_t> start_indexes;
  for (const ReplicaReport* report : {&other, &replica}) {
    for (const proto::LogPrefix::TermStart& start : report->term_starts()) {
      if (start.index() <= std::min(other.last_index(), replica.last_index())) {
        start_indexes.insert(start.index());
      }
    }
  }
  for (bool shares_entry = false; const uint64_t index : start_indexes) {
    const uint64_t other_term = find_term(other, index);
    const uint64_t own_term = find_term(replica, index);
    if (other_term != 0 && own_term != 0 && other_term != own_term) {
      return shares_entry ? std::optional(DivergentEntry{index, other_term}) : std::nullopt;
    }
    shares_entry |= other_term != 0 && other_term == own_term;
  }
  return std::nullopt;
}

bool has_elected_divergent_term(const ReplicaReport& replica, const ReplicaReport& leader) {
  const std::optional<DivergentEntry> entry = find_divergent_entry(replica, leader);
  return entry && std::ranges::any_of(leader.term_starts(), [&](const auto& start) {
           return start.index() == entry->index && start.term() > entry->term &&
                  std::ranges::count(start.election().voter_ids(),
                                     replica.hard_state().replica_id()) != 0;
         });
}

bool proves_fork_on_old_disks(const ReplicaReport& holder, const ReplicaReport& fork) {
  const std::optional<DivergentEntry> entry = find_divergent_entry(holder, fork);
  return entry && fork.has_max_confirmed_index() && fork.max_confirmed_index() < entry->index &&
         entry->index <= holder.max_confirmed_index() &&
         (has_elected_divergent_term(holder, fork) || has_unlisted_recovery_election(fork, *entry));
}

bool supersedes_unconfirmed_fork(const ReplicaReport& other, const ReplicaReport& replica,
                                 const ConfirmedIndexes& indexes) {
  const std::optional<DivergentEntry> entry = find_divergent_entry(other, replica);
  if (!entry || !other.conflict().empty() || other.is_rolled_back() ||
      indexes.last_index >= replica.last_index()) {
    return false;
  }
  const bool resists_overwrite = replica.commit_index() >= entry->index ||
                                 std::pair(replica.last_term(), replica.last_index()) >
                                     std::pair(other.last_term(), other.last_index());
  // Old disks may hold a proposal that a later leader has dropped. That leader then was confirmed.
  const bool has_dropped_proposals =
      indexes.committed_index < entry->index && other.confirmed_index() >= entry->index &&
      find_term(other, other.confirmed_index()) > find_term(replica, indexes.last_index);
  return resists_overwrite && (indexes.last_index < entry->index || has_dropped_proposals);
}

bool overwrites_without_confirmation(const ReplicaReport& leader, const ReplicaReport& replica,
                                     const ConfirmedIndexes& indexes) {
  const std::optional<DivergentEntry> entry = find_divergent_entry(leader, replica);
  return entry && replica.commit_index() < entry->index && entry->index <= indexes.last_index &&
         leader.confirmed_index() != 0 && leader.confirmed_index() < entry->index;
}

}  // namespace caldera::raft
