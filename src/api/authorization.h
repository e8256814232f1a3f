// Decides which requests a token may make.
#pragma once

#include <string_view>

#include "api/route.h"
#include "api/tokens.h"

namespace caldera::api {

// The argument with which a handler gets the prefix of the token. No request can set it.
inline constexpr std::string_view kTokenPrefixArgument = "token_prefix";
// Likewise for the name of the token, which holds the stop permits that it takes.
inline constexpr std::string_view kTokenNameArgument = "token_name";

// Both fail with kPermissionDenied. A request must pass both.
Status authorize_route(const Grant& grant, const Route& route);
Status authorize_arguments(const Grant& grant, const Route& route, const Json& arguments);

}  // namespace caldera::api
