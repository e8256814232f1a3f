#include "nbd/route.h"

#include <sstream>

namespace caldera::nbd {

std::string encode_route(const Route& route) {
  std::string text = route.holder + '\n' + route.forwarder + '\n' + route.group_address + '\n';
  for (const std::string& peer : route.peers) {
    text += peer + '\n';
  }
  return text;
}

std::optional<Route> decode_route(std::string_view text) {
  std::istringstream lines{std::string(text)};
  Route route;
  for (std::string* const field : {&route.holder, &route.forwarder, &route.group_address}) {
    std::getline(lines, *field);
  }
  for (std::string peer; std::getline(lines, peer);) {
    route.peers.push_back(peer);
  }
  return route.holder.empty() ? std::nullopt : std::optional(route);
}

}  // namespace caldera::nbd
