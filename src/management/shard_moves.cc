#include "management/shard_moves.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "management/targets.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/volume_move.h"

namespace caldera::management {
namespace {

constexpr Duration kRemovalPollInterval = 250ms;

Task<> renew_hold(Context context, proto::GetLastMoveRequest request) {
  while (true) {
    co_await sleep_for(kMoveHoldLifetime / 4);
    std::ignore = co_await call_cluster_group(context, methods::kGetLastMove, request);
  }
}

// kHoldSinceFirstAttempt also detects the moves between the attempts of an operation.
enum class MovePolicy : uint8_t { kDetect, kHoldAndDetect, kHoldSinceFirstAttempt, kHold };

// Returns false, and drops the error of `operation`, if it detects that a move has overlapped it.
Task<Result<bool>> run_between_moves(Context context, Task<Status> operation, MovePolicy policy) {
  const bool holds_moves = policy != MovePolicy::kDetect;
  if (context.cluster.get_format_version() < kFormatVersion4) {
    CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  }
  if (context.cluster.get_format_version() < kFormatVersion4) {
    CO_RETURN_IF_ERROR(co_await operation);
    co_return true;
  }
  proto::GetLastMoveRequest request;
  request.set_hold(holds_moves ? context.cluster.get_runtime().random() | 1 : 0);
  CO_ASSIGN_OR_RETURN(const auto first,
                      co_await call_cluster_group(context, methods::kGetLastMove, request));
  TaskScope renewals;
  if (holds_moves) {
    renewals.spawn(renew_hold(context, request));
  }
  // A shard repeats its recorded response, which omits the volumes that it has got since.
  const bool is_expired = policy == MovePolicy::kHoldSinceFirstAttempt && context.is_repeated() &&
                          is_after_request(first.operation(), context.get_attempt_index());
  Status status;
  if (is_expired) {
    status = make_error(kRequestExpired,
                        "the outcome is unknown: volumes have moved between shards since the first "
                        "request with this idempotency key");
  } else {
    status = co_await operation;
  }
  renewals.cancel_all();
  request.set_releases_hold(true);
  const auto last = co_await call_cluster_group(context, methods::kGetLastMove, request);
  if (policy != MovePolicy::kHold && last && last->operation() != first.operation()) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(status);
  if (policy != MovePolicy::kHold) {
    CO_RETURN_IF_ERROR(last);
  }
  co_return true;
}

Task<Status> check_shard_empty(Context context, ShardId shard) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                      co_await call_cluster_group(context, methods::kGetMembership, {}));
  if (std::ranges::count(membership.removed_shards(), shard.value) == 0) {
    co_return make_error(ErrorCode::kConflict, "shard {} has been added again", shard);
  }
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const auto statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics, request));
  if (statistics.map_count() != 0) {
    co_await sleep_for(kRemovalPollInterval);
    co_return make_error(ErrorCode::kBusy,
                         "shard {} still has {} volumes and {} maps: 'caldera status' and the log "
                         "of the cluster group's leader show any obstacle",
                         shard, statistics.volume_count(), statistics.map_count());
  }
  co_return Status();
}

}  // namespace

Result<ShardId> parse_shard_name(std::string_view text) {
  constexpr std::string_view kPrefix = "shard-";
  const std::string_view digits = text.starts_with(kPrefix) ? text.substr(kPrefix.size()) : text;
  ShardId shard;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), shard.value);
  if (error != std::errc() || end != digits.end() || shard == ShardId() ||
      shard.value > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the shard is {:?}, expected N or shard-N with N from 1 to {}", text,
                      kMaxShardCount);
  }
  return shard;
}

Task<Status> move_volumes_to_shard(Context context, std::vector<std::string> names, ShardId shard,
                                   bool is_pinned) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  CO_RETURN_IF_ERROR(
      co_await require_active_format(context, kFormatVersion4, "a move between shards"));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_RETURN_IF_ERROR(co_await resolve_volumes(context, names));
  for (const auto batch : split_into_batches<std::string>(names, kMaxMovedVolumeCount)) {
    proto::ChangeVolumesRequest request;
    request.mutable_move();
    request.set_shard(shard.value);
    request.set_is_pinned(is_pinned);
    request.mutable_names()->Add(batch.begin(), batch.end());
    CO_RETURN_IF_ERROR(
        co_await call_cluster_group(context, methods::kChangeVolumes, std::move(request)));
  }
  co_return Status();
}

Task<Status> remove_shard(Context context, ShardId shard) {
  CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, "removing a shard"));
  proto::RemoveShardRequest request;
  request.set_shard(shard.value);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kRemoveShard, request));
  co_return Status();
}

Task<Status> wait_until_shard_empty(Context context, ShardId shard) {
  co_return co_await retry_while_busy(context.deadline,
                                      [&] { return check_shard_empty(context, shard); });
}

// The first attempt holds nothing, so that frequent listings do not starve the moves.
Task<Status> read_between_moves(Context context, std::function<Task<Status>()> read_shards) {
  for (MovePolicy policy = MovePolicy::kDetect;; policy = MovePolicy::kHoldAndDetect) {
    CO_ASSIGN_OR_RETURN(const bool is_consistent,
                        co_await run_between_moves(context, read_shards(), policy));
    if (is_consistent) {
      co_return Status();
    }
  }
}

Task<Status> run_with_moves_held(Context context, Task<Status> operation, std::string advice) {
  const MovePolicy policy = advice.empty() ? MovePolicy::kHold : MovePolicy::kHoldSinceFirstAttempt;
  const Result<bool> is_consistent =
      co_await run_between_moves(context, std::move(operation), policy);
  if (has_error(is_consistent, kRequestExpired) && !advice.empty()) {
    co_return make_error(kRequestExpired, "{}; with a new key, {}", is_consistent.error(), advice);
  }
  CO_RETURN_IF_ERROR(is_consistent);
  if (!*is_consistent) {
    co_return make_error(ErrorCode::kConflict,
                         "volumes have moved between shards during the operation: {}", advice);
  }
  co_return Status();
}

}  // namespace caldera::management
