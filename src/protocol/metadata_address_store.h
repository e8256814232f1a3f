#pragma once

#include <functional>
#include <vector>

#include "runtime/network.h"

namespace caldera {

// Keeps the addresses of the cluster group across restarts of this process, for all of its
// ClusterClients. Only set the members before the first of them exists.
struct MetadataAddressStore {
  static MetadataAddressStore& get_instance() {
    static MetadataAddressStore instance;
    return instance;
  }

  std::vector<Address> stored_addresses;  // Tried after the configured ones, until the first view.
  // Receives the addresses in each new layout, on any thread.
  std::function<void(const std::vector<Address>&)> store_addresses;
};

}  // namespace caldera
