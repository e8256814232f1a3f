// Output that several commands share.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/terminal.h"
#include "management/json.h"

namespace caldera::cli {

// Returns "volume a", "volumes a, b", or a count with the first few of `names`.
std::string describe_names(std::string_view noun, const std::vector<std::string>& names);

// Prints `verb` and describe_names(), or the JSON array [{"name"}].
void print_change(const GlobalOptions& options, std::string_view verb, std::string_view noun,
                  const std::vector<std::string>& names);

// Prints `items` as a JSON array, or as a table under `heading`.
template <typename Item>
void print_list(const GlobalOptions& options, const std::vector<Item>& items, TableRow heading,
                TableRow (*make_row)(const Item&), Json (*make_json)(const Item&)) {
  if (options.prints_json) {
    print_json(make_json_array(items, make_json));
  } else {
    std::vector<TableRow> rows = {std::move(heading)};
    std::ranges::transform(items, std::back_inserter(rows), make_row);
    print_table(rows);
  }
}

}  // namespace caldera::cli
