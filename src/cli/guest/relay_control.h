// Starts and stops the relays of this host. The caller holds lock_relay_directory().
#pragma once

#include "cli/guest/relay_files.h"

namespace caldera::cli {

// How a local client reaches a volume. Neither field is a secret.
struct RelayEndpoint {
  std::string socket_path;
  std::string export_name;
};

// Adds `uri` to the relay of its attachment, which it creates and starts if necessary. Without
// `socket_owner`, the calling user gets the socket. The user of a running guest keeps it: that
// suffices for root, and is kConflict for any other user.
Result<RelayEndpoint> add_relay_uri(const std::string& uri,
                                    const std::string& authority_certificate,
                                    std::optional<uid_t> socket_owner);

// Starts those that are not running, and returns when they listen. After a failure, it still starts
// the others. With the package's units, systemd runs the processes.
Status start_relays(const std::vector<Relay>& relays);

// Fails with kConflict if a client is connected, unless `is_forced`.
Status stop_relay(const Relay& relay, bool is_forced);

}  // namespace caldera::cli
