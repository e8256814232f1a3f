#include "support/simulated_network.h"

namespace caldera {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedLinks& links, std::string host, Address address)
      : links_(links), host_(std::move(host)), address_(std::move(address)) {
    links_.listeners_.emplace(address_, this);
  }
  ~SimulatedListener() override { links_.listeners_.erase(address_); }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (backlog_.empty()) {
      co_await connection_arrived_.wait();
    }
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }

  Address get_address() const override { return address_; }
  const std::string& get_host() const { return host_; }

  // Returns the client's side of a new connection.
  std::unique_ptr<Stream> create_connection(const std::string& client_host) {
    const auto connection = std::make_shared<SimulatedConnection>(links_, client_host, host_);
    backlog_.push_back(connection->create_stream(1));
    connection_arrived_.notify_all();
    return connection->create_stream(0);
  }

 private:
  SimulatedLinks& links_;
  std::string host_;
  Address address_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  WaitQueue connection_arrived_;
};

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const Address& address) {
  Address bound_address = address;
  if (address.host.empty() || address.host == "0.0.0.0") {
    bound_address.host = host_;
  }
  if (address.port == 0 && !address.is_unix_socket()) {
    bound_address.port = kFirstEphemeralPort;
    while (links_.listeners_.contains(bound_address)) {
      ++bound_address.port;
    }
  }
  if (links_.listeners_.contains(bound_address)) {
    return make_error(ErrorCode::kIo, "listen on {}: address already in use", bound_address);
  }
  return std::make_unique<SimulatedListener>(links_, host_, bound_address);
}

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(Address address) {
  const std::string peer = resolve_host(address);
  co_await sleep_for(links_.draw_latency(host_, peer) + links_.draw_latency(peer, host_));
  while (links_.is_blocked(host_, peer) || links_.is_blocked(peer, host_)) {
    co_await links_.link_unblocked_.wait();
  }
  const auto listener = links_.listeners_.find(address);
  if (listener == links_.listeners_.end()) {
    co_return make_error(ErrorCode::kUnavailable, "connect to {}: connection refused", address);
  }
  co_return listener->second->create_connection(host_);
}

std::string SimulatedNetwork::resolve_host(const Address& address) const {
  const auto listener = links_.listeners_.find(address);
  return listener == links_.listeners_.end() ? address.host : listener->second->get_host();
}

}  // namespace caldera
