#include "raft/report_comparison.h"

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

}  // namespace

bool holds_entry(const ReplicaReport& replica, uint64_t index, uint64_t term) {
  proto::LogPrefix prefix;
  prefix.set_index(replica.last_index());
  prefix.set_term(replica.last_term());
  *prefix.mutable_term_starts() = replica.term_starts();
  return !Log(prefix).lacks_entry(index, term);
}

bool holds_entry_of(const ReplicaReport& replica, const ReplicaReport& source, uint64_t index) {
  const auto& starts = source.term_starts();
  const auto next =
      std::ranges::upper_bound(starts, index, {}, &proto::LogPrefix::TermStart::index);
  return index == 0 || next == starts.begin() ||
         holds_entry(replica, index, std::prev(next)->term());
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

}  // namespace caldera::raft
