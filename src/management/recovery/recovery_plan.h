// Decides from which state each metadata group continues after a disaster. It changes nothing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/recovery/metadata_backup.h"

namespace caldera::management {

enum class RecoverySource { kReplica, kBackup, kNone };

// A group that starts the new generation.
struct RecoveredGroup {
  ShardId id;  // 0 for the cluster group.
  RecoverySource source = RecoverySource::kNone;
  std::string address;                     // Of the node that holds or receives the state.
  std::optional<uint64_t> position_limit;  // See StartGenerationRequest.

  friend bool operator==(const RecoveredGroup&, const RecoveredGroup&) = default;
};

struct RecoveryPlan {
  std::vector<RecoveredGroup> groups;  // Ascending. Empty if all groups work.
  proto::BeginRecoveryRequest request;
  std::vector<std::string> running_nodes;  // Their addresses. Each reserves the generation.
  const MetadataBackup* backup = nullptr;
  std::vector<std::string> consequences;  // Sentences that tell the operator what may be lost.
};

// Continues each group that has no leader, or was rolled back, from its newest running replica. A
// group without one, or with an older one, is taken from `backup`, which may be null, and must
// outlive the result. If all groups work, a shard continues from the replicas that its last
// recovery has lacked.
Task<Result<RecoveryPlan>> plan_forced_quorum(Context context, const MetadataBackup* backup);

// Takes every group from `backup`. Shards that were added later are treated as above.
Task<Result<RecoveryPlan>> plan_metadata_restore(Context context, const MetadataBackup* backup);

}  // namespace caldera::management
