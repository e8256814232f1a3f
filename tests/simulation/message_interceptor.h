#pragma once

#include <functional>
#include <optional>

#include "simulation/cluster.h"

namespace caldera::simulation {

// An RPC request to a metadata or storage node, or its response. It arrives only when `deliver` is
// called, and only if its sender has not closed the connection by then.
struct InterceptedMessage {
  std::string client_host;
  std::string server_host;
  bool is_request = false;
  uint16_t method_id = 0;      // For a forwarded request and its response, the inner method.
  std::string request_body;    // Empty for a response.
  std::optional<Error> error;  // Of a response.
  std::function<void()> deliver;
};

// Passes each RPC message to a handler, which may delay and reorder them, until it is destroyed.
// The responses to earlier requests are not intercepted, and the messages between metadata nodes
// only if `includes_metadata_peers`.
class MessageInterceptor {
 public:
  using Handler = std::function<void(InterceptedMessage)>;

  MessageInterceptor(Cluster& cluster, Handler handler, bool includes_metadata_peers = false);
  MessageInterceptor(const MessageInterceptor&) = delete;
  MessageInterceptor& operator=(const MessageInterceptor&) = delete;
  ~MessageInterceptor();

 private:
  using Connection = std::shared_ptr<SimulatedConnection>;

  void split_frames(const Connection& connection, size_t side, Buffer bytes);
  void intercept_frame(const Connection& connection, size_t side, const Buffer& frame);

  SimulatedLinks& links_;
  Handler handler_;
  bool includes_metadata_peers_;
  std::set<std::string> metadata_hosts_;
  std::set<std::string> storage_hosts_;
  std::map<std::pair<Connection, uint64_t>, uint16_t> method_ids_;  // By request identifier.
};

}  // namespace caldera::simulation
