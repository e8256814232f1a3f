#include "protocol/gateway_group.h"

#include "protocol/cluster.pb.h"

namespace caldera {

bool is_host_local_address(std::string_view address) {
  return address.starts_with('/') || address.starts_with("127.") || address.starts_with("[::1]:") ||
         address.starts_with("localhost:");
}

// A cluster whose nodes all use loopback addresses runs on one host.
std::string get_default_group(std::string_view nbd_address, std::string_view rpc_address,
                              bool requires_tls) {
  if (nbd_address.empty() || nbd_address.starts_with('/') ||
      (is_host_local_address(nbd_address) && !is_host_local_address(rpc_address))) {
    return {};
  }
  return std::string(requires_tls ? kDefaultTlsGroup : "(default)");
}

std::string get_failover_group(const proto::ServiceHeartbeatRequest& gateway) {
  return gateway.group().empty() ? get_default_group(gateway.nbd_address(), gateway.rpc_address(),
                                                     gateway.requires_nbd_tls())
                                 : gateway.group();
}

}  // namespace caldera
