// The methods of VolumeDirectory for volume groups.
#include <algorithm>

#include "metadata/cluster/volume_directory.h"
#include "protocol/request_id.h"
#include "protocol/trash_name.h"

namespace caldera {

Status VolumeDirectory::set_group(const proto::SetVolumeGroupRequest& request,
                                  uint64_t request_index) {
  const auto position = group_members_.find(request.name());
  const auto members =
      position == group_members_.end() ? std::set<std::string>() : position->second;
  if (request.volumes().empty() && std::ranges::any_of(members, [&](const std::string& name) {
        return is_after_request(groups_.at(name).request_index, request_index);
      })) {
    return make_error(ErrorCode::kConflict, "a later request has set volume group '{}'",
                      request.name());
  }
  const size_t remaining_count = groups_.size() - members.size();
  if (request.name().empty() || request.name().size() > kMaxNameLength ||
      std::cmp_greater(request.volumes_size(), kMaxGroupSize) ||
      remaining_count + request.volumes_size() > kMaxGroupedVolumeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a group needs a name and at most {} volumes, with {} in all groups: "
                      "name_length={} volume_count={} other_volume_count={}",
                      kMaxGroupSize, kMaxGroupedVolumeCount, request.name().size(),
                      request.volumes_size(), remaining_count);
  }
  for (const std::string& name : request.volumes()) {
    if (find_volume(name, request_index).volume == VolumeId()) {
      return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", name);
    }
    if (const std::string group = get_group(name).name; !group.empty() && group != request.name()) {
      return make_error(ErrorCode::kConflict, "volume '{}' is already in group '{}'", name, group);
    }
  }
  for (const std::string& name : members) {
    leave_group(name);
  }
  for (LostVolume& volume : std::views::values(lost_members_)) {
    if (volume.group.name == request.name()) {
      volume.group = {};
    }
  }
  std::erase_if(lost_members_, [](const auto& entry) {
    return entry.second.group.name.empty() && !entry.second.is_pinned;
  });
  for (const std::string& name : request.volumes()) {
    join_group(name, {request.name(), request_index});
  }
  return {};
}

void VolumeDirectory::join_group(const std::string& volume_name, const GroupMembership& group) {
  if (groups_.emplace(volume_name, group).second) {
    group_members_[group.name].insert(volume_name);
  }
}

void VolumeDirectory::leave_group(const std::string& volume_name) {
  if (const auto entry = groups_.extract(volume_name)) {
    const auto position = group_members_.find(entry.mapped().name);
    position->second.erase(volume_name);
    if (position->second.empty()) {
      group_members_.erase(position);
    }
  }
}

GroupMembership VolumeDirectory::get_group(const std::string& volume_name) const {
  const auto position = groups_.find(volume_name);
  return position == groups_.end() ? GroupMembership() : position->second;
}

proto::VolumeGroupList VolumeDirectory::list_groups(
    const proto::FindVolumesRequest& selection) const {
  std::map<std::string, GroupMembership> selected;
  for (const std::string& name : selection.names()) {
    if (const auto position = groups_.find(name); position != groups_.end()) {
      selected.insert(*position);
    }
  }
  std::map<std::string, proto::VolumeGroup> groups_by_name;
  for (const auto& [volume_name, membership] : selection.names().empty() ? groups_ : selected) {
    if (is_trash_name(volume_name)) {
      continue;
    }
    proto::VolumeGroup& group = groups_by_name[membership.name];
    group.set_name(membership.name);
    group.add_volumes(volume_name);
    *group.add_locations() = to_proto(volumes_.at(volume_name));
  }
  proto::VolumeGroupList list;
  for (auto& [name, group] : groups_by_name) {
    *list.add_groups() = std::move(group);
  }
  return list;
}

}  // namespace caldera
