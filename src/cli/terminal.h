// Results go to stdout. Progress, warnings and questions go to stderr.
#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace caldera::cli {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

template <typename Item>
Json make_json_array(const std::vector<Item>& items, Json (*make_json)(const Item&)) {
  Json array = Json::array();
  std::ranges::transform(items, std::back_inserter(array), make_json);
  return array;
}

// Aligns the columns of `rows`, and replaces control characters with '?'.
std::string format_table(const std::vector<TableRow>& rows);

void print_table(const std::vector<TableRow>& rows);
void print_json(const Json& document);
void print_line(std::string_view text);
void print_notice(std::string_view text);

// Succeeds if `is_confirmed` (the flag --yes), or if the user confirms `action` on a terminal.
// `action` completes the phrase "Permanently ...".
Status confirm_action(std::string_view action, bool is_confirmed);

}  // namespace caldera::cli
