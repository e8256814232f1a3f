// Attempts of an operation with an idempotency key, as API servers that fail or pause make them.
#pragma once

#include "management/idempotency.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {

using StatusOperation = std::function<Task<Status>(Context)>;

template <typename T>
Task<Status> discard_value(Task<Result<T>> task) {
  CO_RETURN_IF_ERROR(co_await task);
  co_return Status();
}

template <typename T, typename... Parameters>
StatusOperation bind_arguments(Task<Result<T>> (*operation)(Context, Parameters...),
                               std::type_identity_t<Parameters>... arguments) {
  return [=](Context context) { return discard_value(operation(context, arguments...)); };
}

inline Task<Result<proto::IdempotentResponse>> encode_outcome(StatusOperation operation,
                                                              Context context) {
  const Status status = co_await operation(context);
  if (has_error(status, ErrorCode::kUnavailable)) {
    co_return std::unexpected(status.error());
  }
  proto::IdempotentResponse response;
  if (!status) {
    response.set_status(std::to_underlying(status.error().code));
    response.set_body(status.error().message);
  }
  co_return response;
}

inline Task<Status> run_with_key(Context context, std::string key, StatusOperation operation) {
  CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await run_idempotently(context, key, "", std::bind_front(encode_outcome, operation)));
  if (response.status() != 0) {
    co_return make_error(decode_error_code(response.status()), "{}", response.body());
  }
  co_return Status();
}

inline Task<Status> save_attempt(Attempt& attempt, Context context) {
  attempt = *context.attempt;
  co_return make_error(ErrorCode::kUnavailable, "paused");
}

// Consecutive volumes alternate between the two shards.
class KeyedAttemptsFixture : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(0, 1); }

  // Returns the first attempt of `key`, paused after it has recorded the key.
  Attempt begin_attempt(const std::string& key) {
    Attempt attempt;
    EXPECT_THAT(run(run_with_key, key, std::bind_front(save_attempt, std::ref(attempt))),
                is_error(ErrorCode::kUnavailable, "paused"));
    return attempt;
  }

  // Does not record the response.
  Status resume_attempt(Attempt attempt, const StatusOperation& operation,
                        Duration timeout = kOperationTimeout) {
    Context context = make_context(timeout);
    context.attempt = &attempt;
    return get_client_process().run(operation(context));
  }
};

}  // namespace caldera::management
