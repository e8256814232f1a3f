// Asks each metadata node about its own replicas, which needs no quorum.
#pragma once

#include <map>
#include <string>

#include "management/context.h"
#include "raft/report_comparison.h"

namespace caldera::management {

// Orders logs as an election does.
inline std::pair<uint64_t, uint64_t> get_log_position(const raft::proto::ReplicaReport* replica) {
  return {replica->last_term(), replica->last_index()};
}

using raft::holds_entry;
using raft::holds_entry_of;

struct ReplicaSurvey {
  // By address. An error says why the node did not answer.
  std::map<std::string, Result<raft::proto::HostReport>> hosts;

  // Returns nullptr unless the node at `address` has answered.
  const raft::proto::HostReport* find_host(const std::string& address) const;

  // Returns nullptr unless the node at `address` has answered, and has opened `group`.
  const raft::proto::ReplicaReport* find_replica(const std::string& address, uint32_t group) const;

  // Whether `replica` holds the confirmed entries of all others, except earlier generations.
  bool holds_confirmed_entries(const raft::proto::ReplicaReport& replica) const;

  // Whether raft::proves_fork_on_old_disks() holds for `replica` and any other one.
  bool is_fork_on_old_disks(const raft::proto::ReplicaReport& replica) const;

  // Returns the replica with the newest log of each group that has a non-empty one. It prefers
  // those that hold the confirmed entries, and then those that are no fork on old disks, because a
  // fork can have the highest term.
  std::map<uint32_t, const raft::proto::ReplicaReport*> find_newest_replicas() const;
};

// Asks the nodes that `context.cluster` knows, and every member that an answer names. Waits for
// each of them for `context.query_timeout`, or until the deadline.
Task<ReplicaSurvey> survey_replicas(Context context);

// Also asks the nodes at `addresses`.
Task<ReplicaSurvey> survey_replicas_at(Context context, std::vector<std::string> addresses);

}  // namespace caldera::management
