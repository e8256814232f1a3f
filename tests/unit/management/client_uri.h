#pragma once

#include "protocol/client_tag.h"

namespace caldera::management {

// Returns `uri` without the tag of its client number, and with `increment` added to that number.
inline std::string remove_client_tag(const std::string& uri, uint64_t increment = 0) {
  const size_t prefix_size = uri.rfind('/') + 1;
  ExportName name = parse_export_name(uri.substr(prefix_size)).value();
  name.client = ClientKey().verify_tag(name.client).value() + increment;
  return uri.substr(0, prefix_size) + format_export_name(name);
}

}  // namespace caldera::management
