#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::cli {

// Parses one or more integers with the units w, d, h, m and s, such as "1d" or "2h30m", and returns
// seconds. Fails with kInvalidArgument.
Result<uint32_t> parse_duration_seconds(std::string_view text);

// Returns text that parse_duration_seconds() accepts.
std::string format_duration_seconds(uint32_t seconds);

}  // namespace caldera::cli
