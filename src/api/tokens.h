// The bearer tokens of the API.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::api {

enum class AccessLevel { kReadOnly, kAdmin };

// Returns "read-only" or "admin".
std::string_view format_access_level(AccessLevel level);

// Returns 256 random bits, in hexadecimal.
Result<std::string> generate_token();

// Returns the token in the contents of a file, without surrounding white space. Fails with
// kInvalidArgument unless it has at least 32 characters, all of them printable ASCII.
Result<std::string> parse_token(std::string_view text);

struct Tokens {
  std::string admin;
  std::string read_only;

  // Returns what the Authorization header `authorization` grants. The duration of the call does not
  // depend on how many characters of a token are correct.
  std::optional<AccessLevel> authenticate(std::string_view authorization) const;
};

}  // namespace caldera::api
