#include "cli/dev/loopback.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <random>

namespace caldera::cli {
namespace {

constexpr uint32_t kRowCount = 8;
constexpr uint32_t kMaxAttemptCount = 64;

// Any fixed port that no node uses, outside the range of ephemeral ports.
constexpr uint16_t kReservationPort = 7399;

// With `shares_address`, only a listening socket conflicts, and this one blocks no listener.
// Fails with kConflict if the address is in use.
Result<FileDescriptor> bind_socket(const Address& address, bool shares_address) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    return make_system_error(errno, "socket");
  }
  FileDescriptor result(descriptor);
  const int reuse_flag = shares_address ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &reuse_flag, sizeof(reuse_flag));
  sockaddr_in native{.sin_family = AF_INET, .sin_port = htons(address.port)};
  inet_pton(AF_INET, address.host.c_str(), &native.sin_addr);
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&native), sizeof(native)) == 0) {
    return result;
  }
  if (errno == EADDRINUSE) {
    return make_error(ErrorCode::kConflict, "address {} is in use", address);
  }
  return make_system_error(errno, fmt::format("cannot bind {}", address));
}

bool has_any_listener(Subnet subnet, uint16_t port) {
  for (uint32_t host_index = 0; host_index < kRowCount * kHostsPerRow; ++host_index) {
    if (has_listener({subnet.get_host(host_index), port})) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::string Subnet::get_host(uint32_t host_index) const {
  return fmt::format("127.{}.{}.{}", 16 + index / 32,
                     index % 32 * kRowCount + host_index / kHostsPerRow,
                     host_index % kHostsPerRow + 1);
}

bool has_listener(const Address& address) {
  return has_error(bind_socket(address, true), ErrorCode::kConflict);
}

Result<SubnetReservation> reserve_subnet(uint16_t port) {
  std::random_device random;
  for (uint32_t attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Subnet subnet{random() % Subnet::kCount};
    Result<FileDescriptor> socket = bind_socket({subnet.get_host(0), kReservationPort}, false);
    if (socket && !has_any_listener(subnet, port)) {
      return SubnetReservation{subnet, *std::move(socket)};
    }
    if (!socket && socket.error().code != ErrorCode::kConflict) {
      return std::unexpected(socket.error());
    }
  }
  return make_error(ErrorCode::kConflict,
                    "no free loopback subnet: a process listens on port {} or {} of all addresses",
                    port, kReservationPort);
}

}  // namespace caldera::cli
