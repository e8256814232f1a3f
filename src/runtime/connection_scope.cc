#include "runtime/connection_scope.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace caldera {
namespace {

constexpr size_t kMinRetainedConnectionCount = 64;

}  // namespace

struct ConnectionScope::Connection {
  std::string host;
  uint64_t serial = 0;
  std::optional<ConnectionList::iterator> position;  // While it is unauthenticated.
  bool is_evicted = false;
  TaskScope handler;
};

void ConnectionScope::spawn(std::string_view peer_name, Handler handler) {
  tasks_.spawn(
      run_connection(std::string(peer_name.substr(0, peer_name.rfind(':'))), std::move(handler)));
}

bool ConnectionScope::evict_connection() {
  if (unauthenticated_count_ <= kMinRetainedConnectionCount) {
    return false;
  }
  const auto host = std::ranges::max_element(unauthenticated_by_host_, {}, [&](const auto& entry) {
    return std::pair(entry.second.size(), next_serial_ - entry.second.front()->serial);
  });
  Connection& connection = *host->second.front();
  remove_unauthenticated(connection);
  connection.is_evicted = true;
  ++evicted_count_;
  connection.handler.cancel_all();
  return true;
}

Task<> ConnectionScope::run_connection(std::string host, Handler handler) {
  Connection connection{.host = std::move(host), .serial = next_serial_++};
  ConnectionList& list = unauthenticated_by_host_[connection.host];
  connection.position = list.insert(list.end(), &connection);
  ++unauthenticated_count_;
  const ScopeExit unregister([&] {
    remove_unauthenticated(connection);
    evicted_count_ -= connection.is_evicted ? 1 : 0;
  });
  connection.handler.spawn(handler([this, &connection] { remove_unauthenticated(connection); }));
  co_await connection.handler.join();
}

void ConnectionScope::remove_unauthenticated(Connection& connection) {
  if (const auto position = std::exchange(connection.position, std::nullopt)) {
    const auto host = unauthenticated_by_host_.find(connection.host);
    host->second.erase(*position);
    --unauthenticated_count_;
    if (host->second.empty()) {
      unauthenticated_by_host_.erase(host);
    }
  }
}

}  // namespace caldera
