// The state of an NBD negotiation.
#pragma once

#include <optional>
#include <string>

#include "nbd/wire.h"

namespace caldera::nbd {

// A negotiation in which the client has named an export and awaits the reply. It holds no Buffer,
// so it may move to another thread. Export names are secrets: never log them.
struct Handshake {
  std::string export_name;
  Option pending_option = Option::kGo;  // kInfo, kGo or kExportName.
  bool is_description_requested = false;
  bool omits_export_padding = false;
  bool uses_structured_replies = false;

  // The export for which the client selected the context "base:allocation".
  std::optional<std::string> allocation_export_name;
};

}  // namespace caldera::nbd
