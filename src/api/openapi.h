#pragma once

#include <span>

#include "api/route.h"

namespace caldera::api {

// Describes `routes` in OpenAPI 3.1.
Json make_openapi_document(std::span<const Route> routes);

}  // namespace caldera::api
