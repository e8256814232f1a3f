#include "simulation/shard_operator.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "management/requests.h"
#include "management/shard_moves.h"
#include "management/volumes.h"
#include "protocol/volume_move.h"

namespace caldera::simulation {
namespace {

// Returns success for the refusals that the other operators, earlier removals and small disks
// cause.
Status ignore_expected_refusal(const Status& status, bool may_run_out_of_space) {
  const auto has_text = [&](std::string_view text) {
    return status.error().message.contains(text);
  };
  return !status && (has_error(status, ErrorCode::kNotFound) ||
                     (has_error(status, ErrorCode::kNoSpace) && may_run_out_of_space) ||
                     has_text("has been removed") || has_text("is the last one") ||
                     has_text("resume-reclamation"))
             ? Status()
             : status;
}

}  // namespace

Task<Status> ShardOperator::run_random_operation() {
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view());
  if (context.cluster.get_format_version() < kFormatVersion4) {
    co_return Status();
  }
  const ShardId shard(1 + context_.random.draw_below(context.cluster.get_shards().size()));
  if (context_.random.draw_bool(0.8)) {
    co_return co_await move_random_volumes(shard);
  }
  proto::RemoveShardRequest request;
  request.set_shard(shard.value);
  request.set_is_reinstated(context_.random.draw_bool(0.7));
  const std::string_view operation = request.is_reinstated() ? "reinstate_shard" : "remove_shard";
  context_.report.record_event("operation: {} {}", operation, shard);
  context_.report.increment_counter(fmt::format("operation.{}", operation));
  const auto response = co_await call_cluster_group(context, methods::kRemoveShard, request);
  co_return ignore_expected_refusal(response ? Status() : std::unexpected(response.error()),
                                    context_.may_run_out_of_space());
}

Task<Status> ShardOperator::move_random_volumes(ShardId destination) {
  const management::Context context = context_.cluster.make_context();
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await management::list_volumes(context));
  std::vector<std::string> names;
  for (const management::VolumeInfo& volume : volumes) {
    if (std::ranges::count(volumes, volume.id, &management::VolumeInfo::id) != 1) {
      co_return make_error(ErrorCode::kCorrupt, "volume '{}' is listed twice", volume.name);
    }
    if (volume.shard != destination && context_.random.draw_bool(0.6)) {
      names.push_back(volume.name);
    }
  }
  if (names.empty()) {
    co_return Status();
  }
  context_.report.record_event("operation: move_to_shard {} {}", destination,
                               fmt::join(names, " "));
  const Status status = co_await management::move_volumes_to_shard(context, names, destination,
                                                                   /*is_pinned=*/false);
  if (status) {
    context_.report.increment_counter("operation.move_to_shard");
  }
  co_return ignore_expected_refusal(status, context_.may_run_out_of_space());
}

}  // namespace caldera::simulation
