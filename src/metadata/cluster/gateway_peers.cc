#include "metadata/cluster/gateway_peers.h"

#include <string>
#include <vector>

#include "protocol/gateway_group.h"

namespace caldera {

proto::ServiceHeartbeatResponse list_gateway_peers(const NodeRegistry& nodes,
                                                   const MembershipMonitor& monitor,
                                                   const proto::ServiceHeartbeatRequest& service) {
  constexpr int kMaxPeerCount = 8;
  proto::ServiceHeartbeatResponse response;
  const std::string group = get_failover_group(service);
  if (service.role() != proto::ServiceHeartbeatRequest::ROLE_GATEWAY || group.empty()) {
    return response;
  }
  const auto& services = nodes.get_services();
  std::vector<std::string> down_addresses;
  auto next = services.upper_bound(get_service_key(service));
  for (size_t count = 0; count < services.size() && response.peer_addresses_size() < kMaxPeerCount;
       ++count, ++next) {
    next = next == services.end() ? services.begin() : next;
    const auto& [key, peer] = *next;
    if (peer.role() != service.role() || peer.nbd_address() == service.nbd_address() ||
        get_failover_group(peer) != group) {
      continue;
    }
    if (monitor.is_service_up(key)) {
      response.add_peer_addresses(peer.nbd_address());
    } else {
      down_addresses.push_back(peer.nbd_address());
    }
  }
  // A relay keeps the list for minutes, in which these may start.
  for (const std::string& address : down_addresses) {
    if (response.peer_addresses_size() < kMaxPeerCount) {
      response.add_peer_addresses(address);
    }
  }
  return response;
}

}  // namespace caldera
