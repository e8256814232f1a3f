#pragma once

#include "runtime/network.h"
#include "simulation/protocol_monitor.h"

namespace caldera::simulation {

// Shows the RPC calls on each outgoing connection to a ProtocolMonitor, without changing them.
class MonitoredNetwork final : public Network {
 public:
  MonitoredNetwork(Network& network, ProtocolMonitor& monitor)
      : network_(network), monitor_(monitor) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return network_.listen(address);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override;

 private:
  Network& network_;
  ProtocolMonitor& monitor_;
};

}  // namespace caldera::simulation
