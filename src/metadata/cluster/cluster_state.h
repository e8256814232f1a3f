#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "metadata/cluster/idempotency_table.h"
#include "metadata/cluster/node_registry.h"
#include "metadata/cluster/schedule_table.h"
#include "metadata/cluster/token_table.h"
#include "metadata/cluster/volume_directory.h"
#include "metadata/recovery/history.h"
#include "runtime/identity.h"

namespace caldera {

Status validate_shard_count(uint32_t shard_count);

// The replicated state of the cluster group.
struct ClusterState {
  std::string cluster_uuid;                // Empty before the bootstrap.
  std::vector<proto::GroupLayout> shards;  // Element I is shard I + 1.
  proto::GroupLayout cluster_group;
  FormatVersion format_version = kFormatVersion1;
  History history;
  uint32_t generation = 0;  // Of the last recovery of any group.
  NodeRegistry nodes;
  ScheduleTable schedules;
  VolumeDirectory directory;
  IdempotencyTable idempotency_keys;
  Revocations revocations;
  TokenTable api_tokens;
  // For each name in the trash, the seconds that leaders have counted on their monotonic clocks.
  std::map<std::string, uint64_t> trash_ages;
  std::string copysets;  // See encode_copysets(). Writers adapt them to their view.
  uint32_t copyset_checksum = 0;

  void set_copysets(std::string bytes);

  bool is_bootstrapped() const { return !cluster_uuid.empty(); }

  // Deterministic. A command that fails changes nothing but the record of its outcome.
  Status apply_command(uint64_t index, const proto::ClusterCommand& command);

 private:
  Status dispatch_command(uint64_t index, const proto::ClusterCommand& command);
};

}  // namespace caldera
