// A relay is a process on a hypervisor that serves one attachment on a Unix socket. Its files are
// NAME.json, NAME.gateways, NAME.cluster, NAME.guests, NAME.sock, NAME.fds, NAME.pid and NAME.log
// in the relay directory.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "nbd/uri.h"

namespace caldera::relay {

inline constexpr std::string_view kSystemRelayDirectory = "/var/lib/caldera-relay";

// Returns $CALDERA_RELAY_DIRECTORY, or kSystemRelayDirectory for root, or a directory in $HOME.
std::filesystem::path get_relay_directory();

// Creates the directory, and excludes other changes to it for the lifetime of the result.
Result<FileDescriptor> lock_relay_directory();

inline constexpr const char* kConfigExtension = ".json";
inline constexpr const char* kRemovedConfigExtension = ".removed";

// A mapped device connects with the export name "N:TOKEN", where TOKEN is unique and hexadecimal.
inline constexpr char kDeviceTokenSeparator = ':';
inline constexpr size_t kDeviceTokenLength = 16;

struct RelayConfig {
  // One for each attach on this host. The local export "N" is the Nth, and "" is the last
  // one that is not revoked.
  std::vector<std::string> uris;
  std::string authority_certificate;  // PEM text. May be empty if no URI uses TLS.
  uid_t socket_owner = geteuid();

  // Fails with kNotFound.
  Result<nbd::Uri> find_uri(const std::string& export_name = {}) const;
};

struct Relay {
  // The name is the same on every host, as the live migration of a libvirt domain requires. The
  // read-only URIs of an attachment have their own relay, because a domain gets a relay's last URI.
  // The name depends on the attachment's secret, so it is no other cluster's.
  static Result<Relay> from_uri(const nbd::Uri& uri, bool is_read_only);

  // The name in releases up to 0.4.0. Clusters that use one address in turn have the same names.
  static Result<Relay> from_uri_address(const nbd::Uri& uri, bool is_read_only);

  // Returns the one of those two that serves `uri` on this host, or will. A new relay gets the
  // older name if `may_have_older_settings`, so that a domain with its path can migrate to this
  // host.
  static Result<Relay> select_for_uri(const nbd::Uri& uri, bool is_read_only,
                                      bool may_have_older_settings);

  // Returns the relays that have a file with `extension`, running or not, sorted by name.
  static std::vector<Relay> list_all(const char* extension = kConfigExtension);

  std::filesystem::path get_config_path() const { return get_path(kConfigExtension); }
  std::filesystem::path get_removed_config_path() const {
    return get_path(kRemovedConfigExtension);
  }
  std::filesystem::path get_gateways_path() const { return get_path(".gateways"); }
  std::filesystem::path get_cluster_tag_path() const { return get_path(".cluster"); }
  std::filesystem::path get_guests_path() const { return get_path(".guests"); }
  std::filesystem::path get_legacy_guests_path() const { return get_path(".writers"); }
  std::filesystem::path get_descriptor_store_path() const { return get_path(".fds"); }
  std::filesystem::path get_socket_path() const { return get_path(".sock"); }
  std::filesystem::path get_pid_path() const { return get_path(".pid"); }
  std::filesystem::path get_log_path() const { return get_path(".log"); }

  // Fails with kNotFound if there is none.
  Result<RelayConfig> load_config() const;
  Status store_config(const RelayConfig& config) const;
  Result<Address> load_gateway_address() const;
  // The other gateways that may serve its URIs. The list is a hint, so errors are ignored.
  std::vector<std::string> load_known_gateways() const;
  void store_known_gateways(const std::vector<std::string>& addresses) const;
  // Keeps the known ones first, because `addresses` may be those of an old attach.
  void add_known_gateways(const std::vector<std::string>& addresses) const;
  // See nbd/refusal.h. Empty if no gateway has named its cluster. Errors are ignored.
  std::string load_cluster_tag() const;
  void store_cluster_tag(const std::string& tag) const;
  // Returns the symbolic links that point at the socket.
  std::vector<std::filesystem::path> list_socket_links() const;
  // Returns the empty path unless one of them is that of a volume.
  std::filesystem::path find_volume_link() const;
  Status set_socket_owner(uid_t owner) const;
  void remove_process_files() const;
  void remove_files() const;

  std::string name;

 private:
  std::filesystem::path get_path(const char* extension) const {
    return get_relay_directory() / (name + extension);
  }
};

}  // namespace caldera::relay
