#pragma once

#include <span>

#include "api/route.h"

namespace caldera::api {

// The operations of version 1 of the API.
std::span<const Route> get_routes();

}  // namespace caldera::api
