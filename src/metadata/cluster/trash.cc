#include "metadata/cluster/trash.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/log.h"
#include "metadata/cluster/group_availability.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/trash_name.h"

namespace caldera {
namespace {

constexpr Duration kExpiryInterval = 2s;
constexpr Duration kDeletionTimeout = 10s;
constexpr int kMaxBatchSize = 512;

// A change of the leader loses up to this much of the entries' ages.
constexpr Duration kAgeInterval = 10s;

// Counts the time that entries spend in the trash, so that wrong wall clocks expire none.
class TrashTimer {
 public:
  explicit TrashTimer(const ClusterContext& context) : context_(context) {}

  Task<> log_ages() {
    const ClusterState& state = context_.get_state();
    const auto names = std::views::keys(state.directory.get_trashed_volumes());
    if (state.format_version < kFormatVersion5 ||
        (std::ranges::equal(names, std::views::keys(state.trash_ages)) &&
         (state.trash_ages.empty() || unlogged_time_ < kAgeInterval))) {
      co_return;
    }
    proto::ClusterCommand command;
    command.set_age_trash(state.trash_ages.empty() ? 0 : unlogged_time_ / 1s);
    // A failed proposal may still apply, so its seconds are never proposed again.
    unlogged_time_ %= 1s;
    std::ignore = co_await propose_cluster_command(context_.group, std::move(command));
  }

  // A much longer round than usual was a pause of this process.
  void finish_round(bool has_served) {
    const Instant now = get_time();
    const Duration duration = now - std::exchange(round_start_time_, now);
    unlogged_time_ += has_served ? std::min(duration, 2 * kExpiryInterval) : Duration();
  }

  bool has_aged(const std::string& name, int64_t seconds) const {
    const ClusterState& state = context_.get_state();
    const auto age = state.trash_ages.find(name);
    return state.format_version < kFormatVersion5 ||
           (age != state.trash_ages.end() &&
            std::cmp_greater_equal(age->second + unlogged_time_ / 1s, seconds));
  }

 private:
  const ClusterContext& context_;
  Instant round_start_time_ = get_time();
  Duration unlogged_time_{};
};

// A restore needs the shard of its entry, and all entries age together.
Task<Status> check_restore_possible(const ClusterContext& context) {
  std::vector<Task<Status>> probes;
  for (const proto::GroupLayout& shard : context.get_state().shards) {
    probes.push_back(check_shard_serving(context.cluster, ShardId(shard.id())));
  }
  return run_all(std::move(probes));
}

// A locked name is being restored or deleted.
proto::ChangeVolumesRequest make_expiry_request(const VolumeDirectory& directory, int64_t now,
                                                const TrashTimer& timer) {
  proto::ChangeVolumesRequest request;
  request.mutable_remove();
  for (const auto& [name, location] : directory.get_trashed_volumes()) {
    const std::optional<TrashName> parsed = parse_trash_name(name);
    if (parsed && parsed->expiry_time < now &&
        timer.has_aged(name, parsed->expiry_time - parsed->deletion_time) &&
        !directory.is_locked(name) && request.names_size() < kMaxBatchSize) {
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

Result<proto::FindTrashNamesResponse> find_trash_names(
    const VolumeDirectory& directory, const proto::FindTrashNamesRequest& request) {
  // A volume that is moving to the trash has its new name only in the operation.
  std::set<std::string> pending_names;
  for (const proto::VolumeOperation& operation : std::views::values(directory.get_operations())) {
    pending_names.insert(operation.request().rename().new_name());
  }
  std::set<std::string> names;
  for (const std::string& entry : request.entries()) {
    const std::string prefix = fmt::format("{}{}:", kTrashPrefix, entry);
    const auto is_match = [&](const std::string& name) { return name.starts_with(prefix); };
    const auto pending_name = pending_names.lower_bound(prefix);
    bool is_busy = pending_name != pending_names.end() && is_match(*pending_name);
    const auto& volumes = directory.get_volumes();
    for (const std::string& name :
         std::ranges::subrange(volumes.lower_bound(prefix), volumes.end()) | std::views::keys |
             std::views::take_while(is_match)) {
      is_busy |= directory.is_locked(name);
      names.insert(name);
    }
    if (is_busy) {
      return make_error(ErrorCode::kBusy, "another operation on trash entry {:?} is unfinished",
                        entry);
    }
  }
  proto::FindTrashNamesResponse response;
  response.mutable_names()->Add(names.begin(), names.end());
  return response;
}

Task<> delete_expired_volumes(ClusterContext context) {
  TrashTimer timer(context);
  while (true) {
    co_await sleep_for(kExpiryInterval);
    const bool has_served = context.get_state().directory.get_trashed_volumes().empty() ||
                            co_await check_restore_possible(context);
    timer.finish_round(has_served);
    if (!has_served) {
      continue;
    }
    co_await timer.log_ages();
    if (context.get_state().directory.get_trashed_volumes().empty()) {
      continue;
    }
    const Result<ClusterTime> time = co_await read_cluster_time(context);
    // Recovered metadata may show a volume in the trash that had been restored from it.
    if (!time || context.get_state().history.is_reclamation_suspended()) {
      continue;
    }
    proto::ChangeVolumesRequest request =
        make_expiry_request(context.get_state().directory, time->get_earliest_seconds(), timer);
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
