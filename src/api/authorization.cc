#include "api/authorization.h"

#include <algorithm>
#include <map>
#include <vector>

namespace caldera::api {
namespace {

// The operations of a token with a prefix, so any new one is forbidden to it. Each has the
// arguments that the request must have, and whose names must all start with the prefix.
const std::map<std::string_view, std::vector<std::string_view>> kVolumeArgumentsByOperation = {
    {"attach_snapshot", {"volume"}},
    {"attach_volume", {"volume"}},
    {"clone_snapshot", {"volume", "name"}},
    {"clone_volume", {"volume", "name"}},
    {"create_snapshot", {"volume"}},
    {"create_snapshot_of_all_volumes", {"volumes"}},
    {"create_volume", {"name"}},
    {"delete_snapshot", {"volume"}},
    {"delete_volume", {"volume"}},
    {"detach_snapshot", {"volume"}},
    {"detach_volume", {"volume"}},
    {"flatten_volume", {"volume"}},
    {"get_job", {"job"}},
    {"get_openapi_document", {}},
    {"get_snapshot", {"volume"}},
    {"get_status", {}},  // The handler uses kTokenPrefixArgument.
    {"get_volume", {"volume"}},
    {"hand_over_volume", {"volume"}},
    {"list_changed_ranges", {"volume", "base"}},
    {"list_snapshots", {"volume"}},
    {"list_volume_usage", {"volume"}},
    {"list_volumes", {}},  // Likewise.
    {"move_to_trash", {"volume"}},
    {"protect_volume", {"volume"}},
    {"rename_volume", {"volume", "name"}},
    {"resize_volume", {"volume"}},
    {"roll_back_snapshot", {"volume"}},
    {"set_volume_labels", {"volume"}},
    {"set_volume_limits", {"volume"}},
    {"unprotect_volume", {"volume"}},
};

bool has_prefix(const Json& value, const std::string& prefix) {
  if (value.is_array()) {
    return std::ranges::all_of(value, [&](const Json& item) { return has_prefix(item, prefix); });
  }
  return value.is_string() && value.get<std::string>().starts_with(prefix);
}

}  // namespace

Status authorize_route(const Grant& grant, const Route& route) {
  // An issued token must not be able to outlive itself.
  if ((grant.is_read_only && !route.is_read_only()) ||
      (grant.is_issued && route.path.starts_with("/v1/tokens")) ||
      (grant.volume_prefix && !kVolumeArgumentsByOperation.contains(route.operation_id))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is forbidden to token '{}': use the admin token", route.operation_id,
                      grant.token_name);
  }
  return {};
}

Status authorize_arguments(const Grant& grant, const Route& route, const Json& arguments) {
  if (!grant.volume_prefix) {
    return {};
  }
  std::vector<std::string_view> names = kVolumeArgumentsByOperation.at(route.operation_id);
  if (arguments.contains("shard_of")) {
    names.emplace_back("shard_of");
  }
  for (const std::string_view name : names) {
    const std::string prefix = (name == "job" ? "flatten:" : "") + *grant.volume_prefix;
    if (!has_prefix(arguments.value(name, Json()), prefix)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "token '{}' requires that {:?} is present and starts with '{}'",
                        grant.token_name, name, prefix);
    }
  }
  return {};
}

}  // namespace caldera::api
