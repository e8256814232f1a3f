#include "protocol/trash_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace caldera {
namespace {

// Removes the first field of `text`, with its separator.
std::string_view take_field(std::string_view& text) {
  const std::string_view field = text.substr(0, text.find(':'));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

bool parse_time(std::string_view text, int64_t& time) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), time);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string format_trash_name(const TrashName& name) {
  return fmt::format("{}{}:{}:{}:{}", kTrashPrefix, name.volume, name.id, name.deletion_time,
                     name.expiry_time);
}

std::optional<TrashName> parse_trash_name(std::string_view name) {
  if (!is_trash_name(name)) {
    return std::nullopt;
  }
  name.remove_prefix(kTrashPrefix.size());
  TrashName result{std::string(take_field(name)), std::string(take_field(name))};
  const bool is_valid =
      parse_time(take_field(name), result.deletion_time) && parse_time(name, result.expiry_time);
  return is_valid ? std::optional(std::move(result)) : std::nullopt;
}

}  // namespace caldera
