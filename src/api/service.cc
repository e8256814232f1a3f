#include "api/service.h"

#include "api/assets.h"
#include "api/audit_log.h"
#include "api/authorization.h"
#include "api/routes.h"
#include "base/counters.h"
#include "base/log.h"
#include "management/api_tokens.h"
#include "management/idempotency.h"
#include "management/object_ids.h"
#include "management/requests.h"

namespace caldera::api {
namespace {

// An operation loads the view when it needs a shard that it does not know.
constexpr Duration kViewRefreshInterval = 30s;

// Clients without a token must not be able to fill the log.
constexpr Duration kRefusalLogInterval = 10s;

const Counter kRequests("api_requests");
const Counter kUnauthorizedRequests("api_requests_unauthorized");

// The files of the dashboard hold no data of the cluster, so they need no token.
std::optional<HttpResponse> find_dashboard_file(std::string_view target) {
  for (const auto& [file_name, content_type, contents] : kDashboardAssets) {
    if (target == fmt::format("/{}", file_name == "index.html" ? "" : file_name)) {
      return HttpResponse{.content_type = std::string(content_type), .body = std::string(contents)};
    }
  }
  return std::nullopt;
}

HttpResponse make_unauthorized_response() {
  HttpResponse response = make_error_response(HttpStatus::kUnauthorized, "unauthorized",
                                              "the header 'Authorization: Bearer TOKEN' is missing "
                                              "or invalid, or the token is revoked or expired");
  response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

HttpResponse make_forbidden_response(const Error& error) {
  return make_error_response(HttpStatus::kForbidden, "forbidden", error.message);
}

HttpResponse make_no_route_response(const HttpRequest& request,
                                    std::span<const std::string_view> allowed_methods) {
  const std::string message = fmt::format("no operation is {} {}", request.method, request.target);
  if (allowed_methods.empty()) {
    return make_error_response({ErrorCode::kNotFound, message});
  }
  HttpResponse response =
      make_error_response(HttpStatus::kMethodNotAllowed, "method_not_allowed", message);
  response.headers["Allow"] = fmt::to_string(fmt::join(allowed_methods, ", "));
  return response;
}

HttpResponse make_success_response(const Route& route, const Json& result) {
  if (result.is_null()) {
    return {.status = HttpStatus::kNoContent};
  }
  if (route.response_schema == kMetricsSchema) {
    return {.content_type = std::string(kMetricsContentType), .body = result};
  }
  return {.content_type = std::string(kJsonContentType), .body = format_json(result)};
}

HttpResponse make_response(const Route& route, const Result<Json>& result) {
  return result ? make_success_response(route, *result) : make_error_response(result.error());
}

using Operation = std::function<Task<Result<Json>>(management::Context)>;

// Fails if the outcome is unknown or the failure may be temporary, so that a retry runs again.
Task<Result<proto::IdempotentResponse>> run_attempt(const Route& route, const Operation& operation,
                                                    management::Context context) {
  const Result<Json> result = co_await operation(context);
  const HttpResponse response = make_response(route, result);
  if (response.status >= HttpStatus::kInternalError) {
    co_return std::unexpected(result.error());
  }
  proto::IdempotentResponse message;
  message.set_status(std::to_underlying(response.status));
  message.set_content_type(response.content_type);
  message.set_body(response.body);
  co_return message;
}

Task<HttpResponse> run_with_key(management::Context context, const Route& route,
                                const Json& arguments, std::string key, std::string key_scope,
                                Operation operation) {
  // nlohmann::json sorts the members, so their order in the request does not matter.
  nlohmann::json parameters(arguments);
  parameters.erase(kTokenNameArgument);  // A retry may follow the token's replacement.
  const std::string description = std::string(route.operation_id) + format_json(Json(parameters));
  const auto message = co_await management::run_idempotently(
      context, std::move(key), description,
      std::bind_front(run_attempt, std::cref(route), std::cref(operation)), std::move(key_scope));
  if (!message) {
    co_return make_error_response(message.error());
  }
  co_return HttpResponse{.status = static_cast<HttpStatus>(message->status()),
                         .content_type = message->content_type(),
                         .body = message->body()};
}

}  // namespace

Service::Service(Runtime runtime, ServiceOptions options)
    : options_(std::move(options)),
      cluster_(runtime, {.metadata_addresses = options_.metadata_addresses,
                         .tracks_storage_nodes = false,
                         .refresh_interval = kViewRefreshInterval}),
      operation_slots_(options_.max_operation_count),
      token_lookup_slots_(options_.max_operation_count) {}

Task<Result<std::optional<Grant>>> Service::authenticate_request(const HttpRequest& request) {
  if (std::optional<Grant> grant = options_.tokens.authenticate(request.authorization)) {
    co_return grant;
  }
  const std::string secret(get_bearer_token(request.authorization));
  if (!secret.starts_with(management::kIssuedTokenPrefix)) {
    co_return std::nullopt;
  }
  // The status reports an outage, so it waits no longer for the token than for its own queries.
  const Duration timeout =
      request.target.starts_with("/v1/status")
          ? std::min(options_.operation_timeout, management::kDefaultQueryTimeout)
          : options_.operation_timeout;
  const management::Context context{cluster_, get_time() + timeout};
  const auto permit = co_await run_until_deadline(token_lookup_slots_.acquire(), context.deadline);
  const auto token = permit ? co_await management::find_api_token(context, secret)
                            : make_error(ErrorCode::kOverloaded, "other lookups are in progress");
  if (!token) {
    // The client is not authenticated, so it must not learn the state of the cluster.
    co_return make_error(ErrorCode::kUnavailable, "the cluster group has not verified the token");
  }
  co_return token->transform([](const management::ApiToken& found) {
    return Grant{found.name, found.is_read_only, /*is_issued=*/true, found.volume_prefix};
  });
}

Task<HttpResponse> Service::handle_request(const HttpRequest& request) {
  kRequests.add();
  const bool is_read_only = request.method == "GET";
  if (auto file = is_read_only ? find_dashboard_file(request.target) : std::nullopt) {
    co_return *std::move(file);
  }
  const Result<std::optional<Grant>> authentication = co_await authenticate_request(request);
  if (!authentication) {
    co_return make_error_response(authentication.error());
  }
  const std::optional<Grant>& grant = *authentication;
  if (!grant) {
    kUnauthorizedRequests.add();
    if (get_time() >= next_refusal_log_time_) {
      next_refusal_log_time_ = get_time() + kRefusalLogInterval;
      log_warning("api request refused", {{"peer", request.peer}});
    }
    co_return make_unauthorized_response();
  }
  request.mark_authenticated();
  if (is_read_only) {
    HttpResponse response = co_await dispatch_request(request, *grant);
    if (grant->volume_prefix) {
      response.headers["Caldera-Volume-Prefix"] = *grant->volume_prefix;
    }
    co_return response;
  }
  co_return co_await dispatch_audited_request(request, *grant);
}

// The first record precedes the change, so that a crash cannot leave a change unrecorded.
Task<HttpResponse> Service::dispatch_audited_request(const HttpRequest& request,
                                                     const Grant& grant) {
  const uint64_t id = cluster_.get_runtime().random();
  const auto append_record = [&](std::string_view event, const Json& details) {
    const Json record = make_audit_record(id, event, details);
    Status status = append_audit_record(options_.audit_log_path, record);
    if (!status) {
      log_error(
          "audit_record_failed",
          {{"id", record["id"].get<std::string>()}, {"record", event}, {"error", status.error()}});
    }
    return status;
  };
  if (const Status status = append_record(
          "request", {{"peer", request.peer},
                      {"token", grant.token_name},
                      {"method", request.method},
                      {"target", request.target},
                      {"idempotency_key", management::to_json_or_null(request.idempotency_key)},
                      {"body", request.body}});
      !status) {
    co_return make_error_response(HttpStatus::kInternalError, "internal", status.error().message);
  }
  HttpResponse response = co_await dispatch_request(request, grant);
  std::ignore = append_record("response", {{"status", std::to_underlying(response.status)}});
  co_return response;
}

Task<HttpResponse> Service::dispatch_request(const HttpRequest& request, const Grant& grant) {
  const Result<RequestTarget> target = parse_request_target(request.target);
  if (!target) {
    co_return make_error_response(target.error());
  }
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : get_routes()) {
    std::optional<Json> arguments = route.match_path(*target);
    if (!arguments) {
      continue;
    }
    if (route.method != request.method) {
      allowed_methods.push_back(route.method);
      continue;
    }
    if (const Status status = authorize_route(grant, route); !status) {
      co_return make_forbidden_response(status.error());
    }
    if (const Status status = route.read_parameters(*target, request.body, *arguments); !status) {
      co_return make_error_response(status.error());
    }
    if (const Status status = authorize_arguments(grant, route, *arguments); !status) {
      co_return make_forbidden_response(status.error());
    }
    if (grant.volume_prefix && route.is_read_only()) {
      (*arguments)[kTokenPrefixArgument] = *grant.volume_prefix;
    }
    if (route.path.ends_with("/maintenance")) {
      (*arguments)[kTokenNameArgument] = grant.token_name;
    }
    // The scope is not the token's name, so that a retry may follow the token's replacement.
    co_return co_await run_operation(route, *arguments, request.idempotency_key,
                                     grant.volume_prefix.value_or(""));
  }
  co_return make_no_route_response(request, allowed_methods);
}

Task<HttpResponse> Service::run_operation(const Route& route, const Json& arguments,
                                          std::optional<std::string> idempotency_key,
                                          std::string key_scope) {
  const management::Context context{.cluster = cluster_,
                                    .deadline = get_time() + options_.operation_timeout,
                                    .last_nodes = &last_nodes_};
  const Operation operation =
      std::bind_front(&Service::run_handler, this, std::cref(route), std::cref(arguments));
  // The key is recorded before the wait for a slot, because it fixes what the names identify.
  if (idempotency_key && !route.is_read_only()) {
    co_return co_await run_with_key(context, route, arguments, *std::move(idempotency_key),
                                    std::move(key_scope), operation);
  }
  co_return make_response(route, co_await operation(context));
}

Task<Result<Json>> Service::run_handler(const Route& route, const Json& arguments,
                                        management::Context context) {
  std::optional<Semaphore::Permit> lock;
  if (route.loads_all_snapshots && !arguments.contains("volume")) {
    lock = co_await run_until_deadline(snapshot_listing_lock_.acquire(), context.deadline);
    if (!lock) {
      co_return make_error(ErrorCode::kOverloaded,
                           "other listings of all snapshots are in progress");
    }
  }
  const auto permit = co_await run_until_deadline(operation_slots_.acquire(), context.deadline);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "{} other operations are in progress",
                         options_.max_operation_count);
  }
  management::Attempt attempt;
  if (arguments.contains("volume_id")) {
    CO_RETURN_IF_ERROR(co_await management::ensure_attempt(context, attempt));
    CO_RETURN_IF_ERROR(co_await management::check_volume_id(context, arguments.at("volume"),
                                                            arguments.at("volume_id")));
  }
  if (arguments.contains("snapshot_id")) {
    const management::SnapshotName name{arguments.at("volume"), arguments.at("snapshot")};
    CO_RETURN_IF_ERROR(co_await management::ensure_attempt(context, attempt));
    CO_RETURN_IF_ERROR(
        co_await management::check_snapshot_id(context, name, arguments.at("snapshot_id")));
  }
  co_return co_await route.handler(context, arguments);
}

}  // namespace caldera::api
