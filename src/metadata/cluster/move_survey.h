// Compares what the shards know about moves. A shard that a recovery has returned to an earlier
// state may have an older copy of a moved volume, lack an import, or lack a redirect.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "metadata/recovery/move_recovery.pb.h"
#include "protocol/cluster_client.h"

namespace caldera {

// A volume in `shard`, or an export of `shard` that its destination lacks.
struct VolumeCopy {
  ShardId shard;
  VolumeId key;  // See proto::RenumberVolumesRequest.
  uint64_t move_operation = 0;
  std::string name;
  bool is_export = false;
  bool is_fenced = false;  // For an export: an earlier recovery makes the destination ignore it.
  bool keeps_identifier = false;
  bool keeps_name = true;  // False if it needs a new identifier, and another volume has its name.
};

struct MoveSurvey {
  FormatVersion format_version = 0;  // The highest of any shard.
  // Of the copies with one identifier, that of the newest move keeps it. These are the others, and
  // the fenced exports.
  std::vector<VolumeCopy> renumbered_copies;
  std::map<ShardId, std::vector<proto::RestoreRedirectsRequest::Item>> lost_redirects;

  // Returns the version that the cluster group needs to reconcile the shards.
  FormatVersion get_required_format() const;
};

// The result is consistent while no volume moves. Fails with kUnsupported if a shard's leader runs
// release 0.4.0.
Task<Result<MoveSurvey>> survey_moves(ClusterClient& cluster, uint32_t shard_count);

// Returns the name of `volume`, whose `name` belongs to a newer one. It keeps a volume in the
// trash.
std::string make_recovered_name(const std::string& name, VolumeId volume);

}  // namespace caldera
