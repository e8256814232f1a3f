#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/checksum.h"

namespace caldera {

inline std::string format_cluster_tag(std::string_view cluster_uuid) {
  return fmt::format("{:08x}", compute_checksum(to_bytes(cluster_uuid)));
}

// Identifies a volume for its lifetime. virtio-blk passes at most 20 characters to a guest.
inline std::string format_volume_serial(std::string_view cluster_uuid, uint64_t volume) {
  return fmt::format("{}{:012x}", format_cluster_tag(cluster_uuid), volume);
}

inline bool is_volume_serial(std::string_view text) {
  return text.size() == 20 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace caldera
