#include "nbd/connector.h"

#include <algorithm>

#include "base/log.h"
#include "nbd/client_negotiation.h"
#include "nbd/refusal.h"
#include "runtime/backoff.h"

namespace caldera::nbd {
namespace {

constexpr Backoff kConnectBackoff{.min_delay = 50ms, .max_delay = 1s};
// Applies while the URI's server does not answer, so that a restarted one is found soon.
constexpr Duration kMaxUnansweredConnectDelay = 150ms;
constexpr Duration kGreetingTimeout = 5s;
// A member that is cut from its cluster never answers GO. Each expiry doubles the timeout, for a
// volume that is slow to open.
constexpr Duration kMinOpenTimeout = 15s;
constexpr Duration kMaxOpenTimeout = 40s;

// An attempt that has neither succeeded nor failed is joined by the next address after this time.
// The first gateway that opens a volume keeps it, so the URI's gateway gets the longest.
constexpr Duration kFirstConnectionStartDelay = 2s;
constexpr Duration kReconnectionStartDelay = 700ms;
constexpr Duration kFailoverStartDelay = 300ms;

// No gateway has an export with this name.
constexpr std::string_view kUnknownExportName = "caldera-probe";

Task<Status> select_allocation_context(Stream& stream, std::string export_name) {
  CO_RETURN_IF_ERROR(co_await negotiate_option(stream, Option::kStructuredReply, {}));
  std::string payload;
  append_record(payload, BigUint32(export_name.size()));
  payload += export_name;
  append_record(payload, BigUint32(1));
  append_record(payload, BigUint32(kAllocationContextName.size()));
  payload += kAllocationContextName;
  co_return co_await negotiate_option(stream, Option::kSetMetaContext, std::move(payload));
}

}  // namespace

struct Connector::Race {
  Instant deadline;
  size_t address_count = 0;
  std::optional<Result<Connection>> result;
  size_t failed_address_count = 0;
  size_t expired_address_count = 0;
  WaitQueue changed;
};

Connector::Connector(Network& network, Uri uri, TlsStarter start_tls,
                     bool selects_allocation_context, std::optional<KnownGateways> gateways)
    : network_(network),
      uri_(std::move(uri)),
      start_tls_(std::move(start_tls)),
      selects_allocation_context_(selects_allocation_context),
      gateways_(std::move(gateways)),
      open_timeout_(kMinOpenTimeout) {
  CALDERA_ASSERT(!uri_.uses_tls || start_tls_);
}

Task<Result<Connector::Connection>> Connector::connect(Instant deadline) {
  return race_addresses(list_addresses(),
                        holder_.empty() ? kFirstConnectionStartDelay : kReconnectionStartDelay,
                        deadline);
}

Task<Result<ExportInfo>> Connector::query_export(Instant deadline) {
  export_option_ = Option::kInfo;
  CO_ASSIGN_OR_RETURN(const Connection connection, co_await connect(deadline));
  co_return connection.client->get_info();
}

Task<Result<ExportInfo>> Connector::query_export_sequentially(Duration timeout) {
  export_option_ = Option::kInfo;
  CO_ASSIGN_OR_RETURN(const Connection connection,
                      co_await race_addresses(list_addresses(), timeout, get_time() + timeout));
  co_return connection.client->get_info();
}

Task<Result<Connector::Connection>> Connector::connect_to_other_gateway(
    const Connection& connection, size_t round) {
  const Route& route = connection.get_route().value();
  const std::string& silent_gateway = connection.is_forwarded() ? route.forwarder : route.holder;
  std::vector<std::string> addresses = list_addresses();
  const bool has_silent_gateway = std::erase(addresses, silent_gateway) > 0;
  if (!addresses.empty()) {
    std::ranges::rotate(addresses,
                        addresses.begin() + static_cast<ptrdiff_t>(round % addresses.size()));
  }
  if (has_silent_gateway) {
    addresses.push_back(silent_gateway);
  }
  skip_address();
  return race_addresses(std::move(addresses), kFailoverStartDelay, Instant::max());
}

Task<Result<Connector::Connection>> Connector::connect_to_holder(Duration timeout) {
  const auto attempt = [](Connector& self, std::string address) -> Task<Result<Connection>> {
    const bool uses_tls = self.uses_tls_;
    CO_ASSIGN_OR_RETURN(auto stream, co_await self.open_stream(address, uses_tls));
    co_return co_await self.open_export(std::move(stream), address, uses_tls);
  };
  return run_handshake_step(attempt(*this, holder_), timeout);
}

// A URI whose address the cluster does not know may lead through a tunnel, which must not be left.
bool Connector::can_follow_route(const Connection& connection) const {
  const std::optional<Route>& route = connection.get_route();
  return route && (connection.address != uri_address_ || uri_address_ == route->holder ||
                   uri_address_ == route->forwarder || uri_address_ == route->group_address);
}

bool Connector::can_fail_over(const Connection& connection) const {
  return can_follow_route(connection) &&
         (list_addresses().size() > 1 || !connection.get_route()->group_address.empty());
}

std::vector<std::string> Connector::list_addresses() const {
  std::vector<std::string> addresses;
  const auto add_address = [&](const std::string& address) {
    if (!address.empty() && std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  };
  add_address(holder_);
  add_address(uri_address_);
  if (gateways_) {
    std::ranges::for_each(gateways_->addresses, add_address);
  }
  return addresses;
}

Task<Result<Connector::Connection>> Connector::race_addresses(std::vector<std::string> addresses,
                                                              Duration start_delay,
                                                              Instant deadline) {
  Race race{.deadline = deadline, .address_count = addresses.size()};
  TaskScope attempts;
  for (size_t index = 0; index < addresses.size() && !race.result; ++index) {
    const size_t failure_count = race.failed_address_count;
    attempts.spawn(repeat_attempts(addresses[index], race));
    // If two addresses are silent, the shard is more likely to be the cause than their gateways.
    const Instant next_start_time =
        std::min(deadline, get_time() + start_delay * static_cast<int>(index + 1 - failure_count));
    while (!race.result && race.failed_address_count == failure_count &&
           get_time() < next_start_time) {
      co_await race.changed.wait_until(next_start_time);
    }
  }
  while (!race.result && race.expired_address_count < addresses.size()) {
    co_await race.changed.wait();
  }
  if (!race.result) {
    co_return make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", uri_.address,
                         last_error_);
  }
  co_return *std::move(race.result);
}

Task<> Connector::repeat_attempts(std::string address, Race& race) {
  const bool is_uri_address = address == uri_address_;
  bool uses_tls = uses_tls_;
  for (size_t attempt_count = 1; get_time() < race.deadline; ++attempt_count) {
    const Instant start_time = get_time();
    Duration retry_delay = kConnectBackoff.get_delay(attempt_count);
    Result<Connection> connection;
    if (auto stream = co_await open_stream(address, uses_tls)) {
      connection = co_await open_export(*std::move(stream), address, uses_tls);
    } else {
      connection = std::unexpected(stream.error());
      retry_delay =
          is_uri_address ? std::min(retry_delay, kMaxUnansweredConnectDelay) : retry_delay;
    }
    race.failed_address_count += !connection && attempt_count == 1 ? 1 : 0;
    // Any address may belong to another cluster by now, whose refusal means nothing. One from an
    // unknown cluster counts only if no other gateway has accepted the export either.
    const RefusalSource source =
        connection ? RefusalSource::kNone
                   : classify_refusal(connection.error(), gateways_ ? gateways_->cluster_tag : "");
    // A peer of an older release that has left the group may refuse valid exports too.
    const bool is_revoked =
        source == RefusalSource::kOwnCluster ||
        (source == RefusalSource::kUnknown && race.failed_address_count == race.address_count &&
         (is_uri_address || address == holder_));
    if (connection || is_revoked) {
      if (!race.result) {
        race.result = connection
                          ? std::move(connection)
                          : make_error(ErrorCode::kPermissionDenied, "{}", connection.error());
      }
      race.changed.notify_all();
      co_return;
    }
    const Error& error = connection.error();
    // A gateway in the other mode cannot forward a connection, so all others are tried first.
    if (!uri_.uses_tls && start_tls_ && race.failed_address_count == race.address_count) {
      uses_tls =
          uses_tls ? error.code != ErrorCode::kUnsupported : error.detail == kRefusedWithoutTls;
    }
    const bool is_new_error = is_uri_address
                                  ? std::exchange(last_error_, error.message) != error.message
                                  : attempt_count == 1;
    // A query returns the error at its deadline instead.
    if (is_new_error && error.code == ErrorCode::kPermissionDenied &&
        export_option_ == Option::kGo) {
      log_warning("NBD server not verified", {{"server", address}, {"error", error}});
    }
    address_index_ += is_uri_address ? 1 : 0;
    race.changed.notify_all();
    co_await sleep_until(std::min(start_time + retry_delay, race.deadline));
  }
  ++race.expired_address_count;
  race.changed.notify_all();
}

Task<Result<std::unique_ptr<Stream>>> Connector::open_stream(std::string address, bool uses_tls) {
  CO_ASSIGN_OR_RETURN(Address server,
                      address == uri_address_ ? uri_.address : parse_address(address));
  CO_ASSIGN_OR_RETURN(auto stream,
                      co_await run_handshake_step(
                          connect_to_server(network_, std::move(server), kHandshakeFixedNewstyle,
                                            uses_tls ? start_tls_ : nullptr, address_index_),
                          kGreetingTimeout));
  // A write that the kernel retransmitted later could replace newer data of a shared attachment.
  stream->enable_abortive_close();
  co_return stream;
}

Task<Result<Connector::Connection>> Connector::open_export(std::unique_ptr<Stream> stream,
                                                           std::string address, bool uses_tls) {
  if (selects_allocation_context_) {
    CO_RETURN_IF_ERROR(co_await run_handshake_step(
        select_allocation_context(*stream, uri_.export_name), open_timeout_));
  }
  auto client = co_await run_handshake_step(
      Client::open_export(std::move(stream), {.export_name = uri_.export_name,
                                              .pending_option = export_option_,
                                              .is_liveness_requested = true,
                                              .is_route_requested = gateways_.has_value(),
                                              .is_serial_requested = gateways_.has_value(),
                                              .are_rate_limit_hints_requested = true}),
      open_timeout_);
  if (has_error(client, ErrorCode::kTimeout)) {
    open_timeout_ = std::min(2 * open_timeout_, kMaxOpenTimeout);
  }
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Client> opened_client, std::move(client));
  open_timeout_ = kMinOpenTimeout;
  Connection connection{std::move(opened_client), std::move(address)};
  // Only a gateway sends either, and it accepts only a secret of its own cluster.
  if (gateways_ && !connection.get_route() && connection.client->get_info().serial.empty()) {
    CO_RETURN_IF_ERROR(co_await run_handshake_step(
        check_rejects_unknown_export(connection.address, uses_tls), kMinOpenTimeout));
  }
  uses_tls_ = uses_tls;
  learn_cluster_tag(connection);
  learn_route(connection);
  co_return connection;
}

// A server that accepts every export name, as nbdkit does, serves another disk than the URI's.
Task<Status> Connector::check_rejects_unknown_export(std::string address, bool uses_tls) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await open_stream(address, uses_tls));
  const auto client = co_await Client::open_export(
      std::move(stream),
      {.export_name = std::string(kUnknownExportName), .pending_option = Option::kInfo});
  if (client) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "{} is no gateway: it accepts the export name {:?}", address,
                         kUnknownExportName);
  }
  co_return has_error(client, ErrorCode::kNotFound) ? Status() : std::unexpected(client.error());
}

void Connector::learn_cluster_tag(const Connection& connection) {
  const std::string tag = extract_cluster_tag(connection.client->get_info().serial);
  if (gateways_ && !tag.empty() && std::exchange(gateways_->cluster_tag, tag) != tag &&
      gateways_->store_cluster_tag) {
    gateways_->store_cluster_tag(tag);
  }
}

void Connector::learn_route(const Connection& connection) {
  if (!gateways_ || !can_follow_route(connection)) {
    return;
  }
  const Route& route = connection.get_route().value();
  holder_ = route.holder;
  std::vector<std::string> addresses = route.peers;
  addresses.push_back(route.holder);
  // A gateway that has started during an outage of the cluster group knows no peers.
  if (!route.peers.empty() && std::exchange(gateways_->addresses, addresses) != addresses &&
      gateways_->store_addresses) {
    gateways_->store_addresses(addresses);
  }
}

}  // namespace caldera::nbd
