#include "management/api_tokens.h"

#include <array>

#include "management/names.h"
#include "management/requests.h"
#include "protocol/api_token_methods.h"

namespace caldera::management {
namespace {

constexpr size_t kSecretSize = 32;

Status validate_token(const std::string& name, const TokenOptions& options) {
  RETURN_IF_ERROR(validate_name("token", name));
  if (name == "admin" || name == "read-only") {
    return make_error(ErrorCode::kInvalidArgument, "the name '{0}' belongs to the file {0}.token",
                      name);
  }
  if (options.lifetime_seconds == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the lifetime is 0, expected at least 1 s");
  }
  return options.volume_prefix ? validate_name("volume prefix", *options.volume_prefix) : Status();
}

Task<Result<std::vector<ApiToken>>> load_tokens(Context context,
                                                proto::ListApiTokensRequest request) {
  std::vector<ApiToken> tokens;
  const Status format_status = co_await require_active_format(context, kFormatVersion4, "a token");
  if (has_error(format_status, ErrorCode::kUnsupported)) {
    co_return tokens;
  }
  CO_RETURN_IF_ERROR(format_status);
  CO_ASSIGN_OR_RETURN(const proto::ApiTokenList list,
                      co_await call_cluster_group(context, methods::kListApiTokens, request));
  for (const proto::ApiToken& token : list.tokens()) {
    tokens.push_back({.name = token.name(),
                      .volume_prefix = token.volume_prefix().empty()
                                           ? std::nullopt
                                           : std::optional(token.volume_prefix()),
                      .is_read_only = token.is_read_only(),
                      .created_at = WallTime(std::chrono::seconds(token.creation_time())),
                      .expires_at = WallTime(std::chrono::seconds(token.expiry_time()))});
  }
  co_return tokens;
}

}  // namespace

Task<Result<std::string>> create_api_token(Context context, std::string name,
                                           TokenOptions options) {
  if (context.attempt != nullptr) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "a secret cannot be returned twice, so its creation takes no idempotency key");
  }
  CO_RETURN_IF_ERROR(validate_token(name, options));
  CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, "a token"));
  std::array<std::byte, kSecretSize> bytes{};
  context.cluster.get_runtime().random.generate_secret(bytes);
  std::string secret = fmt::format("{}{:02x}", kIssuedTokenPrefix, fmt::join(bytes, ""));
  proto::CreateApiTokenRequest request;
  request.set_lifetime_seconds(options.lifetime_seconds);
  proto::ApiToken& token = *request.mutable_token();
  token.set_name(name);
  token.set_digest(compute_fingerprint(secret));
  token.set_volume_prefix(options.volume_prefix.value_or(""));
  token.set_is_read_only(options.is_read_only);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kCreateApiToken, request));
  co_return secret;
}

Task<Status> revoke_api_token(Context context, std::string name) {
  CO_RETURN_IF_ERROR(validate_name("token", name));
  CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, "a token"));
  proto::RevokeApiTokenRequest request;
  request.set_name(name);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kRevokeApiToken, request));
  co_return Status();
}

Task<Result<std::vector<ApiToken>>> list_api_tokens(Context context) {
  return load_tokens(context, {});
}

Task<Result<std::optional<ApiToken>>> find_api_token(Context context, std::string secret) {
  proto::ListApiTokensRequest request;
  request.set_digest(compute_fingerprint(secret));
  CO_ASSIGN_OR_RETURN(const auto tokens, co_await load_tokens(context, std::move(request)));
  co_return tokens.empty() ? std::nullopt : std::optional(tokens.front());
}

}  // namespace caldera::management
