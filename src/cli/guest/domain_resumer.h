#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "nbd/relay.h"

namespace caldera::cli {

// libvirt 9.0 cannot make QEMU wait for a relay that was killed, and pauses the domain at its next
// request. This resumes the domains of the previous relay process, until they have reconnected.
class DomainResumer {
 public:
  // It omits a guest that has yet to claim the disk, because its first write may be outdated.
  DomainResumer(const nbd::RelayWriters& writers, const std::string& socket_path);

  // `process` is a result of identify_process().
  void record_connection(const std::string& process);

 private:
  struct Domain {
    std::atomic<bool> has_reconnected = false;
    std::jthread thread;
  };

  std::map<std::string, Domain> domains_;  // By process.
};

}  // namespace caldera::cli
