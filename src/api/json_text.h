#pragma once

#include <string>

#include "management/json.h"

namespace caldera::api {

using management::Json;

inline constexpr std::string_view kJsonContentType = "application/json";

// Returns one line, with its line feed. Bytes that are not UTF-8 become U+FFFD.
inline std::string format_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace caldera::api
