#pragma once

#include <string>
#include <string_view>

#include "runtime/network.h"

namespace caldera::nbd {

struct Uri {
  Address address;
  std::string export_name;
  bool uses_tls = false;
};

// Parses "nbd[s]://HOST[:PORT][/EXPORT]" or "nbd+unix:///[EXPORT]?socket=PATH". Fails with
// kInvalidArgument; the message omits the export name.
Result<Uri> parse_uri(std::string_view text);

}  // namespace caldera::nbd
