#include "gateway/process_lock.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "base/checksum.h"

namespace caldera {
namespace {

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

}  // namespace

// The lock is an abstract socket address. Unlike a file, it cannot be deleted while it is held.
Result<ProcessLock> ProcessLock::acquire(std::string_view name) {
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) {
    return make_file_error("read", kBootIdPath);
  }
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "caldera-gateway-{:08x}", compute_checksum(to_bytes(name)));
  uint64_t namespace_cookie = 0;
  socklen_t cookie_size = sizeof(namespace_cookie);
  if (::bind(socket.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      ::getsockopt(socket.get_value(), SOL_SOCKET, SO_NETNS_COOKIE, &namespace_cookie,
                   &cookie_size) != 0) {
    return make_file_error("lock the abstract socket", &address.sun_path[1]);
  }
  return ProcessLock{fmt::format("{}/{}/{}", boot_id, namespace_cookie, name), std::move(socket)};
}

}  // namespace caldera
