#include "management/idempotency.h"

#include "management/requests.h"
#include "protocol/idempotency_methods.h"

namespace caldera::management {
namespace {

Status validate_key(const std::string& key) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (key.empty() || key.size() > kMaxIdempotencyKeyLength ||
      !std::ranges::all_of(key, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "idempotency key is {:?}, expected 1 to {} printable ASCII characters", key,
                      kMaxIdempotencyKeyLength);
  }
  return {};
}

bool is_success(const proto::IdempotentResponse& response) { return response.status() / 100 == 2; }

bool is_expired(const proto::IdempotentResponse& response) { return response.status() == 410; }

// What the groups knew of a key's requests when they closed its prefix.
struct ClosedRequests {
  bool has_accepted_request = false;
  ShardId replay_shard;  // 0 if no group can have accepted a request.
};

Task<Status> close_shard_requests(Context context, std::string prefix, ClosedRequests& closed,
                                  ShardId shard) {
  proto::CloseRequestsRequest request;
  request.set_request_id(std::move(prefix));
  const auto response = co_await context.cluster.call_shard(shard, methods::kCloseRequests, request,
                                                            context.get_retry_options());
  if (has_error(response, kRequestExpired)) {
    if (!closed.has_accepted_request) {
      closed.replay_shard = shard;
    }
    co_return Status();
  }
  CO_RETURN_IF_ERROR(response);
  if (response->has_accepted_request()) {
    closed = {.has_accepted_request = true, .replay_shard = shard};
  }
  co_return Status();
}

Task<Result<ClosedRequests>> close_requests(Context context, std::string prefix,
                                            proto::RecordAttemptRequest request) {
  ClosedRequests closed;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(
      context, std::bind_front(close_shard_requests, context, prefix, std::ref(closed))));
  request.clear_response();
  request.set_closes_requests(true);
  CO_ASSIGN_OR_RETURN(const proto::IdempotencyRecord record,
                      co_await call_cluster_group(context, methods::kRecordAttempt, request));
  if (record.has_accepted_request() && !closed.has_accepted_request) {
    closed = {.has_accepted_request = true, .replay_shard = ShardId(1)};  // Any shard refuses.
  }
  co_return closed;
}

Task<Result<proto::IdempotentResponse>> run_attempt(Context context,
                                                    const proto::RecordAttemptRequest& request,
                                                    Attempt& attempt,
                                                    const RepeatableOperation& operation) {
  const Context attempt_context{context.cluster, context.deadline, &attempt};
  CO_ASSIGN_OR_RETURN(proto::IdempotentResponse response, co_await operation(attempt_context));
  if (!attempt.is_repeated || is_success(response) || attempt_context.get_attempt_index() == 0) {
    co_return response;
  }
  // Another attempt may have passed the check that this one has failed.
  CO_ASSIGN_OR_RETURN(const ClosedRequests closed,
                      co_await close_requests(context, attempt.request_id_prefix, request));
  if (!attempt.request_counts.empty() || closed.replay_shard == ShardId()) {
    co_return response;
  }
  attempt.replay_shard = closed.replay_shard;
  CO_ASSIGN_OR_RETURN(response, co_await operation(attempt_context));
  if (closed.has_accepted_request && attempt.request_counts.empty() && !is_success(response) &&
      !is_expired(response)) {
    co_return make_error(kRequestExpired,
                         "the outcome is unknown: another request with idempotency key {:?} may "
                         "have taken effect, and its target has changed since",
                         request.key());
  }
  co_return response;
}

}  // namespace

Task<Result<proto::IdempotentResponse>> run_idempotently(Context context, std::string key,
                                                         std::string description,
                                                         RepeatableOperation operation,
                                                         std::string scope) {
  CO_RETURN_IF_ERROR(validate_key(key));
  proto::RecordAttemptRequest request;
  request.set_key(key);
  request.set_scope(scope);
  request.set_fingerprint(compute_fingerprint(description));
  CO_ASSIGN_OR_RETURN(*request.mutable_attempt(), co_await reserve_request_id(context));
  // The operation runs a second time if another attempt began during the first.
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::IdempotencyRecord record,
                        co_await call_cluster_group(context, methods::kRecordAttempt, request));
    if (record.has_response()) {
      co_return record.response();
    }
    Attempt attempt{.request_id_prefix = record.first_attempt(),
                    .is_repeated = record.is_repeated(),
                    .has_key = true};
    CO_ASSIGN_OR_RETURN(*request.mutable_response(),
                        co_await run_attempt(context, request, attempt, operation));
    // Volumes have moved between the request index and the lookup, and nothing has been sent.
    if (is_expired(request.response()) && !attempt.is_repeated && attempt.request_counts.empty()) {
      request.clear_response();
      request.set_abandoned_attempt(request.attempt());
      CO_ASSIGN_OR_RETURN(*request.mutable_attempt(), co_await reserve_request_id(context));
      continue;
    }
    request.set_is_aware_of_repetition(record.is_repeated());
    // Only the message of an invalid argument is this long, and every attempt repeats it.
    if (request.ByteSizeLong() > kMaxAttemptRecordSize) {
      co_return request.response();
    }
  }
}

}  // namespace caldera::management
