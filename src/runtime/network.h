#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/identity.h"
#include "runtime/stream.h"
#include "runtime/task.h"

namespace caldera {

// A TCP endpoint, or a Unix socket if `host` is an absolute path.
struct Address {
  std::string host;
  uint16_t port = 0;

  bool is_unix_socket() const { return host.starts_with('/'); }
  friend auto operator<=>(const Address&, const Address&) = default;
};

// Parses "HOST:PORT", "[IPV6]:PORT" or "/PATH". Fails with kInvalidArgument.
Result<Address> parse_address(std::string_view text);
std::string format_address(const Address& address);
size_t hash_value(const Address& address);

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Stream>>> accept() = 0;

  // The bound address, which has the assigned port if port 0 was requested.
  virtual Address get_address() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;

  // Fails with kUnavailable. It has no timeout: an unreachable host may never answer.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(Address address) = 0;

  // Resolves a host name in the background, so that connect() can reach it during a DNS outage.
  virtual void prefetch_address(const Address& /*address*/) {}

  // Ends the connections of the peers in `revocations`, and refuses them from now on.
  void add_revocations(const Revocations& revocations);
  const Revocations& get_revocations() const { return revocations_; }
  // Whether add_revocations() has been called, even with an empty set.
  bool are_revocations_loaded() const { return are_revocations_loaded_; }

 private:
  virtual void disconnect_revoked_peers() {}

  Revocations revocations_;
  bool are_revocations_loaded_ = false;
};

}  // namespace caldera

template <>
struct fmt::formatter<caldera::Address> : fmt::formatter<std::string_view> {
  auto format(const caldera::Address& address, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(caldera::format_address(address), context);
  }
};
