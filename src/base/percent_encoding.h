// The percent-encoding of URIs (RFC 3986).
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera {

// Encodes every byte of `path` except for slashes and unreserved characters.
std::string percent_encode_path(std::string_view path);

// Fails with kInvalidArgument.
Result<std::string> decode_percent_encoding(std::string_view text);

}  // namespace caldera
