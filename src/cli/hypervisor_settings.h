// Disk settings under which a guest sees every fault that ends by itself as a slow disk.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace caldera::cli {

struct HypervisorArguments {
  std::optional<std::string> format;
  std::optional<std::string> user;
  std::optional<uint32_t> disk_index;

  bool is_any_set() const { return format.value_or("uri") != "uri" || user || disk_index; }
};

// Adds the options of `arguments` other than --format.
void add_hypervisor_options(Command& command, HypervisorArguments& arguments);

// For the commands that read URIs from stdin.
void add_failover_address_option(Command& command, std::vector<std::string>& addresses);
Status validate_failover_addresses(const std::vector<std::string>& addresses);

// Fails unless a relay can serve the URI `text`.
Status validate_relay_uri(const std::string& text, const std::string& authority_certificate);

struct HypervisorDisk {
  std::string uri;
  bool is_read_only = false;
  std::string serial;                           // May be empty.
  std::vector<std::string> failover_addresses;  // In case the URI's gateway is down.
  bool is_new_client = true;                    // No other host has received `uri`.
};

// Asks the gateways of each URI, and prints a notice if none answers. That is kUnavailable instead
// if the URI would become the last one of a volume's libvirt domain, because it may be read-only.
Result<std::vector<HypervisorDisk>> query_disks(const std::vector<std::string>& uris,
                                                const std::string& authority_certificate,
                                                const std::vector<std::string>& failover_addresses);

class HypervisorSettings {
 public:
  // Fails unless `arguments` name the format qemu or libvirt, and a user that can own a socket.
  static Result<HypervisorSettings> create(const GlobalOptions& options,
                                           const HypervisorArguments& arguments);

  // Makes the relays of this host serve `disks`, and prints for each a line of QEMU arguments,
  // quoted for a shell, or a <disk> element. `authority_certificate` verifies TLS gateways.
  Status start_relays_and_print(const std::vector<HypervisorDisk>& disks,
                                const std::string& authority_certificate) const;

 private:
  bool is_for_libvirt_ = false;
  size_t first_disk_index_ = 0;
  std::optional<uid_t> socket_owner_;
};

}  // namespace caldera::cli
