// The X.509 identities of a cluster: one certificate authority, and one certificate for each node
// or client.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/identity.h"

namespace caldera::rpc {

// All fields are PEM text.
struct Credentials {
  std::string private_key;
  std::string certificate;
  std::string authority_certificate;  // Peers must present a certificate that it signed.
};

// Returns the self-signed credentials of a new cluster's certificate authority.
Result<Credentials> generate_authority();

// Returns new credentials that `authority` signs. `name` has 1 to 64 bytes and is informational.
// `hosts` are the DNS names and IP addresses for which HTTPS clients accept the certificate.
Result<Credentials> issue_credentials(const Credentials& authority, std::string_view name,
                                      Role role, std::span<const std::string> hosts = {});

// Returns the serial number and the role in the certificate.
Result<Identity> read_identity(const Credentials& credentials);

// Returns whether clients accept the certificate for `host`, a DNS name or an IP address.
bool certifies_host(const Credentials& credentials, const std::string& host);

// Returns the `hosts` with which the certificate was issued.
std::vector<std::string> list_certified_hosts(const Credentials& credentials);

// Returns the contents of a credentials file.
std::string format_credentials(const Credentials& credentials);

// Reads a file with the contents of format_credentials().
Result<Credentials> load_credentials(const std::filesystem::path& path);

}  // namespace caldera::rpc
