// Finds out which cluster the metadata nodes belong to, and where its groups are, without a leader.
#pragma once

#include "management/recovery/metadata_backup.h"
#include "management/recovery/replica_survey.h"

namespace caldera::management {

struct ClusterSurvey {
  std::string cluster_uuid;
  // Whether a metadata node holds this cluster, or has seen it on a storage disk.
  bool is_uuid_confirmed = false;
  bool has_view = false;  // Whether a cluster group has a leader, with which nodes can register.
  bool has_unidentified_replica = false;  // Of the cluster group, with entries but no applied UUID.
  std::map<uint32_t, proto::GroupLayout> layouts;  // By group.
  HashMap<NodeId, StorageNode> storage_nodes;
  size_t refused_node_count = 0;  // The storage nodes that a cluster on blank disks refuses.
  uint32_t last_generation = 0;  // The highest one that any node has reserved, started or recorded.
  // It omits damaged disks, and the replicas of a cluster that has formed on blank disks.
  ReplicaSurvey replicas;
};

// Describes the cluster of `backup`, or if that is null, of the newest replica of the cluster
// group. Fails with kConflict if the nodes belong to another cluster than `backup`.
Task<Result<ClusterSurvey>> survey_cluster(Context context, const MetadataBackup* backup);

// Whether `index`, a log index or a layout version of `group`, is from before a recovery that
// `backup` includes. False if `backup` is null.
bool precedes_backup_generation(const MetadataBackup* backup, uint32_t group, uint64_t index);

std::unexpected<Error> make_foreign_backup_error(const std::string& backup_uuid);

}  // namespace caldera::management
