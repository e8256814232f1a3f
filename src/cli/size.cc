#include "cli/size.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <optional>

#include "base/units.h"

namespace caldera::cli {
namespace {

constexpr std::string_view kUnitPrefixes = "KMGTPE";
constexpr size_t kMaxDigitCount = 19;  // Keeps the product with any unit within 128 bits.

// Returns the base-2 logarithm of the unit `suffix`.
std::optional<int> parse_unit(std::string_view suffix) {
  const std::string unit = boost::to_upper_copy(std::string(suffix));
  if (unit.empty() || unit == "B") {
    return 0;
  }
  const size_t index = kUnitPrefixes.find(unit.front());
  const std::string_view ending = std::string_view(unit).substr(1);
  if (index == std::string_view::npos || !(ending.empty() || ending == "B" || ending == "IB")) {
    return std::nullopt;
  }
  return 10 * (index + 1);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text, uint64_t fraction_alignment) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view suffix = text.substr(number.size());
  if (suffix.size() > 1 && suffix.starts_with(' ')) {
    suffix.remove_prefix(1);
  }
  const std::optional<int> unit_shift = parse_unit(suffix);
  const size_t point_count = std::ranges::count(number, '.');
  const size_t digit_count = number.size() - point_count;
  if (!unit_shift || digit_count == 0 || digit_count > kMaxDigitCount ||
      point_count > (*unit_shift == 0 ? 0 : 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size {:?}: expected a value such as 4096, 512M, 10GiB or 1.5T",
                      text);
  }

  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  for (size_t index = 0; index < number.size(); ++index) {
    if (number[index] != '.') {
      numerator = numerator * 10 + (number[index] - '0');
      denominator *= index > number.find('.') ? 10 : 1;
    }
  }
  const __uint128_t size = ((numerator << *unit_shift) + denominator / 2) / denominator;
  if (size > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid size {:?}: expected less than 8 EiB",
                      text);
  }
  return round_up(static_cast<uint64_t>(size), point_count > 0 ? fraction_alignment : 1);
}

std::string format_size(uint64_t size_bytes) {
  if (size_bytes < 1024) {
    return fmt::format("{} B", size_bytes);
  }
  double value = static_cast<double>(size_bytes) / 1024;
  size_t prefix_index = 0;
  for (; value >= 1024; value /= 1024) {
    ++prefix_index;
  }
  return fmt::format("{:.4g} {}iB", value, kUnitPrefixes[prefix_index]);
}

}  // namespace caldera::cli
