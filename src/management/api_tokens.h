// The tokens of the HTTP API that the cluster issues, from format version 4 on.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "management/context.h"

namespace caldera::management {

inline constexpr std::string_view kIssuedTokenPrefix = "caldera_";  // Of every secret.
inline constexpr uint32_t kDefaultTokenSeconds = 90 * 24 * 3600;

struct TokenOptions {
  std::optional<std::string> volume_prefix;  // Limits it to the volumes whose names start so.
  bool is_read_only = false;
  uint32_t lifetime_seconds = kDefaultTokenSeconds;
};

struct ApiToken {
  std::string name;
  std::optional<std::string> volume_prefix;
  bool is_read_only = false;
  WallTime created_at;
  WallTime expires_at;
};

// Returns the secret, of which the cluster keeps only a digest. kInvalidArgument: `context` has an
// attempt.
Task<Result<std::string>> create_api_token(Context context, std::string name, TokenOptions options);

// No request that starts after this has returned can use the token.
Task<Status> revoke_api_token(Context context, std::string name);

// Returns those that have not expired, by name.
Task<Result<std::vector<ApiToken>>> list_api_tokens(Context context);

// Returns std::nullopt if `secret` is unknown, revoked or expired.
Task<Result<std::optional<ApiToken>>> find_api_token(Context context, std::string secret);

}  // namespace caldera::management
