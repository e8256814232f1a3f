#include "gateway/gateway_process.h"

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/scope_exit.h"
#include "gateway/gateway.h"
#include "gateway/nbd_acceptor.h"
#include "gateway/process_lock.h"
#include "gateway/volume_activity.h"
#include "protocol/activity_methods.h"
#include "rpc/server.h"
#include "rpc/service_thread.h"
#include "runtime/disk_buffer_pool.h"
#include "runtime/uring/socket_network.h"

namespace caldera {
namespace {

// An idle background thread costs only its memory and its polls of the cluster view.
constexpr size_t kMaxDefaultThreadCount = 6;

// The main thread serves RPC, and has no view of its own.
Task<> forward_revocations(ClusterClient& cluster, const rpc::TlsLoop& main_node) {
  for (std::optional<Revocations> forwarded;; co_await cluster.wait_for_view(Instant::max())) {
    const Revocations& revocations = cluster.get_runtime().network.get_revocations();
    if (cluster.get_view_count() != 0 && !(forwarded && forwarded->includes(revocations))) {
      forwarded = revocations;
      main_node.loop->post(
          [&main_node, forwarded] { main_node.network->add_revocations(*forwarded); });
    }
  }
}

// Lets other threads send for the thread of `node`, and returns the deferral of its client input.
InputDeferral configure_sockets(const rpc::TlsLoop& node, size_t thread_count) {
  auto& network = dynamic_cast<uring::SocketNetwork&>(node.loop->get_network());
  if (thread_count > 1) {
    network.create_worker_pool(thread_count / 2);
  }
  return std::bind_front(&uring::InputPoller::defer_input, &network.create_input_poller());
}

struct VolumeService {
  VolumeService(const rpc::TlsLoop& node, const GatewayProcessOptions& options,
                BackgroundPool* background_pool, const rpc::TlsLoop* main_node)
      : gateway(node.get_runtime(), node.loop->get_network(), options.gateway,
                {*background_pool, options.thread_count > 1, node.get_executor(),
                 configure_sockets(node, options.thread_count)}) {
    ::pthread_setname_np(::pthread_self(), "volumes");
    tasks.spawn(gateway.send_heartbeats(options.advertised_nbd_address));
    tasks.spawn(forward_revocations(gateway.get_cluster(), *main_node));
  }

  Task<> stop() { return gateway.stop(); }

  DiskBufferPool cell_memory;
  Gateway gateway;
  TaskScope tasks;
};

struct BackgroundService {
  BackgroundService(const rpc::TlsLoop& node, const std::vector<Address>& metadata_addresses,
                    BackgroundPool* pool)
      : thread(node.get_runtime(), metadata_addresses, *pool, node.get_executor()) {
    ::pthread_setname_np(::pthread_self(), "background");
  }

  DiskBufferPool fragment_memory;
  BackgroundThread thread;
};

// Clients and forwarding members would refuse a gateway that otherwise reports itself healthy.
Status check_certified_hosts(const GatewayProcessOptions& options) {
  std::vector addresses{options.advertised_nbd_address};
  if (!options.gateway.group.name.empty()) {
    ASSIGN_OR_RETURN(addresses.emplace_back(), parse_address(options.gateway.group.address));
  }
  for (const Address& address : addresses) {
    if (!address.is_unix_socket() && !rpc::certifies_host(options.credentials, address.host)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "nbd_tls is required, but the certificate does not name the host {}: move "
                        "the credentials file away, and run 'caldera credentials create {} --role "
                        "gateway --hosts HOST,...' with the hosts of nbd_address and group_address",
                        address.host, options.gateway.name);
    }
  }
  return {};
}

}  // namespace

Status run_gateway_process(GatewayProcessOptions options) {
  options.gateway.group.member_address = format_address(options.advertised_nbd_address);
  TlsStarter start_tls;
  if (options.requires_nbd_tls) {
    RETURN_IF_ERROR(check_certified_hosts(options));
    ASSIGN_OR_RETURN(start_tls, rpc::create_server_tls_starter(options.credentials));
    ASSIGN_OR_RETURN(options.gateway.start_forwarding_tls,
                     rpc::create_client_tls_starter(options.credentials.authority_certificate));
  }
  ASSIGN_OR_RETURN(const rpc::TlsLoop node,
                   rpc::TlsLoop::create(options.credentials, options.source_host));
  std::vector<std::unique_ptr<Listener>> listeners;
  for (const Address& address : options.nbd_addresses) {
    ASSIGN_OR_RETURN(listeners.emplace_back(), node.loop->get_network().listen(address));
  }
  // The RPC address is bound last, so a listener on it implies the NBD listeners.
  rpc::Server counter_server(node.get_runtime(), {.requires_revocations = true});
  counter_server.handle(methods::kGetVolumeActivity,
                        std::bind_front(get_volume_activity, node.loop->get_clock().get_time()));
  RETURN_IF_ERROR(counter_server.listen(options.rpc_address));

  // The lock must outlive the volume thread.
  const Result<ProcessLock> lock =
      ProcessLock::acquire(fmt::format("{}/{}", options.gateway.name, options.gateway.rpc_address));
  if (lock) {
    options.gateway.process_lock_id = lock->id;
    options.gateway.process_nonce = node.get_runtime().random();
  } else {
    log_warning("a restart will wait for the read lease", {{"error", lock.error()}});
  }

  if (options.thread_count == 0) {
    options.thread_count =
        std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxDefaultThreadCount);
  }
  BackgroundPool background_pool;
  rpc::ServiceThread<VolumeService> volume_thread;
  std::vector<rpc::ServiceThread<BackgroundService>> background_threads(
      options.thread_count > 1 ? options.thread_count : 0);
  // No thread is destroyed while another may post to it.
  const ScopeExit stop_threads([&] {
    volume_thread.stop_loop();
    for (auto& thread : background_threads) {
      thread.stop_loop();
    }
  });
  RETURN_IF_ERROR(volume_thread.start(options.credentials, options.source_host, options,
                                      &background_pool, &node));
  for (auto& thread : background_threads) {
    RETURN_IF_ERROR(thread.start(options.credentials, options.source_host,
                                 options.gateway.metadata_addresses, &background_pool));
  }
  const ConnectionHandler adopt_connection =
      std::bind_front(&Gateway::adopt_connection, &volume_thread.get_service().gateway);
  TaskScope acceptors;
  for (std::unique_ptr<Listener>& listener : listeners) {
    const bool is_local = listener->get_address().is_unix_socket();
    acceptors.spawn(
        accept_nbd_clients(std::move(listener), adopt_connection, is_local ? nullptr : start_tls));
  }
  log_info("gateway started", {{"name", options.gateway.name, LogField::kQuoted},
                               {"nbd_address", options.advertised_nbd_address},
                               {"thread_count", options.thread_count}});
  node.loop->run(node.loop->wait_for_termination_signal());
  return {};
}

}  // namespace caldera
