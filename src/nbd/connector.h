#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "nbd/client.h"

namespace caldera::nbd {

// The other gateways that may serve a URI, as an earlier Route has listed them.
struct KnownGateways {
  std::vector<std::string> addresses;
  std::function<void(const std::vector<std::string>&)> store_addresses;  // May be null.
  std::string cluster_tag;                                               // See nbd/refusal.h.
  std::function<void(const std::string&)> store_cluster_tag;             // May be null.
};

template <typename T>
Task<Result<T>> run_handshake_step(Task<Result<T>> step, Duration timeout) {
  auto result = co_await run_until_deadline(std::move(step), get_time() + timeout);
  if (!result) {
    co_return make_error(ErrorCode::kTimeout, "no reply in the handshake for {} s", timeout / 1s);
  }
  co_return *std::move(result);
}

// Opens connections to the export of a URI, at its address or at the gateways that it has learned.
// The cluster decides which gateway holds the volume, so no attempt takes it from a running one.
class Connector {
 public:
  struct Connection {
    std::shared_ptr<Client> client;
    std::string address;

    const std::optional<Route>& get_route() const { return client->get_info().route; }
    bool is_forwarded() const { return get_route() && !get_route()->forwarder.empty(); }
  };

  // Without `gateways`, it requests no Route, and uses only the address of `uri`. With
  // `start_tls`, a plaintext `uri` uses TLS once only gateways that require it remain.
  Connector(Network& network, Uri uri, TlsStarter start_tls, bool selects_allocation_context,
            std::optional<KnownGateways> gateways);

  // Starts at the last holder. Fails with kPermissionDenied if the export is revoked, and with
  // kUnavailable after `deadline`.
  Task<Result<Connection>> connect(Instant deadline);

  // Like connect(), but no gateway enters the transmission phase. Call nothing else afterwards.
  Task<Result<ExportInfo>> query_export(Instant deadline);

  // Like query_export(), but tries an address only after all earlier ones have failed. A gateway
  // that is silent may be paused, and a query at another one would take its volume.
  Task<Result<ExportInfo>> query_export_sequentially(Duration timeout);

  // Like connect() without a deadline, but prefers the gateways that `connection` does not use.
  // Each `round` starts at another one.
  Task<Result<Connection>> connect_to_other_gateway(const Connection& connection, size_t round);

  // Makes one attempt, which also updates the known gateways.
  Task<Result<Connection>> connect_to_holder(Duration timeout);

  // Whether the Route of `connection` has addresses that this client may use.
  bool can_follow_route(const Connection& connection) const;

  // Whether a new connection may reach a gateway other than that of `connection`.
  bool can_fail_over(const Connection& connection) const;

  // The next attempt at the URI's host name starts at its next IP address.
  void skip_address() { ++address_index_; }

  void record_error(const std::string& message) { last_error_ = message; }
  const Uri& get_uri() const { return uri_; }
  Duration get_open_timeout() const { return open_timeout_; }

 private:
  struct Race;

  std::vector<std::string> list_addresses() const;
  Task<Result<Connection>> race_addresses(std::vector<std::string> addresses, Duration start_delay,
                                          Instant deadline);
  Task<> repeat_attempts(std::string address, Race& race);
  Task<Result<std::unique_ptr<Stream>>> open_stream(std::string address, bool uses_tls);
  Task<Result<Connection>> open_export(std::unique_ptr<Stream> stream, std::string address,
                                       bool uses_tls);
  Task<Status> check_rejects_unknown_export(std::string address, bool uses_tls);
  void learn_cluster_tag(const Connection& connection);
  void learn_route(const Connection& connection);

  Network& network_;
  Uri uri_;
  std::string uri_address_ = format_address(uri_.address);
  TlsStarter start_tls_;
  bool uses_tls_ = uri_.uses_tls;  // As of the last connection.
  bool selects_allocation_context_;
  Option export_option_ = Option::kGo;
  std::optional<KnownGateways> gateways_;
  std::string holder_;        // Empty until a Route has been learned.
  size_t address_index_ = 0;  // Advances when a server is silent, or fails a handshake.
  Duration open_timeout_;
  std::string last_error_;
};

}  // namespace caldera::nbd
