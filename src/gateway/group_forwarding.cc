#include "gateway/group_forwarding.h"

#include "base/log.h"
#include "nbd/forwarding.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kConnectRetryDelay = 100ms;
constexpr Duration kHolderPollInterval = 1s;

// Returns the address of the other member that holds `export_name`, which is empty if it is
// unknown. If none does, this member has taken the attachment over, or its secret is not current.
Task<std::optional<std::string>> find_holder(nbd::DeviceOpener& open_device,
                                             const std::string& export_name) {
  const auto device = co_await open_device(export_name);
  co_return has_error(device, ErrorCode::kConflict) ? std::optional(device.error().detail)
                                                    : std::nullopt;
}

// A holder whose host has failed does not close its connections.
Task<> wait_for_holder_change(nbd::DeviceOpener& open_device, const std::string& export_name,
                              std::string holder) {
  do {
    co_await sleep_for(kHolderPollInterval);
  } while (co_await find_holder(open_device, export_name) == holder);
}

// Returns null if `holder` does not answer.
Task<std::unique_ptr<Stream>> connect_to_holder(Network& network, const TlsStarter& start_tls,
                                                std::string holder,
                                                const nbd::Handshake& handshake) {
  const Result<Address> address = parse_address(holder);
  if (!address) {
    co_return nullptr;
  }
  auto stream = co_await run_until_deadline(
      nbd::replay_handshake(network, *address, handshake, start_tls), get_time() + kConnectTimeout);
  co_return stream && *stream ? **std::move(stream) : nullptr;
}

}  // namespace

Task<bool> forward_to_holder(Network& network, const TlsStarter& start_tls, Stream& client,
                             const nbd::Handshake& handshake, nbd::DeviceOpener open_device) {
  const Instant deadline = get_time() + nbd::kDefaultHandshakeTimeout;
  while (const auto holder = co_await find_holder(open_device, handshake.export_name)) {
    if (const auto server = co_await connect_to_holder(network, start_tls, *holder, handshake)) {
      log_info("NBD connection forwarded", {{"peer", client.get_peer_name()}, {"holder", *holder}});
      TaskScope tasks;
      tasks.spawn(wait_for_holder_change(open_device, handshake.export_name, *holder));
      tasks.spawn(nbd::relay_streams(client, *server));
      if (tasks.size() == 2) {
        co_await tasks.wait_for_next();
      }
      co_return true;
    }
    if (get_time() >= deadline) {
      log_warning("NBD connection not forwarded", {{"peer", client.get_peer_name()},
                                                   {"holder", *holder},
                                                   {"error", "the holder is unreachable"}});
      co_return true;
    }
    co_await sleep_for(kConnectRetryDelay);
  }
  co_return false;
}

}  // namespace caldera
