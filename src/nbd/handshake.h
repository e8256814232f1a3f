// The state of an NBD negotiation.
#pragma once

#include <optional>
#include <string>

#include "nbd/wire.h"

namespace caldera::nbd {

// The metadata contexts that a client has selected. They apply only to `export_name`.
struct ContextSelection {
  std::string export_name;
  bool has_allocation = false;
  std::optional<std::string> dirty_bitmap;  // The name after kDirtyBitmapContextPrefix.
};

// A negotiation in which the client has named an export and awaits the reply. It holds no Buffer,
// so it may move to another thread. Export names are secrets: never log them.
struct Handshake {
  std::string export_name;
  Option pending_option = Option::kGo;  // kInfo, kGo or kExportName.
  bool is_description_requested = false;
  bool is_liveness_requested = false;
  bool is_route_requested = false;
  bool is_serial_requested = false;
  bool are_rate_limit_hints_requested = false;
  bool omits_export_padding = false;
  bool uses_tls = false;
  bool uses_structured_replies = false;
  ContextSelection contexts;
  std::string forwarder;  // See Route.
  std::string peer_name;  // Set by finish_handshake().

  // Returns the contexts that apply to `export_name`.
  ContextSelection get_active_contexts() const {
    return contexts.export_name == export_name ? contexts : ContextSelection();
  }
};

}  // namespace caldera::nbd
