#include "management/recovery/backup_comparison.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/shard/shard_state_machine.h"
#include "raft/generation.h"
#include "raft/report_comparison.h"

namespace caldera::management {
namespace {

using raft::proto::ReplicaReport;

// The log indexes of one group's state in a backup.
struct BackupIndexes {
  uint64_t last_index = 0;       // Of the last command.
  uint64_t confirmed_index = 0;  // No later state of the same history has a lower one.
};

template <typename Machine>
BackupIndexes load_backup_indexes(Machine machine, const std::vector<std::string_view>& pieces) {
  if (!load_group_state(machine, pieces)) {
    return {};
  }
  const proto::HistoryRecord& history = machine.get_state().history.get_record();
  const uint64_t last_index = history.position() - history.offset();
  return {last_index, std::min(last_index, machine.get_confirmed_index())};
}

}  // namespace

uint64_t estimate_served_index(const ReplicaReport& replica) {
  if (replica.is_provisional() && raft::get_generation(replica.last_index()) != 0) {
    return 0;  // Its own recovery is unfinished.
  }
  // Without a commit in the leader's term, a restarted replica has not applied its whole log.
  const bool has_applied_log = !replica.leader_address().empty() &&
                               !replica.term_starts().empty() &&
                               replica.last_term() == replica.hard_state().term() &&
                               replica.commit_index() >= replica.term_starts().rbegin()->index();
  return has_applied_log ? replica.confirmed_index() : replica.last_index();
}

bool lacks_backup_state(const ReplicaReport& replica, const MetadataBackup& backup) {
  const uint32_t id = replica.group();
  const BackupIndexes indexes =
      id == 0 ? load_backup_indexes(ClusterStateMachine(), backup.pieces[id])
              : load_backup_indexes(ShardStateMachine(ShardId(id)), backup.pieces[id]);
  if (raft::get_generation(replica.last_index()) > raft::get_generation(indexes.last_index)) {
    // A generation with a predecessor has served nothing, and the earlier one may have continued.
    return replica.hard_state().has_predecessor() &&
           replica.hard_state().predecessor().log_end().index() < indexes.last_index;
  }
  if (replica.last_index() < indexes.last_index) {
    return true;
  }
  // The terms decide, unless the backup precedes format version 5, or the log has forgotten them.
  const proto::LogEntryId& entry = backup.manifest.groups(static_cast<int>(id)).last_entry();
  const bool knows_terms = entry.term() != 0 && !replica.term_starts().empty() &&
                           replica.term_starts(0).index() <= entry.index();
  if (knows_terms) {
    return replica.confirmed_index() < indexes.confirmed_index &&
           !raft::holds_entry(replica, entry.index(), entry.term());
  }
  // A history that arose on old or blank disks still appends entries, but confirms none.
  const bool has_applied_backup_index =
      !replica.has_first_unapplied_command_index() ||
      replica.first_unapplied_command_index() > indexes.last_index;
  const bool has_halted_earlier = replica.is_rolled_back() && !replica.is_provisional() &&
                                  estimate_served_index(replica) < indexes.confirmed_index;
  const bool never_had_volume =
      replica.confirmed_index() == 0 && raft::get_generation(replica.last_index()) == 0 &&
      (replica.commit_index() == replica.last_index() || estimate_served_index(replica) == 0);
  return replica.confirmed_index() < indexes.confirmed_index &&
         (has_applied_backup_index || has_halted_earlier || never_had_volume);
}

}  // namespace caldera::management
