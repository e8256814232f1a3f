#include <algorithm>
#include <vector>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"

namespace caldera::commands {
namespace {

// Before version 3, a destage could create a range with the blocks of a released version, and
// record it as compacted.
void schedule_release_scans(ShardState& state) {
  std::vector<MapId> ids;
  for (const auto& [id, map] : state.maps) {
    if (map->release_count != 0) {
      ids.push_back(id);
    }
  }
  for (const MapId id : ids) {
    ++modify_map(state, id).release_count;
  }
}

// A holder registers the open guests when it opens the volume again. A handover fences only those.
void revoke_exclusive_leases(ShardState& state) {
  std::vector<AttachmentId> ids;
  for (const auto& [id, attachment] : state.attachments) {
    if (attachment->is_held && attachment->is_exclusive()) {
      ids.push_back(id);
    }
  }
  for (const AttachmentId id : ids) {
    revoke_lease(state, id);
  }
}

}  // namespace

Result<proto::Empty> activate_format(ShardState& state,
                                     const proto::ActivateFormatRequest& request) {
  if (state.format_version < kFormatVersion3 && request.format_version() >= kFormatVersion3) {
    schedule_release_scans(state);
  }
  if (state.format_version < kFormatVersion4 && request.format_version() >= kFormatVersion4) {
    list_legacy_clients(state);
  }
  if (state.format_version < kFormatVersion5 && request.format_version() >= kFormatVersion5) {
    revoke_exclusive_leases(state);
  }
  state.format_version = std::max(state.format_version, request.format_version());
  return proto::Empty();
}

}  // namespace caldera::commands
