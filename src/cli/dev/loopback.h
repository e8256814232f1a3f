// The loopback addresses of local clusters.
#pragma once

#include <cstdint>
#include <string>

#include "base/file_descriptor.h"
#include "runtime/network.h"

namespace caldera::cli {

// A row is the addresses that share their first three octets.
inline constexpr uint32_t kHostsPerRow = 250;

// One of the /21 networks from 127.16.0.0 to 127.254.248.0, with 8 rows.
struct Subnet {
  static constexpr uint32_t kCount = (255 - 16) * 32;

  uint32_t index = 0;

  // `host_index` is below 8 * kHostsPerRow.
  std::string get_host(uint32_t host_index) const;
};

struct SubnetReservation {
  Subnet subnet;
  FileDescriptor socket;  // Excludes other callers of reserve_subnet() while it is open.
};

// Reserves a subnet in which no process listens on `port`. The choice is random, which makes a
// collision with a stopped cluster unlikely.
Result<SubnetReservation> reserve_subnet(uint16_t port);

// Whether a socket listens on the local IPv4 `address`. It sends no packet, so a firewall or a
// stopped process does not affect it.
bool has_listener(const Address& address);

}  // namespace caldera::cli
