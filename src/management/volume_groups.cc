#include "management/volume_groups.h"

#include "management/names.h"
#include "management/requests.h"
#include "protocol/volume_group_methods.h"

namespace caldera::management {
namespace {

Task<Status> store_group(Context context, VolumeGroup group) {
  proto::SetVolumeGroupRequest request;
  request.set_name(group.name);
  request.mutable_volumes()->Add(group.volumes.begin(), group.volumes.end());
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetVolumeGroup, request));
  co_return Status();
}

}  // namespace

Task<Status> set_volume_group(Context context, VolumeGroup group) {
  CO_RETURN_IF_ERROR(validate_name("volume group", group.name));
  if (group.volumes.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "volume group '{}' has no volumes",
                         group.name);
  }
  CO_RETURN_IF_ERROR(validate_volume_names(group.volumes));
  co_return co_await store_group(context, std::move(group));
}

Task<Status> delete_volume_group(Context context, std::string name) {
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const auto groups, co_await list_volume_groups(context));
  if (std::ranges::count(groups, name, &VolumeGroup::name) == 0 && !context.is_repeated()) {
    co_return make_error(ErrorCode::kNotFound, "volume group {:?} does not exist", name);
  }
  co_return co_await store_group(context, {.name = name});
}

Task<Result<std::vector<VolumeGroup>>> list_volume_groups(Context context) {
  CO_ASSIGN_OR_RETURN(const auto list,
                      co_await call_cluster_group(context, methods::kListVolumeGroups, {}));
  std::vector<VolumeGroup> groups;
  for (const proto::VolumeGroup& group : list.groups()) {
    groups.push_back({group.name(), {group.volumes().begin(), group.volumes().end()}});
  }
  co_return groups;
}

}  // namespace caldera::management
