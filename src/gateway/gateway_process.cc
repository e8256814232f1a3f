#include "gateway/gateway_process.h"

#include <algorithm>
#include <future>
#include <latch>
#include <thread>

#include "base/log.h"
#include "base/scope_exit.h"
#include "gateway/gateway.h"
#include "gateway/nbd_acceptor.h"
#include "gateway/volume_activity.h"
#include "protocol/activity_methods.h"
#include "rpc/server.h"
#include "rpc/tls_network.h"
#include "runtime/uring/event_loop.h"

namespace caldera {
namespace {

// More threads wake up for fewer requests each, which raises the cost of an operation.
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
  Executor get_executor() const { return std::bind_front(&EventLoop::post, loop.get()); }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<rpc::TlsNetwork> tls;
};

// A thread that creates a `Service` on its own loop, runs that loop, and destroys the service.
template <typename Service>
class ServiceThread {
 public:
  ~ServiceThread() {
    stop_loop();
    may_destroy_.count_down();
  }

  // Constructs the service from the thread's NodeLoop, `options` and `arguments`.
  Status start(const GatewayProcessOptions& options, auto... arguments) {
    thread_ = std::jthread([=, this] { run(options, arguments...); });
    return started_.get_future().get();
  }

  Service& get_service() const { return *service_; }
  EventLoop& get_loop() const { return *loop_; }

  // Returns after Service::stop(). The service then exists, but no longer runs.
  void stop_loop() {
    if (EventLoop* const loop = std::exchange(loop_, nullptr)) {
      loop->post([this] { stop_requested_.notify_all(); });
      has_stopped_.wait();
    }
  }

 private:
  void run(const GatewayProcessOptions& options, auto... arguments) {
    const Result<NodeLoop> node = NodeLoop::create(options);
    if (!node) {
      started_.set_value(std::unexpected(node.error()));
      return;
    }
    Service service(*node, options, arguments...);
    loop_ = node->loop.get();
    service_ = &service;
    started_.set_value({});
    node->loop->run(serve_until_stopped());
    has_stopped_.count_down();
    may_destroy_.wait();
  }

  Task<> serve_until_stopped() {
    co_await stop_requested_.wait();
    co_await service_->stop();
  }

  EventLoop* loop_ = nullptr;
  Service* service_ = nullptr;
  WaitQueue stop_requested_;
  std::promise<Status> started_;
  std::latch has_stopped_{1};
  std::latch may_destroy_{1};
  std::jthread thread_;
};

struct PipelineService : SharedPipeline {
  PipelineService(const NodeLoop& node, const GatewayProcessOptions& options)
      : SharedPipeline(node.get_runtime(), node.get_executor(), options.gateway) {}

  static Task<> stop() { co_return; }
};

// The main thread serves RPC, and has no view of its own.
Task<> forward_revocations(ClusterClient& cluster, const NodeLoop& main_node) {
  for (Revocations forwarded;; co_await cluster.wait_for_view(Instant::max())) {
    const Revocations& revocations = cluster.get_runtime().network.get_revocations();
    if (!forwarded.includes(revocations)) {
      forwarded = revocations;
      main_node.loop->post([&main_node, forwarded] { main_node.tls->add_revocations(forwarded); });
    }
  }
}

// The volumes of one thread.
struct VolumeService {
  VolumeService(const NodeLoop& node, const GatewayProcessOptions& options, size_t index,
                CommitPipeline* shared_pipeline, const NodeLoop* main_node)
      : gateway(node.get_runtime(), node.loop->get_network(), options.gateway,
                shared_pipeline == nullptr
                    ? std::nullopt
                    : std::optional(GatewayThreadOptions{index, options.thread_count,
                                                         *shared_pipeline, node.get_executor()})) {
    if (index == 0) {
      tasks.spawn(gateway.send_heartbeats(options.advertised_nbd_address));
      tasks.spawn(forward_revocations(gateway.get_cluster(), *main_node));
    }
  }

  Task<> stop() { return gateway.stop(); }

  Gateway gateway;
  TaskScope tasks;
};

using VolumeThread = ServiceThread<VolumeService>;

Task<> pass_to_owner(std::span<VolumeThread> threads, std::unique_ptr<Stream> stream,
                     nbd::Handshake handshake) {
  auto detached =
      co_await run_until_deadline(stream->detach(), get_time() + nbd::kDefaultHandshakeTimeout);
  if (detached && *detached) {
    const VolumeThread& owner = threads[get_owner_thread(handshake.export_name, threads.size())];
    owner.get_loop().post(
        [&gateway = owner.get_service().gateway, &network = owner.get_loop().get_network(),
         attach = **std::move(detached), handshake = std::move(handshake)]() mutable {
          gateway.add_connection(attach(network), std::move(handshake));
        });
  }
}

}  // namespace

Status run_gateway_process(GatewayProcessOptions options) {
  TlsStarter start_tls;
  if (options.requires_nbd_tls) {
    ASSIGN_OR_RETURN(start_tls, rpc::create_server_tls_starter(options.credentials));
    ASSIGN_OR_RETURN(options.gateway.start_forwarding_tls,
                     rpc::create_client_tls_starter(options.credentials.authority_certificate));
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

  if (options.thread_count == 0) {
    options.thread_count =
        std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxDefaultThreadCount);
  }
  ServiceThread<PipelineService> pipeline_thread;
  CommitPipeline* shared_pipeline = nullptr;
  if (options.thread_count > 1) {
    RETURN_IF_ERROR(pipeline_thread.start(options));
    shared_pipeline = &pipeline_thread.get_service().pipeline;
  }
  std::vector<VolumeThread> threads(options.thread_count);
  const ScopeExit stop_pipeline([&] { pipeline_thread.stop_loop(); });
  for (size_t index = 0; index < threads.size(); ++index) {
    RETURN_IF_ERROR(threads[index].start(options, index, shared_pipeline, &node));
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
