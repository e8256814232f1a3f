#pragma once

#include <boost/algorithm/string/split.hpp>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace caldera::cli {

// Returns the elements of `text` between the separators: at least one, which may be empty.
inline std::vector<std::string> split_list(std::string_view text, char separator = ',') {
  std::vector<std::string> elements;
  boost::split(elements, text, std::bind_front(std::equal_to(), separator));
  return elements;
}

}  // namespace caldera::cli
