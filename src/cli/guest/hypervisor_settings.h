// Disk settings under which a guest sees every fault that ends by itself as a slow disk.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace caldera::cli {

struct HypervisorArguments {
  std::optional<std::string> format;
  std::optional<std::string> user;
};

inline constexpr const char* kQemuUserDescription =
    "The user that runs QEMU (default: you, or libvirt-qemu for libvirt)";

class HypervisorSettings {
 public:
  // Fails unless `arguments` name the format qemu or libvirt, and a user that can own a socket.
  static Result<HypervisorSettings> create(const GlobalOptions& options,
                                           const HypervisorArguments& arguments);

  // Makes the relays of this host serve `uris`, and prints for each a line of QEMU arguments,
  // quoted for a shell, or a <disk> element. `authority_certificate` verifies TLS gateways.
  Status start_relays_and_print(const std::vector<std::string>& uris,
                                const std::string& authority_certificate) const;

 private:
  bool is_for_libvirt_ = false;
  std::optional<uid_t> socket_owner_;
};

}  // namespace caldera::cli
