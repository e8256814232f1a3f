#include "management/names.h"

#include <algorithm>

#include "base/hash_map.h"

namespace caldera::management {
namespace {

bool is_leading_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '_';
}

bool is_name_character(char character) {
  return is_leading_character(character) || character == '.' || character == '-';
}

Status validate_snapshot_name(const SnapshotName& name) {
  RETURN_IF_ERROR(validate_name("volume", name.volume));
  return validate_name("snapshot", name.snapshot);
}

}  // namespace

Status validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name {:?}: its length {} is not between 1 and {}", kind, name,
                      name.size(), kMaxNameLength);
  }
  if (!is_leading_character(name.front()) || !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name {:?}: use ASCII letters, digits, '_', '.' and '-', and do "
                      "not start with '.' or '-'",
                      kind, name);
  }
  return {};
}

Status validate_volume_names(std::span<const std::string> names) {
  HashSet<std::string_view> seen_names;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(validate_name("volume", name));
    if (!seen_names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "volume '{}' is given twice", name);
    }
  }
  return {};
}

Status validate_snapshot_names(std::span<const SnapshotName> names) {
  HashSet<std::string> seen_names;
  for (const SnapshotName& name : names) {
    RETURN_IF_ERROR(validate_snapshot_name(name));
    if (const auto [text, is_new] = seen_names.insert(format_snapshot_name(name)); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "snapshot '{}' is given twice", *text);
    }
  }
  return {};
}

Status validate_volume_size(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kVolumeSizeAlignment != 0 || size_bytes > kMaxVolumeSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid volume size {}: expected a positive multiple of {} bytes, up to {} "
                      "TiB",
                      size_bytes, kVolumeSizeAlignment, kMaxVolumeSize / kTiB);
  }
  return {};
}

Result<SnapshotName> parse_snapshot_name(std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid snapshot name {:?}: expected VOLUME@SNAPSHOT", text);
  }
  SnapshotName name{std::string(text.substr(0, separator)),
                    std::string(text.substr(separator + 1))};
  if (const Status status = validate_snapshot_name(name); !status) {
    return make_error(ErrorCode::kInvalidArgument, "{:?}: {}", text, status.error());
  }
  return name;
}

Result<std::vector<SnapshotName>> parse_snapshot_names(const std::vector<std::string>& texts) {
  std::vector<SnapshotName> names;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(names.emplace_back(), parse_snapshot_name(text));
  }
  return names;
}

std::string format_snapshot_name(const SnapshotName& name) {
  return fmt::format("{}@{}", name.volume, name.snapshot);
}

}  // namespace caldera::management
