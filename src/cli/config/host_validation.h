// Checks of the hosts that users type.
#pragma once

#include <string>

#include "base/result.h"

namespace caldera::cli {

// Fails with kInvalidArgument unless `host` is an IP address in its standard notation or a DNS
// name. The error's message continues the word "expected".
Status validate_host(const std::string& host);

// Whether `host` is "localhost" or a loopback address. It resolves no name.
bool is_loopback_host(const std::string& host);

}  // namespace caldera::cli
