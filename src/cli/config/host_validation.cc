#include "cli/config/host_validation.h"

#include <arpa/inet.h>

#include <regex>

#include "protocol/failure_domain.h"

namespace caldera::cli {
namespace {

constexpr size_t kMaxHostLength = 254;  // Of a DNS name with its trailing dot.

// The resolver reads 10.0.1.010 as 10.0.1.8 and 10.0.120 as 10.0.0.120, like inet_aton().
bool resembles_ipv4_address(const std::string& host) {
  static const std::regex kPattern(R"([0-9.]+|\d+\.\d+\.\d+\.[^.]*|.*\.\d+)");
  in_addr address;
  return inet_aton(host.c_str(), &address) != 0 || std::regex_match(host, kPattern);
}

}  // namespace

Status validate_host(const std::string& host) {
  static const std::regex kNamePattern(R"([-\w]+(\.[-\w]+)*\.?)");
  in6_addr address;
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      inet_pton(AF_INET6, host.substr(0, host.find('%')).c_str(), &address) == 1) {
    return {};
  }
  if (host.size() > kMaxHostLength || !std::regex_match(host, kNamePattern)) {
    return make_error(ErrorCode::kInvalidArgument, "an IP address or a DNS name, not {:?}", host);
  }
  if (resembles_ipv4_address(host)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an IPv4 address of 4 numbers from 0 to 255 without leading zeros, not {:?}",
                      host);
  }
  return {};
}

bool is_loopback_host(const std::string& host) {
  const std::string name = canonicalize_domain_name(host);
  in_addr address;
  return name == "localhost" || name == "::1" ||
         (inet_pton(AF_INET, name.c_str(), &address) == 1 &&
          ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

}  // namespace caldera::cli
