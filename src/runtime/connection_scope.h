#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "runtime/task_scope.h"

namespace caldera {

// Owns the handlers of accepted connections. Until its peer has shown credentials, a connection can
// be evicted, so that such peers cannot keep others from a listener.
class ConnectionScope {
 public:
  // Ends the time in which a connection can be evicted. It is valid while its handler runs.
  using AuthenticationCallback = std::function<void()>;
  using Handler = std::move_only_function<Task<>(AuthenticationCallback)>;

  // Calls `handler` before it returns.
  void spawn(std::string_view peer_name, Handler handler);

  // Cancels the oldest unauthenticated connection of the host that has the most. Returns false if
  // all hosts together have so few that they may be the current handshakes of ordinary clients.
  bool evict_connection();

  void cancel_all() { tasks_.cancel_all(); }
  size_t size() const { return tasks_.size() - evicted_count_; }

 private:
  struct Connection;
  using ConnectionList = std::list<Connection*>;  // Oldest first.

  Task<> run_connection(std::string host, Handler handler);
  void remove_unauthenticated(Connection& connection);

  std::map<std::string, ConnectionList> unauthenticated_by_host_;
  size_t unauthenticated_count_ = 0;
  size_t evicted_count_ = 0;  // Of the Tasks in `tasks_`.
  uint64_t next_serial_ = 0;
  TaskScope tasks_;
};

}  // namespace caldera
