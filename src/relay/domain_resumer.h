#pragma once

#include <atomic>
#include <string>
#include <thread>

namespace caldera::relay {

// A libvirt domain loses its connection if its relay had no descriptor store, as in release 0.3.0,
// or if both processes were killed. libvirt 9.0 then pauses it at its next request. This resumes
// the domains whose disk at `socket_path` has failed, until shortly after record_reconnection().
class DomainResumer {
 public:
  explicit DomainResumer(const std::string& socket_path);

  // Call when no running domain lacks its connection.
  void record_reconnection() { has_reconnected_ = true; }

 private:
  std::atomic<bool> has_reconnected_ = false;
  std::jthread thread_;
};

}  // namespace caldera::relay
