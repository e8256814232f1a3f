#include "runtime/network.h"

#include <boost/container_hash/hash.hpp>
#include <charconv>

namespace caldera {

Result<Address> parse_address(std::string_view text) {
  if (text.starts_with('/')) {
    return Address{.host = std::string(text)};
  }
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos) {
    std::string_view host = text.substr(0, separator);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) {
      host = host.substr(1, host.size() - 2);
    }
    Address address{.host = std::string(host)};
    const auto [end, error] =
        std::from_chars(text.begin() + separator + 1, text.end(), address.port);
    if (error == std::errc() && end == text.end() && !host.empty() &&
        (has_brackets || !host.contains(':'))) {
      return address;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address {:?}: expected HOST:PORT with a port up to 65535", text);
}

std::string format_address(const Address& address) {
  if (address.is_unix_socket()) {
    return address.host;
  }
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

size_t hash_value(const Address& address) {
  size_t hash = address.port;
  boost::hash_combine(hash, address.host);
  return hash;
}

void Network::add_revocations(const Revocations& revocations) {
  are_revocations_loaded_ = true;
  if (!revocations_.includes(revocations)) {
    revocations_.merge(revocations);
    disconnect_revoked_peers();
  }
}

}  // namespace caldera
