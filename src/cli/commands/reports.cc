#include "cli/commands/reports.h"

#include <span>

namespace caldera::cli {

std::string describe_names(std::string_view noun, const std::vector<std::string>& names) {
  constexpr size_t kMaxListedCount = 5;
  if (names.size() > kMaxListedCount) {
    return fmt::format("{} {}s ({}, ...)", names.size(), noun,
                       fmt::join(std::span(names).first(kMaxListedCount), ", "));
  }
  return fmt::format("{}{} {}", noun, names.size() == 1 ? "" : "s", fmt::join(names, ", "));
}

void print_change(const GlobalOptions& options, std::string_view verb, std::string_view noun,
                  const std::vector<std::string>& names) {
  if (!options.prints_json) {
    print_line(fmt::format("{} {}", verb, describe_names(noun, names)));
    return;
  }
  Json document = Json::array();
  for (const std::string& name : names) {
    document.push_back({{"name", name}});
  }
  print_json(document);
}

}  // namespace caldera::cli
