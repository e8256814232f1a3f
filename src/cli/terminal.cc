#include "cli/terminal.h"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <iostream>

namespace caldera::cli {

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      std::string cell = row[column];
      std::ranges::replace_if(cell, [](unsigned char byte) { return std::iscntrl(byte); }, '?');
      text += column + 1 < row.size() ? fmt::format("{:{}}  ", cell, widths[column]) : cell;
    }
    text += '\n';
  }
  return text;
}

void print_table(const std::vector<TableRow>& rows) { std::cout << format_table(rows); }

void print_json(const Json& document) {
  print_line(document.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_line(std::string_view text) { std::cout << text << '\n'; }

void print_notice(std::string_view text) { std::cerr << fmt::format("{}\n", text); }

Status confirm_action(std::string_view action, bool is_confirmed) {
  if (is_confirmed) {
    return {};
  }
  if (isatty(STDIN_FILENO) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stdin is not a terminal: pass --yes to permanently {}", action);
  }
  std::cerr << fmt::format("Permanently {}? [y/N] ", action);
  std::string answer;
  std::getline(std::cin, answer);
  if (boost::iequals(answer, "y") || boost::iequals(answer, "yes")) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "not confirmed: nothing was changed");
}

}  // namespace caldera::cli
