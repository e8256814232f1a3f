#include "protocol/import_name.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"

namespace caldera {

std::string format_import_prefix(std::string_view name) {
  return fmt::format("import-{:08x}-", compute_checksum(to_bytes(name)));
}

bool is_import_name(std::string_view name) {
  // '#' stands for a hexadecimal digit.
  constexpr std::string_view kPattern = "import-########-################################";
  return std::ranges::equal(name, kPattern, [](char actual, char expected) {
    return expected == '#' ? std::string_view("0123456789abcdef").contains(actual)
                           : actual == expected;
  });
}

}  // namespace caldera
