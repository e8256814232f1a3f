#include "cli/machine_keys.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <boost/container_hash/hash.hpp>
#include <cstring>

#include "base/log.h"
#include "base/scope_exit.h"
#include "os/files.h"
#include "protocol/failure_domain.h"
#include "runtime/uring/socket_address.h"

namespace caldera::cli {
namespace {

constexpr size_t kMaxMachineKeyCount = 64;

bool is_loopback_ip(std::string_view ip) { return ip.starts_with("127.") || ip == "::1"; }

std::string format_canonical_ip(const uring::SocketAddress& address) {
  return canonicalize_domain_name(uring::convert_to_address(address).host);
}

std::vector<std::string> list_interface_ips() {
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) {
    log_warning("network interfaces not listed, so only `host` identifies this machine",
                {{"errno", errno}});
    return {};
  }
  const ScopeExit free_interfaces([&] { ::freeifaddrs(interfaces); });
  std::vector<std::string> ips;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family == AF_INET || family == AF_INET6) {
      uring::SocketAddress address;
      address.length = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
      std::memcpy(&address.storage, entry->ifa_addr, address.length);
      ips.push_back(format_canonical_ip(address));
    }
  }
  return ips;
}

}  // namespace

std::string resolve_canonical_host(const Address& address) {
  const Result<uring::SocketAddressList> resolved = uring::resolve_address_blocking(address);
  return resolved ? format_canonical_ip(resolved->front()) : canonicalize_domain_name(address.host);
}

std::vector<uint64_t> make_machine_keys(std::string_view boot_id, const std::string& advertised_ip,
                                        std::span<const std::string> interface_ips,
                                        bool has_explicit_host) {
  const auto make_key = [&](std::string_view ip) -> uint64_t {
    return boost::hash_value(std::pair(boot_id, ip));
  };
  std::vector keys{make_key(advertised_ip)};
  if (is_loopback_ip(advertised_ip)) {
    return has_explicit_host ? std::vector<uint64_t>() : keys;
  }
  for (const std::string& ip : interface_ips) {
    if (!is_loopback_ip(ip) && ip != advertised_ip && keys.size() < kMaxMachineKeyCount) {
      keys.push_back(make_key(ip));
    }
  }
  return keys;
}

std::vector<uint64_t> detect_machine_keys(const Address& advertised_address,
                                          bool has_explicit_host) {
  return make_machine_keys(read_file("/proc/sys/kernel/random/boot_id").value_or(""),
                           resolve_canonical_host(advertised_address), list_interface_ips(),
                           has_explicit_host);
}

}  // namespace caldera::cli
