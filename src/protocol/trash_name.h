// A volume is in the trash while its name has the form trash:NAME:ID:DELETION_TIME:EXPIRY_TIME,
// which no operator can give it. Moving it in and out is a rename. See journal/trash.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace caldera {

inline constexpr std::string_view kTrashPrefix = "trash:";

struct TrashName {
  std::string volume;         // The former name.
  std::string id;             // Tells volumes with the same former name apart.
  int64_t deletion_time = 0;  // In seconds since 1970.
  int64_t expiry_time = 0;
};

inline bool is_trash_name(std::string_view name) { return name.starts_with(kTrashPrefix); }

std::string format_trash_name(const TrashName& name);
std::optional<TrashName> parse_trash_name(std::string_view name);

}  // namespace caldera
