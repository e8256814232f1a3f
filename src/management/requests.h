// How the operations of this module call the cluster group and the shards.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "management/context.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/request_id.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"
#include "runtime/retry.h"

namespace caldera::management {

// The most items in one request. It bounds how long a request delays the commits of a shard.
inline constexpr size_t kMaxBatchSize = 2048;
// The same for creations, deletions and attachments, whose items cost several times as much.
inline constexpr size_t kMaxVolumeBatchSize = 512;

template <typename T>
std::vector<std::span<const T>> split_into_batches(std::span<const T> items,
                                                   size_t batch_size = kMaxBatchSize) {
  std::vector<std::span<const T>> batches;
  for (size_t offset = 0; offset < items.size(); offset += batch_size) {
    batches.push_back(items.subspan(offset, std::min(batch_size, items.size() - offset)));
  }
  return batches;
}

std::string generate_request_id(Context context);

// Returns a new prefix as in protocol/request_id.h, or random bytes below format version 3.
// The same request writes the context's `unrecorded_command` to the audit log.
Task<Result<std::string>> reserve_request_id(Context context);

// Does only the latter, for a change without a request identifier.
Task<Status> record_command(Context context);

// Makes `context` use `attempt`, unless it has one. The rest of the operation then changes only the
// objects that have their names now, however long its checks take.
Task<Status> ensure_attempt(Context& context, Attempt& attempt);

// Fails as require_format_version() does, after it has confirmed the active version.
Task<Status> require_active_format(Context context, FormatVersion required_version,
                                   std::string_view feature);

// Returns the identifier of the operation's next request in `sequence`. It is new unless `context`
// has an Attempt. All attempts must send the requests of one sequence in the same order.
Task<Result<std::string>> assign_request_id(Context context, Attempt::Sequence sequence);

// Gives `request` a new request identifier, if it has that field and it is empty.
template <typename Request, typename Response>
Task<Result<Response>> call_cluster_group(Context context, rpc::Method<Request, Response> method,
                                          Request request) {
  if constexpr (requires { request.request_id(); }) {
    if (request.request_id().empty()) {
      CO_ASSIGN_OR_RETURN(const std::string id,
                          co_await assign_request_id(context, {ShardId(), method.id}));
      // Release 0.2.0 would store the unknown field of another request with its settings.
      if (std::is_same_v<Request, proto::ChangeVolumesRequest> || get_request_index(id) != 0) {
        request.set_request_id(id);
      }
    }
  }
  co_return co_await retry_while_busy(context.deadline, [&] {
    return context.cluster.get_cluster_group().call(method, request, context.get_retry_options());
  });
}

// Whether `method` is a change whose response the shard records.
template <typename Request, typename Response>
constexpr bool needs_request_id(rpc::Method<Request, Response> method) {
  constexpr bool kHasField = requires(Request request) { request.request_id(); };
  return kHasField && method.id != methods::kGetSnapshots.id;
}

// Gives `request` a new request identifier, if it needs one. Shards are called concurrently, so the
// requests that were redirected from each `first_shard` have a sequence of their own.
template <typename Request, typename Response>
Task<Result<Response>> call_shard_without_redirect(Context context, ShardId shard,
                                                   rpc::Method<Request, Response> method,
                                                   Request request, ShardId first_shard = {}) {
  if constexpr (requires { request.request_id(); }) {
    if (needs_request_id(method)) {
      const Attempt::Sequence sequence{shard, method.id,
                                       first_shard == shard ? 0 : first_shard.value};
      CO_ASSIGN_OR_RETURN(*request.mutable_request_id(),
                          co_await assign_request_id(context, sequence));
    }
  }
  co_return co_await retry_while_busy(context.deadline, [&] {
    return context.cluster.call_shard(shard, method, request, context.get_retry_options());
  });
}

// The same, but it follows the volumes of `request` to another shard, and then changes `shard`.
template <typename Request, typename Response>
Task<Result<Response>> call_current_shard(Context context, ShardId& shard,
                                          rpc::Method<Request, Response> method, Request request) {
  for (const ShardId first_shard = shard;;) {
    auto response =
        co_await call_shard_without_redirect(context, shard, method, request, first_shard);
    const std::optional<Redirect> redirect =
        response ? std::nullopt : find_redirect(response.error());
    if (!redirect || get_time() >= context.deadline) {
      co_return response;
    }
    shard = redirect->shard;
  }
}

template <typename Request, typename Response>
Task<Result<Response>> call_shard(Context context, ShardId shard,
                                  rpc::Method<Request, Response> method, Request request) {
  co_return co_await call_current_shard(context, shard, method, std::move(request));
}

// Runs `make_task(shard)` concurrently for every shard of a fresh cluster view.
template <typename Function>
Task<Status> run_for_each_shard(Context context, Function make_task) {
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  std::vector<Task<Status>> tasks;
  for (const ShardId shard : context.cluster.get_shards()) {
    tasks.push_back(make_task(shard));
  }
  co_return co_await run_all(std::move(tasks));
}

// Passes each page of a listing to `read_page`.
template <typename Request, typename Response, typename Function>
Task<Status> read_pages(Context context, ShardId shard, rpc::Method<Request, Response> method,
                        Request request, Function read_page) {
  do {
    CO_ASSIGN_OR_RETURN(Response page, co_await call_shard(context, shard, method, request));
    request.set_start_after(page.next_start_after());
    read_page(page);
  } while (request.start_after() != 0);
  co_return Status();
}

}  // namespace caldera::management
