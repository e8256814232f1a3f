#include "gateway/client_connection.h"

#include <algorithm>

#include "base/log.h"

namespace caldera {
namespace {

// Polling covers connections that end or begin during the wait.
constexpr Duration kQuiescencePollInterval = 500us;

Task<> detach_connection(std::unique_ptr<Stream> stream, nbd::NegotiatedExport negotiated,
                         std::vector<DetachedConnection>& results) {
  if (Result<DetachedStream> detached = co_await stream->detach()) {
    results.push_back({*std::move(detached), std::move(negotiated)});
  }
}

}  // namespace

ClientConnection::ClientConnection(std::unique_ptr<Stream> stream, nbd::NegotiatedExport negotiated,
                                   const nbd::ConnectionLimits& limits)
    : stream_(std::move(stream)),
      negotiated_(std::move(negotiated)),
      transmission_(std::in_place, *stream_, *negotiated_.device, negotiated_.extensions, limits) {}

Task<> ClientConnection::serve_requests() {
  tasks_.spawn(run_transmission());
  if (!tasks_.empty()) {
    co_await ended_.wait();
  }
}

Task<> ClientConnection::run_transmission() {
  if (const Status status = co_await transmission_->serve_requests(); !status) {
    log_debug("NBD connection ended",
              {{"peer", stream_->get_peer_name()}, {"error", status.error()}});
  }
  ended_.notify_all();
}

Task<std::vector<DetachedConnection>> ClientConnection::try_detach_all(
    IntrusiveList<ClientConnection>& connections, Instant deadline) {
  for (ClientConnection& connection : connections) {
    connection.transmission_->pause_input();
  }
  std::vector<DetachedConnection> results;
  while (!std::ranges::all_of(
      connections, [](auto& connection) { return connection.transmission_->is_quiescent(); })) {
    if (get_time() >= deadline) {
      for (ClientConnection& connection : connections) {
        connection.transmission_->resume_input();
      }
      co_return results;
    }
    co_await sleep_for(kQuiescencePollInterval);
  }
  TaskScope detaches;
  connections.clear_and_dispose([&](ClientConnection* connection) {
    connection->tasks_.cancel_all();
    connection->transmission_.reset();
    connection->ended_.notify_all();
    detaches.spawn(detach_connection(std::move(connection->stream_),
                                     std::move(connection->negotiated_), results));
  });
  co_await detaches.join();
  co_return results;
}

}  // namespace caldera
