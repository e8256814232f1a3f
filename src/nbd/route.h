// The payload of InfoType::kRoute, with which a relay follows its volume within a gateway group.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace caldera::nbd {

// Each value is an address as format_address() returns it.
struct Route {
  std::string holder;              // The gateway that serves the connection.
  std::string forwarder;           // The gateway that has accepted it, if that is not the holder.
  std::string group_address;       // Empty in a default group.
  std::vector<std::string> peers;  // Gateways that may take over, the preferred one first.
};

// Returns one line for each of the first three fields, and one for each peer.
std::string encode_route(const Route& route);

// Returns nullopt if `text` names no holder.
std::optional<Route> decode_route(std::string_view text);

}  // namespace caldera::nbd
