#pragma once

#include <nlohmann/json.hpp>

namespace caldera::relay {

using Json = nlohmann::ordered_json;

}  // namespace caldera::relay
