// The volume groups that a snapshot set cannot take within one shard.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/hash_map.h"
#include "base/result.h"
#include "protocol/volume_group.pb.h"
#include "runtime/task.h"

namespace caldera {

// Each delays commits in its shards for a few round trips.
inline constexpr size_t kMaxConcurrentGroupCount = 64;

class SpanningGroups {
 public:
  // Keeps the volumes of `all_groups` for which `is_selected` holds, and the groups in which those
  // are in several shards.
  SpanningGroups(const proto::VolumeGroupList& all_groups,
                 const std::function<bool(const std::string&)>& is_selected);

  const std::vector<proto::VolumeGroup>& get_groups() const { return groups_; }

  // Runs `make_task` for each group, a few at a time, and returns the first error.
  Task<Status> run_for_each(std::function<Task<Status>(const proto::VolumeGroup&)> make_task) const;

 private:
  std::vector<proto::VolumeGroup> groups_;
};

// Returns the name of the group of each volume, by its identifier.
HashMap<uint64_t, std::string> index_group_names(const proto::VolumeGroupList& groups);

// Depends on the names and identifiers of the volumes alone, and is equal in all processes.
uint64_t hash_members(proto::VolumeGroup group);

// Returns the request, without an identifier, that takes `snapshot` of the volumes of `group`.
proto::ChangeVolumesRequest make_group_snapshot_request(const proto::VolumeGroup& group,
                                                        const std::string& snapshot);

}  // namespace caldera
