// Gives all selected volumes a snapshot of one name, for a command or for a schedule's run.
#pragma once

#include <set>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/snapshot_set.pb.h"
#include "protocol/spanning_groups.h"
#include "protocol/unwitnessed_changes.h"
#include "runtime/semaphore.h"

namespace caldera {

struct SnapshotSetProgress {
  uint64_t created_count = 0;
  uint64_t existing_count = 0;  // These volumes had a snapshot of that name before.
  uint64_t failed_count = 0;    // The volumes of the groups that have failed.
  std::vector<Error> errors;    // One for each of those groups.
  Instant update_time;
  UnwitnessedChanges unwitnessed_changes;  // A schedule's run waits for them at its end.
};

// Each shard takes its volumes in one command, except for those of the separate groups. Each of
// those is one operation of the cluster group. An instance can finish the work of another one with
// the same `request_id`, although groups and volumes have changed since.
class SnapshotSet {
 public:
  // The groups of `all_groups` whose selected volumes span shards are separate.
  SnapshotSet(ClusterClient& cluster, RetryOptions retry, proto::CreateSnapshotSetRequest request,
              const proto::VolumeGroupList& all_groups, SnapshotSetProgress& progress);

  void add_separate_group(proto::VolumeGroup group) { groups_.push_back(std::move(group)); }
  bool has_separate_groups() const { return !groups_.empty(); }

  // Run the first for every shard, concurrently with the second.
  Task<Status> snapshot_shard(ShardId shard);
  Task<Status> snapshot_groups() { return snapshot_each_group(groups_); }

 private:
  // Returns the groups, and the single volumes, that only an earlier instance has excluded.
  std::vector<proto::VolumeGroup> list_omitted_groups(
      ShardId shard, const proto::CreateSnapshotSetRequest& request,
      const proto::CreateSnapshotSetResponse& response) const;
  Task<Status> snapshot_each_group(std::vector<proto::VolumeGroup> groups);
  // Records a failure in the progress.
  Task<Status> snapshot_group(proto::VolumeGroup group);
  Task<Status> snapshot_members(proto::VolumeGroup& group);
  Task<Status> request_snapshots(const proto::VolumeGroup& group, int retry_count);
  // Loads the current names, and drops the volumes that are deleted or in the trash.
  Task<Status> refresh_members(proto::VolumeGroup& group);
  Task<Status> count_existing_snapshots(const proto::VolumeGroup& group);

  ClusterClient& cluster_;
  RetryOptions retry_;
  proto::CreateSnapshotSetRequest request_;
  std::vector<proto::VolumeGroup> groups_;  // The separate ones.
  HashMap<uint64_t, std::string> group_names_;
  SnapshotSetProgress& progress_;
  std::set<ShardId> called_shards_;
  WaitQueue shard_called_;
  Semaphore group_slots_{kMaxConcurrentGroupCount};
};

}  // namespace caldera
