#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::cli {

// Parses a size in bytes as qemu-img does: "4096", "512M", "10g", "1.5T", and also "10GiB" and
// "10 GB". All units are binary. A number with a decimal point is rounded to bytes, and then up to
// a multiple of `fraction_alignment`. Fails with kInvalidArgument.
Result<uint64_t> parse_size(std::string_view text, uint64_t fraction_alignment = 1);

// Returns a size for people, such as "512 B" or "1.5 TiB".
std::string format_size(uint64_t size_bytes);

}  // namespace caldera::cli
