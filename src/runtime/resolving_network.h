#pragma once

#include "runtime/network.h"

namespace caldera {

// A Network in which a host name can have several IP addresses.
class ResolvingNetwork : public Network {
 public:
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) final {
    return connect_starting_at(std::move(address), 0);
  }

  // Tries the IP address at `first_index` modulo their count first, so that a caller can avoid a
  // server that accepts connections and does not serve them.
  virtual Task<Result<std::unique_ptr<Stream>>> connect_starting_at(Address address,
                                                                    size_t first_index) = 0;
};

// Ignores `first_index` unless `network` is a ResolvingNetwork.
inline Task<Result<std::unique_ptr<Stream>>> connect_starting_at(Network& network, Address address,
                                                                 size_t first_index) {
  auto* const resolving_network = dynamic_cast<ResolvingNetwork*>(&network);
  return resolving_network != nullptr
             ? resolving_network->connect_starting_at(std::move(address), first_index)
             : network.connect(std::move(address));
}

}  // namespace caldera
