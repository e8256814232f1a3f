#include "runtime/network.h"

#include <array>
#include <boost/container_hash/hash.hpp>
#include <charconv>

#include "runtime/task_scope.h"

namespace caldera {
namespace {

Task<Status> end_output_and_discard_input(Stream& stream) {
  co_await stream.end_output();
  for (std::array<std::byte, 4096> discarded;;) {
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(discarded));
    co_await yield_to_loop();
  }
}

}  // namespace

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

Task<Status> Stream::read_exactly(MutableByteSpan destination) {
  while (!destination.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t byte_count, read_available(destination));
    if (byte_count == 0) {
      co_await wait_readable();
    }
    destination = destination.subspan(byte_count);
  }
  co_return Status();
}

Task<> Stream::close_gracefully(Duration timeout) {
  co_await run_until_deadline(end_output_and_discard_input(*this), get_time() + timeout);
}

}  // namespace caldera
