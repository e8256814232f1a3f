// Resolves the names of volumes and snapshots, and sends batches of them to their shards.
#pragma once

#include <map>
#include <span>

#include "management/names.h"
#include "management/requests.h"
#include "protocol/cluster_management.pb.h"

namespace caldera::management {

// A volume, or one of its snapshots.
struct Target {
  std::string name;       // VOLUME or VOLUME@SNAPSHOT.
  mutable ShardId shard;  // call_in_batches() updates it if the volume has moved.
  proto::Target id;
  // For an operation with a key: the volume's shard when the key was recorded, or 0 if that is no
  // longer known. Every attempt sends its changes there, and follows the same recorded redirects.
  std::optional<ShardId> request_shard;
};

// Returns the shard that gets a change of `target` first. Fails with kRequestExpired.
Result<ShardId> get_change_shard(const Target& target);

// As call_shard(), for a change of `target`.
template <typename Request, typename Response>
Task<Result<Response>> change_target(Context context, Target target,
                                     rpc::Method<Request, Response> method, Request request) {
  CO_ASSIGN_OR_RETURN(const ShardId shard, get_change_shard(target));
  co_return co_await call_shard(context, shard, method, std::move(request));
}

using Targets = std::vector<Target>;

// Returns a location for each name, with volume 0 if there is no such volume.
Task<Result<std::vector<proto::VolumeLocation>>> find_volumes(Context context,
                                                              std::span<const std::string> names);

// Both validate the names, and fail with kNotFound if a volume does not exist. Whether a snapshot
// exists is not checked.
Task<Result<Targets>> resolve_volumes(Context context, std::vector<std::string> names);
Task<Result<Targets>> resolve_snapshots(Context context, std::vector<SnapshotName> names);

// Finds volumes by identifier, in all shards, and adds each to `targets` as its shard answers.
// Returns once all are found or all shards have answered.
Task<Status> locate_volume_ids(Context context, std::vector<uint64_t> ids,
                               std::map<uint64_t, Target>& targets);

// Both return one element for each target, and fail with kNotFound if it does not exist. In a
// replay the elements are empty.
Task<Result<std::vector<proto::VolumeInfo>>> get_volumes(Context context, const Targets& targets);
Task<Result<std::vector<proto::SnapshotInfo>>> get_snapshots(Context context,
                                                             const Targets& targets);

// Returns the snapshots of `volume`, or of all volumes of `shard` if it is 0: by volume, then
// oldest first.
Task<Result<std::vector<proto::SnapshotInfo>>> load_shard_snapshots(Context context, ShardId shard,
                                                                    uint64_t volume);

// Returns the error in `status`, if any, with a message that names `target`.
Status check_item_status(const Target& target, const proto::ItemStatus& status);

// Fails with kConflict unless `gateway` is empty.
Status check_detached(std::string_view name, std::string_view gateway);

// Sends each shard its targets, in copies of `prototype`. `add_item(request, index)` adds the
// target at `index`, and `read_item(response, position, index)` returns its Status. Shards are
// called concurrently, and each stops at its first error.
template <typename Request, typename Response, typename AddItem, typename ReadItem>
Task<Status> call_in_batches(Context context, const Targets& targets,
                             rpc::Method<Request, Response> method, Request prototype,
                             AddItem add_item, ReadItem read_item);

// Calls a method that takes targets and returns their statuses.
template <typename Request, typename Response>
Task<Status> apply_to_targets(Context context, const Targets& targets,
                              rpc::Method<Request, Response> method, Request prototype = {}) {
  return call_in_batches(
      context, targets, method, std::move(prototype),
      [&targets](Request& request, size_t index) { *request.add_targets() = targets[index].id; },
      [&targets](const Response& response, int position, size_t index) {
        return check_item_status(targets[index], response.statuses(position));
      });
}

namespace detail {

template <typename Request, typename Response, typename AddItem, typename ReadItem>
Task<Status> call_one_shard(Context context, const Targets& targets, ShardId shard,
                            std::span<const size_t> indexes, rpc::Method<Request, Response> method,
                            const Request& prototype, AddItem& add_item, ReadItem& read_item) {
  constexpr bool kIsAttach = std::is_same_v<Request, proto::AttachRequest>;
  for (const auto batch :
       split_into_batches(indexes, kIsAttach ? kMaxVolumeBatchSize : kMaxBatchSize)) {
    Request request = prototype;
    for (const size_t index : batch) {
      add_item(request, index);
    }
    bool is_divisible = batch.size() > 1;
    if constexpr (requires { request.is_atomic(); }) {
      is_divisible &= !request.is_atomic();
    }
    ShardId current_shard = shard;
    auto result = co_await call_current_shard(context, current_shard, method, std::move(request));
    // Only some of the volumes have moved.
    if (has_error(result, kVolumeMoved) && is_divisible) {
      for (const auto half : split_into_batches(batch, (batch.size() + 1) / 2)) {
        CO_RETURN_IF_ERROR(co_await call_one_shard(context, targets, shard, half, method, prototype,
                                                   add_item, read_item));
      }
      continue;
    }
    CO_ASSIGN_OR_RETURN(Response response, std::move(result));
    // The volume groups have changed since another attempt sent this request.
    if constexpr (requires { response.statuses_size(); }) {
      if (std::cmp_not_equal(response.statuses_size(), batch.size())) {
        co_return make_error(
            kRequestExpired,
            "the outcome is unknown: another attempt has sent shard {} {} targets instead of {}",
            shard, response.statuses_size(), batch.size());
      }
    }
    for (size_t position = 0; position < batch.size(); ++position) {
      targets[batch[position]].shard = current_shard;
      CO_RETURN_IF_ERROR(read_item(response, position, batch[position]));
    }
  }
  co_return Status();
}

}  // namespace detail

template <typename Request, typename Response, typename AddItem, typename ReadItem>
Task<Status> call_in_batches(Context context, const Targets& targets,
                             rpc::Method<Request, Response> method, Request prototype,
                             AddItem add_item, ReadItem read_item) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < targets.size(); ++index) {
    const Target& target = targets[index];
    CO_ASSIGN_OR_RETURN(const ShardId shard, needs_request_id(method)
                                                 ? get_change_shard(target)
                                                 : Result<ShardId>(target.shard));
    indexes_by_shard[shard].push_back(index);
  }
  std::vector<Task<Status>> tasks;
  tasks.reserve(indexes_by_shard.size());
  for (const auto& [shard, indexes] : indexes_by_shard) {
    tasks.push_back(detail::call_one_shard(context, targets, shard, indexes, method, prototype,
                                           add_item, read_item));
  }
  co_return co_await run_all(std::move(tasks));
}

}  // namespace caldera::management
