#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/identity.h"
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

class Network;
class Stream;

// Recreates a detached Stream on the Network of another thread.
using DetachedStream = std::move_only_function<std::unique_ptr<Stream>(Network&)>;

// A reliable, ordered byte stream. Destruction closes it and may discard queued output.
class Stream {
 public:
  virtual ~Stream() = default;

  // Copies received bytes to `destination` without waiting, and returns their count, which is 0 if
  // none have arrived. Fails with kUnavailable once the stream has ended in either direction.
  virtual Result<size_t> read_available(MutableByteSpan destination) = 0;

  // Resumes when read_available() may return bytes or an error. Call it after a result of 0.
  virtual Task<> wait_readable() = 0;

  // Queues `buffer`, which must not be modified afterwards. All output of one loop iteration is
  // sent together. The caller bounds the queue with get_queued_bytes() or wait_writable().
  virtual void write(Buffer buffer) = 0;

  virtual size_t get_queued_bytes() const = 0;

  // Whether the peer's host has acknowledged all sent bytes. Its process need not have read them.
  virtual bool is_output_acknowledged() const = 0;

  // Asks the host not to retransmit output once the stream is destroyed or its process has exited.
  virtual void enable_abortive_close() {}

  // Resumes when at most `queued_bytes_limit` bytes are queued, or the stream has failed.
  virtual Task<> wait_writable(size_t queued_bytes_limit) = 0;

  // Sends the queued output, after which the peer reads the end of the stream. Input continues. No
  // write() may follow.
  virtual Task<> end_output() = 0;

  // Sends the queued output and gives up the connection, with any unread input. Only destruction
  // is valid afterwards.
  virtual Task<Result<DetachedStream>> detach() = 0;

  virtual std::string get_peer_name() const = 0;

  // Valid once a byte has been read. A Network without authentication trusts every peer.
  virtual Identity get_peer_identity() const { return {}; }

  // Fails the stream, before it sends any later output, unless the peer has one of `roles`.
  virtual void require_peer_role(RoleSet /*roles*/) {}

  // Fills `destination`.
  Task<Status> read_exactly(MutableByteSpan destination);

  // Ends the output, and discards input until the peer ends it or `timeout` has passed. Destroying
  // a socket that has unread input resets it, and the peer may then lose the last output.
  Task<> close_gracefully(Duration timeout);
};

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
