#include "metadata/cluster/trash.h"

#include "base/log.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/trash_name.h"

namespace caldera {
namespace {

constexpr Duration kExpiryInterval = 2s;
constexpr Duration kDeletionTimeout = 10s;
constexpr int kMaxBatchSize = 512;

// A locked name is being restored or deleted.
proto::ChangeVolumesRequest make_expiry_request(const VolumeDirectory& directory, int64_t now) {
  proto::ChangeVolumesRequest request;
  request.mutable_remove();
  for (const auto& [name, location] : directory.get_trashed_volumes()) {
    const std::optional<TrashName> parsed = parse_trash_name(name);
    if (parsed && parsed->expiry_time < now && !directory.is_locked(name) &&
        request.names_size() < kMaxBatchSize) {
      request.add_names(name);
    }
  }
  return request;
}

}  // namespace

void assign_trash_name(proto::ChangeVolumesRequest& request, ClusterTime time, uint32_t random_id) {
  const int64_t now = time.get_latest_seconds();
  proto::ChangeVolumesRequest::Rename& rename = *request.mutable_rename();
  rename.set_new_name(format_trash_name({.volume = request.names().empty() ? "" : request.names(0),
                                         .id = fmt::format("{:08x}", random_id),
                                         .deletion_time = now,
                                         .expiry_time = now + rename.trash_seconds()}));
}

Task<> delete_expired_volumes(ClusterContext context) {
  while (true) {
    co_await sleep_for(kExpiryInterval);
    if (context.get_state().directory.get_trashed_volumes().empty()) {
      continue;
    }
    const Result<ClusterTime> time = co_await read_cluster_time(context);
    // Recovered metadata may show a volume in the trash that had been restored from it.
    if (!time || context.get_state().history.is_reclamation_suspended()) {
      continue;
    }
    proto::ChangeVolumesRequest request =
        make_expiry_request(context.get_state().directory, time->get_earliest_seconds());
    if (request.names().empty()) {
      continue;
    }
    request.set_request_id(fmt::format("expiry {}", context.cluster.get_runtime().random()));
    if (co_await context.cluster.get_cluster_group().call(
            methods::kChangeVolumes, request, {.deadline = get_time() + kDeletionTimeout})) {
      log_info("expired volumes deleted", {{"names", fmt::join(request.names(), ",")}});
    }
  }
}

}  // namespace caldera
