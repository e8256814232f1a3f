#include "runtime/uring/resolver.h"

#include <mutex>

#include "runtime/uring/blocking_call.h"

namespace caldera::uring {
namespace {

constexpr Duration kLookupCacheDuration = 5s;
constexpr Duration kPrefetchRetryDelay = 30s;

// How long a name that has a last known address waits for its lookup.
constexpr Duration kRefreshTimeout = 50ms;

// Thread-safe.
class LastKnownAddresses {
 public:
  // Never destroyed, because lookup threads may outlive static objects.
  static LastKnownAddresses& get_instance() {
    static LastKnownAddresses& instance = *new LastKnownAddresses;
    return instance;
  }

  // Blocks the thread.
  Status refresh_host(const std::string& host) {
    ASSIGN_OR_RETURN(SocketAddressList addresses, resolve_address_blocking({.host = host}));
    const std::scoped_lock lock(mutex_);
    addresses_[host] = std::move(addresses);
    return {};
  }

  // The result has no ports, and is empty if no lookup of `host` has succeeded.
  SocketAddressList find_addresses(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    const auto position = addresses_.find(host);
    return position == addresses_.end() ? SocketAddressList() : position->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, SocketAddressList> addresses_;
};

bool is_host_known(const std::string& host) {
  return !LastKnownAddresses::get_instance().find_addresses(host).empty();
}

}  // namespace

Task<Result<SocketAddressList>> Resolver::resolve_address(const Address& address) {
  if (auto numeric = convert_numeric_address(address); numeric || address.is_unix_socket()) {
    co_return numeric;
  }
  const Lookup lookup = start_lookup(address.host);
  if (is_host_known(address.host)) {
    co_await run_until_deadline(lookup.status.wait(), lookup.start_time + kRefreshTimeout);
  } else {
    CO_RETURN_IF_ERROR(co_await lookup.status.wait());
  }
  SocketAddressList addresses = LastKnownAddresses::get_instance().find_addresses(address.host);
  for (SocketAddress& resolved : addresses) {
    resolved.set_port(address.port);
  }
  co_return addresses;
}

void Resolver::prefetch_address(const Address& address) {
  if (!address.is_unix_socket() && !is_host_known(address.host) &&
      !convert_numeric_address(address) && prefetch_hosts_.insert(address.host).second &&
      prefetch_hosts_.size() == 1) {
    scope_.spawn(run_prefetches());
  }
}

Resolver::Lookup Resolver::start_lookup(const std::string& host) {
  const auto [position, is_new] = lookups_.try_emplace(host, Lookup());
  if (is_new) {
    scope_.spawn(run_lookup(host, position->second.status));
  }
  return position->second;
}

Task<> Resolver::run_lookup(std::string host, Future<Status> status) {
  status.set_value(co_await run_blocking_call<void>(
      ring_, [host] { return LastKnownAddresses::get_instance().refresh_host(host); }));
  co_await sleep_for(kLookupCacheDuration);
  lookups_.erase(host);
}

Task<> Resolver::run_prefetches() {
  while (true) {
    for (auto host = prefetch_hosts_.begin(); host != prefetch_hosts_.end();) {
      const bool is_known = is_host_known(*host) || co_await start_lookup(*host).status.wait();
      host = is_known ? prefetch_hosts_.erase(host) : std::next(host);
    }
    if (prefetch_hosts_.empty()) {
      co_return;
    }
    co_await sleep_for(kPrefetchRetryDelay);
  }
}

}  // namespace caldera::uring
