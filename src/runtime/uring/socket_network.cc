#include "runtime/uring/socket_network.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/uring/release_wait.h"
#include "runtime/uring/socket_stream.h"

namespace caldera::uring {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel caps it at net.core.somaxconn.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
constexpr Duration kConnectionAttemptDelay = 250ms;  // As in RFC 8305.

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get_value(), level, name, &value, sizeof(value));
}

// Accepted sockets inherit the options of their listener.
Result<FileDescriptor> create_socket(int family, int flags) {
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
  if (!socket.is_open()) {
    return make_system_error(errno, "create socket");
  }
  if (family != AF_UNIX) {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  }
  if (family == AF_INET6) {
    set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  return socket;
}

// Debian's /etc/hosts maps the machine's own name to 127.0.1.1. Other machines resolve that name to
// an address that is not known here, so its listener accepts connections on all addresses.
Result<SocketAddress> resolve_listen_address(const Address& address) {
  constexpr std::string_view kOwnNameIp = "127.0.1.1";
  ASSIGN_OR_RETURN(SocketAddressList candidates, resolve_address_blocking(address));
  const auto is_own_name_ip = [&](const SocketAddress& candidate) {
    return convert_to_address(candidate).host == kOwnNameIp;
  };
  if (!convert_numeric_address(address) && std::ranges::any_of(candidates, is_own_name_ip)) {
    const char* const wildcard = create_socket(AF_INET6, 0) ? "::" : "0.0.0.0";
    ASSIGN_OR_RETURN(candidates, convert_numeric_address({wildcard, address.port}));
  }
  return candidates.front();
}

// Removes the socket file at `path` if the process that bound it has gone.
void remove_stale_socket(const std::string& path, const SocketAddress& address) {
  std::error_code error;
  const Result<FileDescriptor> probe = create_socket(AF_UNIX, SOCK_NONBLOCK);
  if (probe && std::filesystem::is_socket(path, error) &&
      ::connect(probe->get_value(), address.get_pointer(), address.length) != 0 &&
      errno == ECONNREFUSED) {
    std::filesystem::remove(path, error);
  }
}

// Connecting to an unused local port in the ephemeral range can pick that port as the source.
bool is_connected_to_itself(const FileDescriptor& socket, const SocketAddress& target) {
  SocketAddress local;
  return target.get_family() != AF_UNIX &&
         ::getsockname(socket.get_value(), local.get_pointer(), &local.length) == 0 &&
         convert_to_address(local) == convert_to_address(target);
}

// The highest quarter of the descriptors is kept for the files and connections that the process
// opens itself. The kernel always assigns the lowest free one.
Status check_unreserved_descriptor(const FileDescriptor& socket) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const FileDescriptor lowest(::fcntl(socket.get_value(), F_DUPFD_CLOEXEC, 0));
  if (!lowest.is_open() || std::cmp_greater_equal(lowest.get_value(), limit.rlim_cur / 4 * 3)) {
    return make_system_error(EMFILE, "accept connection");
  }
  return {};
}

class SocketListener final : public Listener {
 public:
  SocketListener(Ring& ring, FileDescriptor socket, Address address)
      : ring_(ring),
        socket_(std::make_shared<FileDescriptor>(std::move(socket))),
        address_(std::move(address)) {}

  // Releases the address at once, although a cancelled poll keeps the socket open a little longer.
  ~SocketListener() override {
    if (address_.is_unix_socket()) {
      ::unlink(address_.host.c_str());
    }
    ::shutdown(socket_->get_value(), SHUT_RDWR);
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (true) {
      CO_RETURN_IF_ERROR(check_unreserved_descriptor(*socket_));
      SocketAddress peer;
      FileDescriptor socket(
          ::accept4(socket_->get_value(), peer.get_pointer(), &peer.length, SOCK_CLOEXEC));
      if (socket.is_open()) {
        co_return std::make_unique<SocketStream>(
            ring_, std::move(socket),
            format_address(address_.is_unix_socket() ? address_ : convert_to_address(peer)));
      }
      if (errno != EAGAIN && errno != ECONNABORTED) {
        co_return make_system_error(errno, "accept connection");
      }
      co_await ring_.wait_readable(socket_->get_value(), socket_);
    }
  }

  Address get_address() const override { return address_; }

 private:
  Ring& ring_;
  std::shared_ptr<FileDescriptor> socket_;
  Address address_;
};

// Stores the result of `attempt` in `socket`, unless another attempt has succeeded.
Task<> run_connection_attempt(Task<Result<FileDescriptor>> attempt,
                              Result<FileDescriptor>& socket) {
  Result<FileDescriptor> result = co_await attempt;
  if (!socket) {
    socket = std::move(result);
  }
}

}  // namespace

Result<std::unique_ptr<Listener>> SocketNetwork::listen(const Address& address) {
  ASSIGN_OR_RETURN(SocketAddress local, resolve_listen_address(address));
  ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(local.get_family(), SOCK_NONBLOCK));
  const auto bind_socket = [&] {
    if (address.is_unix_socket()) {
      remove_stale_socket(address.host, local);
    }
    return ::bind(socket.get_value(), local.get_pointer(), local.length) == 0;
  };
  // bind() gives the file of a Unix socket the mode of the descriptor, without the umask.
  if ((address.is_unix_socket() && ::fchmod(socket.get_value(), 0660) != 0) ||
      !acquire_when_released(bind_socket) || ::listen(socket.get_value(), kListenBacklog) != 0 ||
      ::getsockname(socket.get_value(), local.get_pointer(), &local.length) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, fmt::format("listen on {}", address));
  }
  const uint16_t port = address.is_unix_socket() ? 0 : convert_to_address(local).port;
  return std::make_unique<SocketListener>(ring_, std::move(socket), Address{address.host, port});
}

Task<Result<std::unique_ptr<Stream>>> SocketNetwork::connect_starting_at(Address address,
                                                                         size_t first_index) {
  Result<SocketAddressList> targets = co_await resolver_.resolve_address(address);
  if (!targets) {
    co_return make_error(ErrorCode::kUnavailable, "{}", targets.error());
  }
  if (!targets->empty()) {
    std::ranges::rotate(*targets,
                        targets->begin() + static_cast<ptrdiff_t>(first_index % targets->size()));
  }
  Result<FileDescriptor> socket = co_await connect_any_socket(*targets);
  if (!socket) {
    co_return make_error(ErrorCode::kUnavailable, "{} ({})", socket.error(), address);
  }
  co_return std::make_unique<SocketStream>(ring_, *std::move(socket), format_address(address));
}

Task<Result<FileDescriptor>> SocketNetwork::connect_any_socket(SocketAddressList targets) {
  Result<FileDescriptor> socket = make_error(ErrorCode::kUnavailable, "targets is empty");
  TaskScope attempts;
  for (size_t index = 0; !socket && (index < targets.size() || !attempts.empty()); ++index) {
    if (index < targets.size()) {
      attempts.spawn(run_connection_attempt(connect_socket(targets[index]), socket));
    }
    if (!attempts.empty()) {
      co_await attempts.wait_for_next(get_time() + kConnectionAttemptDelay);
    }
  }
  co_return socket;
}

Task<Result<FileDescriptor>> SocketNetwork::connect_socket(SocketAddress target) {
  struct Attempt {
    FileDescriptor socket;
    SocketAddress target;
  };
  const auto attempt = std::make_shared<Attempt>();
  attempt->target = target;
  CO_ASSIGN_OR_RETURN(attempt->socket, create_socket(target.get_family(), 0));
  const int descriptor = attempt->socket.get_value();
  if (source_ && source_->get_family() == target.get_family()) {
    set_option(attempt->socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (::bind(descriptor, source_->get_pointer(), source_->length) != 0) {
      co_return make_system_error(errno, "bind to source_host");
    }
  }
  io_uring_sqe entry{};
  io_uring_prep_connect(&entry, descriptor, attempt->target.get_pointer(), target.length);
  int result = co_await ring_.execute_entry(entry, attempt);
  if (result == 0 && is_connected_to_itself(attempt->socket, target)) {
    result = -ECONNREFUSED;
  }
  if (result < 0) {
    co_return make_system_error(-result, "connect");
  }
  co_return std::move(attempt->socket);
}

}  // namespace caldera::uring
