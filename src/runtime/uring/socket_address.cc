#include "runtime/uring/socket_address.h"

#include <netdb.h>
#include <sys/un.h>

#include <array>
#include <cstring>

#include "base/scope_exit.h"

namespace caldera::uring {
namespace {

Result<SocketAddressList> convert_unix_path(const std::string& path) {
  SocketAddress address{.length = sizeof(sockaddr_un)};
  auto& unix_address = reinterpret_cast<sockaddr_un&>(address.storage);
  if (path.size() >= sizeof(unix_address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "socket path {} has {} bytes, limit is {}", path,
                      path.size(), sizeof(unix_address.sun_path) - 1);
  }
  unix_address.sun_family = AF_UNIX;
  path.copy(unix_address.sun_path, path.size());
  return SocketAddressList{address};
}

Result<SocketAddressList> look_up_address(const Address& address, int flags) {
  if (address.is_unix_socket()) {
    return convert_unix_path(address.host);
  }
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const std::string port = std::to_string(address.port);
  if (const int error = ::getaddrinfo(address.host.c_str(), port.c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kUnavailable, "resolve host {:?}: {}", address.host,
                      ::gai_strerror(error));
  }
  const ScopeExit free_entries([&] { ::freeaddrinfo(entries); });
  SocketAddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& converted = addresses.emplace_back();
    converted.length = entry->ai_addrlen;
    std::memcpy(&converted.storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

}  // namespace

void SocketAddress::set_port(uint16_t port) {
  (get_family() == AF_INET ? reinterpret_cast<sockaddr_in&>(storage).sin_port
                           : reinterpret_cast<sockaddr_in6&>(storage).sin6_port) = htons(port);
}

Result<SocketAddressList> convert_numeric_address(const Address& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<SocketAddressList> resolve_address_blocking(const Address& address) {
  return look_up_address(address, 0);
}

Address convert_to_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{"0"};
  ::getnameinfo(address.get_pointer(), address.length, host.data(), host.size(), port.data(),
                port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {.host = host.data(), .port = static_cast<uint16_t>(std::stoi(port.data()))};
}

}  // namespace caldera::uring
