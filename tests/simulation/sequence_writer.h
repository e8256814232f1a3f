#pragma once

#include <map>

#include "management/recovery/replica_survey.h"
#include "nbd/client.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// A guest that outlives forced quorums. It writes the values 1, 2, ... to the blocks of one volume
// in turn, so each state of the shard shows a prefix of that sequence. It attaches the volume again
// after each forced quorum. An error from any method is a violation.
class SequenceWriter {
 public:
  SequenceWriter(Cluster& cluster, WorkloadOptions options) : context_(cluster, options) {}

  Task<Status> create_volume();

  // Reads and writes until stop().
  void start();
  Task<Status> stop();

  Task<Status> delete_volume();

 private:
  struct LogEntryId {
    uint64_t index;
    uint64_t term;
  };

  Task<> write_until_stopped();
  Task<Status> attach_volume();
  Task<Status> use_connection();
  Task<Status> verify_content(nbd::Client& client);
  Task<> record_commit();
  Task<> record_edit(std::string leader_host);
  Task<std::optional<LogEntryId>> load_committed_entry(std::string leader_host);
  bool was_entry_held(size_t recovery_index, LogEntryId entry) const;
  WriteId get_min_expected_value() const;
  bool has_lost_edit() const;

  WorkloadContext context_;
  ShardId shard_;
  nbd::Uri uri_;
  size_t attached_recovery_count_ = 0;  // The forced quorums that preceded the attachment.
  size_t verified_recovery_count_ = 0;  // Those that preceded the last successful read.
  WriteId acknowledged_value_ = kZeros;
  std::map<WriteId, LogEntryId> commits_;  // A committed entry at or after that of each write.
  // The same for the last destage or compaction before each forced quorum, by its index.
  std::map<size_t, LogEntryId> last_edits_;
  bool is_stopping_ = false;
  TaskScope tasks_;
};

}  // namespace caldera::simulation
