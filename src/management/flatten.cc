#include "management/flatten.h"

#include "management/targets.h"

namespace caldera::management {
namespace {

Task<Status> check_flattened(Context context, const Targets& targets) {
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  for (const proto::VolumeInfo& volume : volumes) {
    if (volume.is_flattening()) {
      co_return make_error(
          ErrorCode::kBusy,
          "volume '{}' is still being flattened: 'caldera status' shows any obstacle",
          volume.name());
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> start_flattening(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await apply_to_targets(context, targets, methods::kFlattenVolumes);
}

Task<Status> wait_until_flattened(Context context, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  co_return co_await retry_while_busy(context.deadline,
                                      [&] { return check_flattened(context, targets); });
}

}  // namespace caldera::management
