#include "management/flatten.h"

#include "management/targets.h"

namespace caldera::management {
namespace {

Status check_flattened(const std::vector<proto::VolumeInfo>& volumes) {
  for (const proto::VolumeInfo& volume : volumes) {
    if (volume.is_flattening()) {
      return make_error(ErrorCode::kBusy,
                        "volume '{}' is still being flattened: 'caldera status' shows any obstacle",
                        volume.name());
    }
  }
  return {};
}

Task<Status> poll_flattenings(Context context, const Targets& targets) {
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  co_return check_flattened(volumes);
}

Task<Status> resume_after_moves(Context context, const Targets& targets) {
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  Targets moved_targets;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (volumes[index].has_earlier_maps() && !volumes[index].is_flattening()) {
      moved_targets.push_back(targets[index]);
    }
  }
  if (moved_targets.empty()) {
    co_return check_flattened(volumes);
  }
  CO_RETURN_IF_ERROR(co_await apply_to_targets(context, moved_targets, methods::kFlattenVolumes));
  co_return make_error(ErrorCode::kBusy, "volume '{}' still inherits from its previous shard",
                       moved_targets.front().name);
}

}  // namespace

Task<Status> start_flattening(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await apply_to_targets(context, targets, methods::kFlattenVolumes);
}

Task<Status> wait_until_flattened(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await retry_while_busy(context.deadline,
                                      [&] { return poll_flattenings(context, targets); });
}

Task<Status> complete_flattening(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await retry_while_busy(context.deadline,
                                      [&] { return resume_after_moves(context, targets); });
}

}  // namespace caldera::management
