#include "management/gateway_probe.h"

#include "protocol/gateway_group.h"
#include "runtime/task_scope.h"

namespace caldera::management {
namespace {

// Allows for one retransmitted SYN. The kernel completes the connection, however busy the gateway
// is.
constexpr Duration kProbeTimeout = 1500ms;

}  // namespace

Task<Status> probe_gateway(Network& network, std::string nbd_address, std::string rpc_address) {
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(nbd_address));
  if (const Result<Address> node = parse_address(rpc_address);
      node && is_host_local_address(nbd_address) && !network.listen({node->host, 0})) {
    co_return make_error(ErrorCode::kUnavailable, "{} is local to the host {}", address,
                         node->host);
  }
  const auto stream =
      co_await run_until_deadline(network.connect(address), get_time() + kProbeTimeout);
  if (!stream) {
    co_return make_error(ErrorCode::kUnavailable, "the connection to {} timed out", address);
  }
  co_return *stream ? Status() : std::unexpected(stream->error());
}

}  // namespace caldera::management
