#include "gateway/gateway_process.h"

#include <algorithm>
#include <future>
#include <thread>

#include "base/log.h"
#include "gateway/gateway.h"
#include "gateway/nbd_acceptor.h"
#include "gateway/volume_activity.h"
#include "protocol/activity_methods.h"
#include "rpc/server.h"
#include "rpc/tls_network.h"
#include "runtime/uring/event_loop.h"

namespace caldera {
namespace {

// Each thread batches by itself, so more threads raise the cost of a write.
// journal/gateway-threads.md has the measurements.
constexpr size_t kMaxDefaultThreadCount = 3;

// An event loop with TLS for traffic between nodes.
struct NodeLoop {
  static Result<NodeLoop> create(const GatewayProcessOptions& options) {
    NodeLoop result;
    ASSIGN_OR_RETURN(result.loop, EventLoop::create({.source_host = options.source_host}));
    ASSIGN_OR_RETURN(result.tls,
                     rpc::TlsNetwork::create(result.loop->get_network(), options.credentials));
    return result;
  }

  Runtime get_runtime() const { return {*tls, loop->get_random()}; }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<rpc::TlsNetwork> tls;
};

// A thread that runs a Gateway from start() until destruction.
class GatewayThread {
 public:
  ~GatewayThread() {
    if (loop_ != nullptr) {
      loop_->post([this] { stop_requested_.notify_all(); });
    }
  }

  Status start(const GatewayProcessOptions& options, size_t index, size_t count) {
    thread_ = std::jthread([=, this] { run(options, index, count); });
    return started_.get_future().get();
  }

  void add_connection(DetachedStream stream, nbd::Handshake handshake) {
    loop_->post([this, stream = std::move(stream), handshake = std::move(handshake)]() mutable {
      gateway_->add_connection(stream(loop_->get_network()), std::move(handshake));
    });
  }

 private:
  void run(const GatewayProcessOptions& options, size_t index, size_t count) {
    const Result<NodeLoop> node = NodeLoop::create(options);
    if (!node) {
      started_.set_value(std::unexpected(node.error()));
      return;
    }
    GatewayOptions share = options.gateway;
    share.write_buffer_size /= count;
    share.read_cache_size /= count;
    share.map_cache_size /= count;
    Gateway gateway(node->get_runtime(), node->loop->get_network(), std::move(share), index, count);
    loop_ = node->loop.get();
    gateway_ = &gateway;
    TaskScope heartbeats;
    if (index == 0) {
      heartbeats.spawn(gateway.send_heartbeats(options.advertised_nbd_address));
    }
    started_.set_value({});
    loop_->run(serve_until_stopped());
  }

  Task<> serve_until_stopped() {
    co_await stop_requested_.wait();
    co_await gateway_->stop();
  }

  EventLoop* loop_ = nullptr;
  Gateway* gateway_ = nullptr;
  WaitQueue stop_requested_;
  std::promise<Status> started_;
  std::jthread thread_;
};

Task<> pass_to_owner(std::span<GatewayThread> threads, std::unique_ptr<Stream> stream,
                     nbd::Handshake handshake) {
  auto detached =
      co_await run_until_deadline(stream->detach(), get_time() + nbd::kDefaultHandshakeTimeout);
  if (detached && *detached) {
    GatewayThread& owner = threads[get_owner_thread(handshake.export_name, threads.size())];
    owner.add_connection(**std::move(detached), std::move(handshake));
  }
}

}  // namespace

Status run_gateway_process(GatewayProcessOptions options) {
  TlsStarter start_tls;
  if (options.requires_nbd_tls) {
    ASSIGN_OR_RETURN(start_tls, rpc::create_server_tls_starter(options.credentials));
    ASSIGN_OR_RETURN(options.gateway.start_forwarding_tls,
                     rpc::create_client_tls_starter(options.credentials));
  }
  ASSIGN_OR_RETURN(const NodeLoop node, NodeLoop::create(options));
  std::vector<std::unique_ptr<Listener>> listeners;
  for (const Address& address : options.nbd_addresses) {
    ASSIGN_OR_RETURN(listeners.emplace_back(), node.loop->get_network().listen(address));
  }
  // The RPC address is bound last, so a listener on it implies the NBD listeners.
  rpc::Server counter_server(node.get_runtime());
  counter_server.handle(methods::kGetVolumeActivity, get_volume_activity);
  RETURN_IF_ERROR(counter_server.listen(options.rpc_address));

  std::vector<GatewayThread> threads(
      options.thread_count != 0
          ? options.thread_count
          : std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxDefaultThreadCount));
  for (size_t index = 0; index < threads.size(); ++index) {
    RETURN_IF_ERROR(threads[index].start(options, index, threads.size()));
  }
  TaskScope acceptors;
  for (std::unique_ptr<Listener>& listener : listeners) {
    const bool is_local = listener->get_address().is_unix_socket();
    acceptors.spawn(accept_nbd_clients(std::move(listener),
                                       std::bind_front(pass_to_owner, std::span(threads)),
                                       is_local ? nullptr : start_tls));
  }
  log_info("gateway started: name={:?} nbd_address={} thread_count={}", options.gateway.name,
           options.advertised_nbd_address, threads.size());
  node.loop->run(node.loop->wait_for_termination_signal());
  return {};
}

}  // namespace caldera
