// The names and sizes that operators give to volumes and snapshots.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace caldera::management {

inline constexpr size_t kMaxNameLength = 128;
inline constexpr uint64_t kVolumeSizeAlignment = 512;
inline constexpr uint64_t kMaxVolumeSize = 1024 * kTiB;

struct SnapshotName {
  std::string volume;
  std::string snapshot;

  friend auto operator<=>(const SnapshotName&, const SnapshotName&) = default;
};

// A name has 1 to kMaxNameLength ASCII letters, digits, '_', '.' and '-', and starts with a letter,
// a digit or '_'. `kind`, such as "volume", appears in the message. Fails with kInvalidArgument.
Status validate_name(std::string_view kind, std::string_view name);

// Also rejects a name that occurs twice.
Status validate_volume_names(std::span<const std::string> names);
Status validate_snapshot_names(std::span<const SnapshotName> names);

// A size is a positive multiple of kVolumeSizeAlignment, up to kMaxVolumeSize.
Status validate_volume_size(uint64_t size_bytes);

// Converts from and to "VOLUME@SNAPSHOT". Parsing validates both names.
Result<SnapshotName> parse_snapshot_name(std::string_view text);
Result<std::vector<SnapshotName>> parse_snapshot_names(const std::vector<std::string>& texts);
std::string format_snapshot_name(const SnapshotName& name);

}  // namespace caldera::management
