#include "cli/duration.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace caldera::cli {
namespace {

struct Unit {
  char symbol;
  uint32_t seconds;
};

constexpr std::array<Unit, 5> kUnits{
    {{'w', 604'800}, {'d', 86'400}, {'h', 3600}, {'m', 60}, {'s', 1}}};

}  // namespace

Result<uint32_t> parse_duration_seconds(std::string_view text) {
  uint64_t seconds = 0;
  const char* position = text.begin();
  do {
    uint32_t count = 0;
    const auto [symbol, error] = std::from_chars(position, text.end(), count);
    const auto* const unit = error != std::errc() || symbol == text.end()
                                 ? kUnits.end()
                                 : std::ranges::find(kUnits, *symbol, &Unit::symbol);
    if (unit == kUnits.end() || seconds + uint64_t{count} * unit->seconds > UINT32_MAX) {
      return make_error(ErrorCode::kInvalidArgument,
                        "duration {:?} is invalid, expected integers with the units w, d, h, m or "
                        "s, such as 1d or 2h30m",
                        text);
    }
    seconds += uint64_t{count} * unit->seconds;
    position = symbol + 1;
  } while (position != text.end());
  return seconds;
}

std::string format_duration_seconds(uint32_t seconds) {
  std::string text;
  for (const Unit& unit : kUnits) {
    if (seconds >= unit.seconds) {
      text += fmt::format("{}{}", seconds / unit.seconds, unit.symbol);
      seconds %= unit.seconds;
    }
  }
  return text.empty() ? "0s" : text;
}

}  // namespace caldera::cli
