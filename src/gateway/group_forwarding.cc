#include "gateway/group_forwarding.h"

#include "base/log.h"
#include "nbd/forwarding.h"
#include "protocol/export_name.h"
#include "protocol/holder_methods.h"
#include "protocol/volume_move.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Backoff kConnectBackoff{5ms, 200ms};
constexpr Duration kHolderPollInterval = 1s;
// Less than the shortest timeout of a relay for the reply to GO.
constexpr Duration kUnreachableHolderTimeout = 10s;
// Longer than a holder's last report can outlive a fault, so the end of a fault of all members
// moves nothing.
constexpr Duration kIsolatedHolderTimeout = 10s;

// Returns the address of the other member that holds `export_name`, which is empty if it is
// unknown. If none does, this member has taken the attachment over, or its secret is not current.
Task<std::optional<std::string>> find_holder(nbd::DeviceOpener& open_device,
                                             const std::string& export_name) {
  const auto device = co_await open_device(export_name);
  co_return has_error(device, ErrorCode::kConflict) ? std::optional(device.error().detail)
                                                    : std::nullopt;
}

// For a client that waits in its handshake, so this member takes over as soon as it may.
Task<> wait_for_holder_change(nbd::DeviceOpener& open_device, const std::string& export_name,
                              std::string holder) {
  do {
    co_await sleep_for(kConnectBackoff.max_delay);
  } while (co_await find_holder(open_device, export_name) == holder);
}

template <typename Response>
Task<Result<Response>> send_holder_request(ClusterClient& cluster, const GatewayOptions& options,
                                           rpc::Method<proto::HolderRequest, Response> method,
                                           std::string export_name, std::string holder,
                                           proto::HolderRequest request = {}) {
  CO_ASSIGN_OR_RETURN(const ExportName name, parse_export_name(export_name));
  request.set_holder_address(std::move(holder));
  request.set_client(name.client.value);
  proto::OpenAttachmentRequest& sender = *request.mutable_sender();
  sender.set_secret(name.secret);
  sender.set_gateway(options.name);
  sender.set_group(options.group.name);
  sender.set_nbd_address(options.group.member_address);
  for (AttachmentLocation location(name);;) {
    sender.set_attachment(location.get_attachment().value);
    Result<Response> response = co_await cluster.call_shard(location.get_shard(), method, request);
    if (response || !location.follow_redirect(response.error())) {
      co_return response;
    }
  }
}

// A holder whose host has failed does not close its connections. An open would also show that, but
// it can take the volume from a running holder. It is the only query that release 0.2.0 answers.
// This also replaces a holder that reaches too few storage nodes, while this member reaches enough.
Task<> wait_for_holder_failure(ClusterClient& cluster, StorageAccessProbe& probe,
                               const GatewayOptions& options, nbd::DeviceOpener& open_device,
                               const std::string& export_name, std::string holder) {
  Instant replacement_time = Instant::max();
  for (bool is_serving = true; is_serving;) {
    co_await sleep_for(kHolderPollInterval);
    bool is_holder_isolated = false;
    if (const auto response = co_await send_holder_request(cluster, options, methods::kCheckHolder,
                                                           export_name, holder)) {
      is_serving = response->is_serving();
      is_holder_isolated = is_serving && response->is_storage_isolated();
    } else {
      is_serving = co_await find_holder(open_device, export_name) == holder;
    }
    if (!is_holder_isolated || co_await probe.measure_storage_isolation()) {
      replacement_time = Instant::max();
    } else if (get_time() < replacement_time) {
      replacement_time = std::min(replacement_time, get_time() + kIsolatedHolderTimeout);
    } else if (co_await send_holder_request(cluster, options, methods::kReplaceHolder, export_name,
                                            holder)) {
      log_warning("holder without storage access replaced", {{"holder", holder}});
    }
  }
}

void log_verification_failure(const std::string& holder, const auto& result) {
  if (has_error(result, ErrorCode::kPermissionDenied)) {
    log_warning("NBD server not verified", {{"server", holder}, {"error", result.error()}});
  }
}

// Returns null if `holder` does not answer.
Task<std::unique_ptr<Stream>> connect_to_holder(Network& network, const TlsStarter& start_tls,
                                                std::string holder,
                                                const nbd::Handshake& handshake) {
  const Result<Address> address = parse_address(holder);
  if (!address) {
    co_return nullptr;
  }
  auto stream = co_await run_until_deadline(
      nbd::replay_handshake(network, *address, handshake, start_tls), get_time() + kConnectTimeout);
  if (stream) {
    log_verification_failure(holder, *stream);
  }
  co_return stream && *stream ? **std::move(stream) : nullptr;
}

// Runs `task` until it ends or `holder_change` does.
Task<> run_until_holder_change(Task<> task, Task<> holder_change) {
  TaskScope tasks;
  tasks.spawn(std::move(holder_change));
  tasks.spawn(std::move(task));
  if (tasks.size() == 2) {
    co_await tasks.wait_for_next();
  }
}

}  // namespace

Task<std::optional<OpenedDevice>> forward_to_holder(Network& network, ClusterClient& cluster,
                                                    StorageAccessProbe& probe,
                                                    const GatewayOptions& options, Stream& client,
                                                    nbd::Handshake handshake,
                                                    nbd::DeviceOpener open_device) {
  if (handshake.forwarder.empty()) {
    handshake.forwarder = options.group.member_address;
  }
  std::optional<std::string> previous_holder;
  Instant deadline;
  size_t failure_count = 0;
  while (auto device = co_await nbd::run_until_hangup(open_device(handshake.export_name), client)) {
    if (!has_error(*device, ErrorCode::kConflict)) {
      co_return device;
    }
    const std::string holder = device->error().detail;
    if (std::exchange(previous_holder, holder) != holder) {
      deadline = get_time() + kUnreachableHolderTimeout;
    }
    std::optional<std::unique_ptr<Stream>> server;
    co_await run_until_holder_change(
        store_result(connect_to_holder(network, options.start_forwarding_tls, holder, handshake),
                     server),
        wait_for_holder_change(open_device, handshake.export_name, holder));
    if (server && *server) {
      log_info("NBD connection forwarded", {{"peer", client.get_peer_name()}, {"holder", holder}});
      co_await run_until_holder_change(nbd::relay_streams(client, **server),
                                       wait_for_holder_failure(cluster, probe, options, open_device,
                                                               handshake.export_name, holder));
      log_verification_failure(holder, (*server)->peek_input());
      co_return std::nullopt;
    }
    if (server && get_time() >= deadline) {
      // The fault may be this member's own.
      if (co_await probe.measure_storage_isolation()) {
        co_return std::nullopt;
      }
      const auto replacement = co_await nbd::run_until_hangup(
          send_holder_request(cluster, options, methods::kReplaceHolder, handshake.export_name,
                              holder),
          client);
      if (!replacement || !*replacement) {
        log_warning("NBD connection not forwarded", {{"peer", client.get_peer_name()},
                                                     {"holder", holder},
                                                     {"error", "the holder is unreachable"}});
        co_return std::nullopt;
      }
      log_warning("unreachable holder replaced", {{"holder", holder}});
    } else if (server) {
      co_await sleep_for(kConnectBackoff.get_delay(++failure_count));
    }
  }
  co_return std::nullopt;
}

Task<> report_storage_isolation(ClusterClient& cluster, const GatewayOptions& options,
                                std::string export_name) {
  proto::HolderRequest request;
  request.set_reports_storage_isolation(true);
  std::ignore =
      co_await send_holder_request(cluster, options, methods::kCheckHolder, std::move(export_name),
                                   options.group.member_address, std::move(request));
}

}  // namespace caldera
