#pragma once

#include <functional>
#include <span>

#include "base/assert.h"
#include "runtime/network.h"

namespace caldera::simulation {

struct Request {
  std::string_view host;  // Of the server.
  uint16_t method_id;
  std::string_view body;
  std::string_view payload;
};

// It is destroyed without a call if the connection ends before the response.
using ResponseObserver = std::move_only_function<void(const Result<std::string_view>& body)>;

// Returns the function to call with the response, or an empty one.
using RequestObserver = std::function<ResponseObserver(const Request& request)>;

template <typename Message>
Message parse_message(std::string_view body) {
  Message message;
  CALDERA_ASSERT(message.ParseFromArray(body.data(), body.size()));
  return message;
}

// Shows the RPC calls on each outgoing connection to `observers`, without changing them.
class MonitoredNetwork final : public Network {
 public:
  MonitoredNetwork(Network& network, std::span<const RequestObserver> observers)
      : network_(network), observers_(observers) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return network_.listen(address);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override;

 private:
  Network& network_;
  std::span<const RequestObserver> observers_;
};

}  // namespace caldera::simulation
