#include "management/requests.h"

#include "protocol/idempotency_methods.h"

namespace caldera::management {
namespace {

bool has_unrecorded_command(const Context& context) {
  return context.unrecorded_command != nullptr && *context.unrecorded_command != nullptr;
}

}  // namespace

std::string generate_request_id(Context context) {
  std::array<std::byte, 16> bytes{};
  context.cluster.get_runtime().random.generate_secret(bytes);
  return std::string(to_string_view(bytes));
}

Task<Result<std::string>> reserve_request_id(Context context) {
  proto::ReserveRequestIndexRequest request;
  if (has_unrecorded_command(context)) {
    *request.mutable_command() = **context.unrecorded_command;
  }
  const auto response =
      co_await call_cluster_group(context, methods::kReserveRequestIndex, request);
  if (request.has_command() && (response || has_error(response, ErrorCode::kUnsupported))) {
    context.unrecorded_command->reset();
  }
  if (has_error(response, ErrorCode::kUnsupported)) {
    co_return generate_request_id(context);
  }
  CO_RETURN_IF_ERROR(response);
  co_return make_request_prefix(response->index(), context.cluster.get_runtime().random());
}

Task<Status> record_command(Context context) {
  if (has_unrecorded_command(context)) {
    CO_RETURN_IF_ERROR(co_await reserve_request_id(context));
  }
  co_return Status();
}

Task<Status> ensure_attempt(Context& context, Attempt& attempt) {
  if (context.attempt == nullptr) {
    CO_ASSIGN_OR_RETURN(attempt.request_id_prefix, co_await reserve_request_id(context));
    context.attempt = &attempt;
  }
  co_return Status();
}

Task<Status> require_active_format(Context context, FormatVersion required_version,
                                   std::string_view feature) {
  if (context.cluster.get_format_version() < required_version) {
    CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  }
  co_return require_format_version(context.cluster.get_format_version(), required_version, feature);
}

Task<Result<std::string>> assign_request_id(Context context, Attempt::Sequence sequence) {
  if (context.attempt == nullptr) {
    co_return co_await reserve_request_id(context);
  }
  const std::string id =
      fmt::format("{}/{}/{}", context.attempt->request_id_prefix, sequence.method_id,
                  context.attempt->request_counts[sequence]++);
  co_return sequence.content_hash == 0 ? id : fmt::format("{}/{:x}", id, sequence.content_hash);
}

}  // namespace caldera::management
