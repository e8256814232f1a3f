// Starts and stops the relays of this host. The caller holds lock_relay_directory().
#pragma once

#include "nbd/connector.h"
#include "relay/relay_files.h"

namespace caldera::relay {

// How a local client reaches a volume. Neither field is a secret.
struct RelayEndpoint {
  std::string socket_path;
  std::string export_name;
};

// Returns null for a plaintext `uri` without a valid `authority_certificate`.
Result<TlsStarter> create_tls_starter(const nbd::Uri& uri,
                                      const std::string& authority_certificate);

// Asks the gateway of `uri`, and then `gateways`. Fails like nbd::Connector::connect(). Without
// `gateways`, it makes one attempt, and fails like nbd::Client::query_export().
Result<nbd::ExportInfo> query_export(const std::string& uri,
                                     const std::string& authority_certificate,
                                     std::optional<nbd::KnownGateways> gateways, Duration timeout);

// Adds `uri` to `relay`, which it creates and starts if necessary. Without `socket_owner`, the
// calling user gets the socket. The user of a running guest keeps it: that suffices for root, and
// is kConflict for any other user.
Result<RelayEndpoint> add_uri_to_relay(const Relay& relay, const std::string& uri,
                                       const std::string& authority_certificate,
                                       std::optional<uid_t> socket_owner);

// Points the symbolic link of the volume `serial` at the socket of `relay`, whose attachment must
// be current, and returns its path. Fails with kConflict while a guest of the previous target runs,
// which would reconnect as a new guest although it is revoked.
Result<std::string> link_volume_socket(const Relay& relay, const std::string& serial,
                                       bool is_read_only);

// Returns the socket path of `named_relay`, which it makes a symbolic link if that is not `relay`.
Result<std::string> link_relay_socket(const Relay& relay, const Relay& named_relay);

// Starts those that are not running, and returns when they listen. After a failure, it still starts
// the others. With the package's units, systemd runs the processes.
Status start_relays(const std::vector<Relay>& relays);

// Replaces their processes one at a time, and stops at the first failure.
Status restart_relays(const std::vector<Relay>& relays);

// Fails with kConflict if a guest is connected or may own the volume, unless `is_forced`.
Status stop_relay(const Relay& relay, bool is_forced);

}  // namespace caldera::relay
