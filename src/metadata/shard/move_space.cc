#include "metadata/shard/move_space.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "metadata/shard/move_methods.h"
#include "protocol/cluster_space.h"

namespace caldera {
namespace {

constexpr Duration kQueryTimeout = 2s;

constexpr uint64_t kAdmissionFactor = 2;
constexpr uint64_t kUrgencyFactor = 4;

void add_shard_space(const proto::MoveSpace& shard, proto::MoveSpace& sum) {
  sum.set_live_bytes(sum.live_bytes() + shard.live_bytes());
  sum.set_reserved_bytes(sum.reserved_bytes() + shard.reserved_bytes());
  sum.set_moving_bytes(sum.moving_bytes() + shard.moving_bytes());
  sum.set_pinned_copy_bytes(sum.pinned_copy_bytes() + shard.pinned_copy_bytes());
  sum.set_growth_bytes(sum.growth_bytes() + shard.growth_bytes());
  sum.set_max_volume_bytes(std::max(sum.max_volume_bytes(), shard.max_volume_bytes()));
  sum.set_has_unmeasured_maps(sum.has_unmeasured_maps() || shard.has_unmeasured_maps());
}

}  // namespace

Task<ClusterMoveSpace> ClusterMoveSpace::load(ClusterClient& cluster,
                                              proto::GetMoveSpaceRequest request) {
  const std::vector<ShardId> shards = cluster.get_shards();
  std::vector<Task<Result<proto::MoveSpace>>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(cluster.call_shard(shard, methods::kGetMoveSpace, request,
                                       {.deadline = get_time() + kQueryTimeout}));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  ClusterMoveSpace space;
  for (size_t index = 0; index < shards.size(); ++index) {
    const bool is_removed = std::ranges::count(request.removed_shards(), shards[index].value) != 0;
    if (responses[index]) {
      add_shard_space(*responses[index], space.sum_);
      space.remaining_reserved_bytes_ += is_removed ? 0 : responses[index]->reserved_bytes();
    } else {
      space.silent_shards_.insert(shards[index]);
      space.has_silent_removed_shard_ |= is_removed;
      if (has_error(responses[index], ErrorCode::kUnsupported)) {
        space.outdated_shards_.insert(shards[index]);
      }
    }
  }
  NominalCapacityBuilder builder;
  uint64_t used_bytes = 0;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    builder.add_node(node.info);
    used_bytes += node.info.space().used_bytes();
  }
  const NominalCapacity capacity = builder.build();
  space.live_limit_ = compute_live_limit(capacity);
  if (!capacity.bytes_by_failure_count.empty()) {
    space.capacity_bytes_ = capacity.bytes_by_failure_count.front();
  }
  if (proto::MoveSpace& sum = space.sum_; !space.silent_shards_.empty()) {
    const uint64_t unknown_bytes = subtract_saturating(to_data_bytes(used_bytes), sum.live_bytes());
    sum.set_live_bytes(sum.live_bytes() + unknown_bytes);
    sum.set_reserved_bytes(sum.reserved_bytes() + unknown_bytes);
  }
  co_return space;
}

Status ClusterMoveSpace::check_move() const {
  if (sum_.moving_bytes() == 0 && silent_shards_.empty()) {
    return {};
  }
  return check_fit(kAdmissionFactor * sum_.reserved_bytes(),
                   "this move, with the earlier ones that are not yet flattened,");
}

Status ClusterMoveSpace::check_removal() const {
  const uint64_t last_move_bytes =
      sum_.max_volume_bytes() == 0 ? 0 : remaining_reserved_bytes_ + sum_.max_volume_bytes();
  return check_removal_fit(std::max(kAdmissionFactor * (sum_.growth_bytes() + last_move_bytes),
                                    sum_.pinned_copy_bytes()));
}

Status ClusterMoveSpace::check_removal_copies() const {
  return check_removal_fit(sum_.pinned_copy_bytes());
}

uint64_t ClusterMoveSpace::get_urgent_copy_budget() const {
  if (!silent_shards_.empty() || can_store(kUrgencyFactor * sum_.reserved_bytes())) {
    return 0;
  }
  return subtract_saturating(to_data_bytes(capacity_bytes_), sum_.live_bytes()) / kBlockSize;
}

std::string ClusterMoveSpace::describe_silent_shards() const {
  if (outdated_shards_.empty()) {
    return fmt::format("shards {} do not answer", fmt::join(silent_shards_, ", "));
  }
  return fmt::format(
      "the leaders of shards {} run a release before 0.5.0: upgrade all metadata nodes first",
      fmt::join(outdated_shards_, ", "));
}

bool ClusterMoveSpace::can_store(uint64_t added_bytes) const {
  const uint64_t raw_bytes = to_raw_bytes(sum_.live_bytes() + added_bytes);
  return added_bytes == 0 ||
         (raw_bytes <= live_limit_ && has_working_space(raw_bytes, capacity_bytes_));
}

Status ClusterMoveSpace::check_fit(uint64_t required_bytes, std::string_view subject) const {
  if (can_store(required_bytes)) {
    return {};
  }
  if (!silent_shards_.empty()) {
    return make_error(ErrorCode::kBusy, "the free space is unknown while {}",
                      describe_silent_shards());
  }
  if (capacity_bytes_ == 0) {
    return make_error(ErrorCode::kBusy, "the free space is unknown: see 'caldera status'");
  }
  if (sum_.has_unmeasured_maps()) {
    return make_error(ErrorCode::kBusy,
                      "the size of the copies is unknown until a worker has measured the volumes");
  }
  return make_error(ErrorCode::kNoSpace,
                    "{} needs {} MiB for copies, which do not fit beside {} MiB of live data: add "
                    "storage nodes, flatten moved volumes, or delete data",
                    subject, divide_round_up(required_bytes, kMiB), sum_.live_bytes() / kMiB);
}

Status ClusterMoveSpace::check_removal_fit(uint64_t required_bytes) const {
  if (has_silent_removed_shard_) {
    return make_error(ErrorCode::kBusy, "the size of the copies is unknown while {}",
                      describe_silent_shards());
  }
  return check_fit(required_bytes, "the removal");
}

}  // namespace caldera
