#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "relay/relay_files.h"

namespace caldera::relay {

// A libvirt domain loses its connection if its relay had no descriptor store, as in release 0.3.0,
// or if both processes were killed. libvirt 9.0 then pauses it at its next request. This resumes
// the domains whose disk at `relay` has failed, until shortly after record_reconnection().
class DomainResumer {
 public:
  explicit DomainResumer(const Relay& relay);

  // Call when no running domain lacks its connection.
  void record_reconnection() { has_reconnected_ = true; }

 private:
  std::atomic<bool> has_reconnected_ = false;
  std::jthread thread_;
};

}  // namespace caldera::relay
