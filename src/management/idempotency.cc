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

Task<Status> close_requests(Context context, std::string prefix, ShardId shard) {
  proto::CloseRequestsRequest request;
  request.set_request_id(std::move(prefix));
  const auto response = co_await context.cluster.call_shard(shard, methods::kCloseRequests, request,
                                                            context.get_retry_options());
  if (!has_error(response, kRequestExpired)) {
    CO_RETURN_IF_ERROR(response);
  }
  co_return Status();
}

}  // namespace

Task<Result<proto::IdempotentResponse>> run_idempotently(Context context, std::string key,
                                                         std::string description,
                                                         RepeatableOperation operation) {
  CO_RETURN_IF_ERROR(validate_key(key));
  proto::RecordAttemptRequest request;
  request.set_key(key);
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
                    .is_repeated = record.is_repeated()};
    CO_ASSIGN_OR_RETURN(*request.mutable_response(),
                        co_await operation({context.cluster, context.deadline, &attempt}));
    // Another attempt may have passed the check that this one has failed. The cluster group refuses
    // its requests once the response is recorded.
    if (record.is_repeated() && !is_success(request.response()) &&
        get_request_index(record.first_attempt()) != 0) {
      CO_RETURN_IF_ERROR(co_await run_for_each_shard(
          context, std::bind_front(close_requests, context, record.first_attempt())));
    }
    request.set_is_aware_of_repetition(record.is_repeated());
    // Only the message of an invalid argument is this long, and every attempt repeats it.
    if (request.ByteSizeLong() > kMaxAttemptRecordSize) {
      co_return request.response();
    }
  }
}

}  // namespace caldera::management
