// The bearer tokens of the API.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::api {

// What a token permits. See api/authorization.h.
struct Grant {
  std::string token_name;
  bool is_read_only = true;
  bool is_issued = false;  // By the cluster. The other two tokens are files of the node.
  std::optional<std::string> volume_prefix;
};

// Returns the token in the Authorization header `authorization`, or an empty string.
std::string_view get_bearer_token(std::string_view authorization);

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
  std::optional<Grant> authenticate(std::string_view authorization) const;
};

}  // namespace caldera::api
