#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::cli {

// Parses a size in bytes as qemu-img does: "4096", "512M", "10g", "1.5T", and also "10GiB" and
// "10 GB". All units are binary, and a fraction of a byte is rounded. Fails with kInvalidArgument.
Result<uint64_t> parse_size(std::string_view text);

// Returns a size for people, such as "512 B" or "1.5 TiB".
std::string format_size(uint64_t size_bytes);

}  // namespace caldera::cli
