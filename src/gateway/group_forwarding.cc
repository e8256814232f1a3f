#include "gateway/group_forwarding.h"

#include "base/log.h"
#include "nbd/forwarding.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Backoff kConnectBackoff{5ms, 200ms};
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
                              std::string holder, Duration poll_interval) {
  do {
    co_await sleep_for(poll_interval);
  } while (co_await find_holder(open_device, export_name) == holder);
}

void log_verification_failure(const std::string& holder, const auto& result) {
  if (has_error(result, ErrorCode::kPermissionDenied)) {
    log_warning("NBD server not verified", {{"server", holder}, {"error", result.error()}});
  }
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
  if (stream) {
    log_verification_failure(holder, *stream);
  }
  co_return stream && *stream ? **std::move(stream) : nullptr;
}

// Runs `task` until it ends or `holder_change` does.
Task<> run_until_holder_change(Task<> task, Task<> holder_change) {
  TaskScope tasks;
  tasks.spawn(std::move(holder_change));
  tasks.spawn(std::move(task));
  if (tasks.size() == 2) {
    co_await tasks.wait_for_next();
  }
}

}  // namespace

Task<bool> forward_to_holder(Network& network, const TlsStarter& start_tls, Stream& client,
                             const nbd::Handshake& handshake, nbd::DeviceOpener open_device) {
  const Instant deadline = get_time() + nbd::kDefaultHandshakeTimeout;
  size_t failure_count = 0;
  while (const auto lookup =
             co_await nbd::run_until_hangup(find_holder(open_device, handshake.export_name), client,
                                            get_time() + nbd::kExportOpenTimeout)) {
    const std::optional<std::string>& holder = *lookup;
    if (!holder) {
      co_return false;
    }
    const auto watch_holder = std::bind_front(wait_for_holder_change, std::ref(open_device),
                                              std::cref(handshake.export_name), *holder);
    std::optional<std::unique_ptr<Stream>> server;
    co_await run_until_holder_change(
        store_result(connect_to_holder(network, start_tls, *holder, handshake), server),
        watch_holder(kConnectBackoff.max_delay));
    if (server && *server) {
      log_info("NBD connection forwarded", {{"peer", client.get_peer_name()}, {"holder", *holder}});
      co_await run_until_holder_change(nbd::relay_streams(client, **server),
                                       watch_holder(kHolderPollInterval));
      log_verification_failure(*holder, (*server)->peek_input());
      co_return true;
    }
    if (get_time() >= deadline) {
      log_warning("NBD connection not forwarded", {{"peer", client.get_peer_name()},
                                                   {"holder", *holder},
                                                   {"error", "the holder is unreachable"}});
      co_return true;
    }
    if (server) {
      co_await sleep_for(kConnectBackoff.get_delay(++failure_count));
    }
  }
  co_return true;
}

}  // namespace caldera
