// Measures the CPU cost of RPC over loopback TCP, with one client thread and one server thread.
// Each request carries a payload and gets an empty response. CPU time is the sum of both threads.
#include <sys/resource.h>

#include <future>
#include <thread>

#include "rpc/client.h"
#include "rpc/rpc.pb.h"
#include "rpc/server.h"
#include "rpc/tls_network.h"
#include "runtime/future.h"
#include "runtime/uring/event_loop.h"

namespace caldera::rpc {
namespace {

using Empty = proto::GetCountersRequest;

// A server accepts only the identifiers in its method table.
constexpr Method<Empty, Empty> kStore{100};
constexpr Method<Empty, void> kStop{101};
constexpr Duration kWarmupDuration = 100ms;
constexpr Duration kMeasuredDuration = 400ms;

struct Workload {
  size_t payload_size;
  size_t queue_depth;
};

// The event loop of one thread, with TLS unless `credentials` is null.
class Endpoint {
 public:
  explicit Endpoint(const Credentials* credentials) {
    if (credentials != nullptr) {
      tls_ = TlsNetwork::create(loop_->get_network(), *credentials).value();
    }
  }

  EventLoop& get_loop() { return *loop_; }
  Runtime get_runtime() { return {tls_ ? *tls_ : loop_->get_network(), loop_->get_random()}; }

 private:
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  std::unique_ptr<TlsNetwork> tls_;
};

struct Usage {
  double cpu_us;
  double page_fault_count;
};

Usage get_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {1e6 * static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
              static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec),
          static_cast<double>(usage.ru_minflt)};
}

// Holds each payload until the next loop iteration, as a handler that writes to a disk would.
Task<Result<Reply<Empty>>> store_payload(Received<Empty> /*request*/) {
  co_await yield_to_loop();
  co_return Reply<Empty>();
}

void run_server(const Credentials* credentials, std::promise<Address>& address) {
  Endpoint endpoint(credentials);
  const Future<bool> is_stopped;
  Server server(endpoint.get_runtime());
  server.handle(kStore, store_payload);
  server.handle(kStop, [&](Received<Empty> /*request*/) { is_stopped.set_value(true); });
  CALDERA_ASSERT(server.listen({"127.0.0.1", 0}));
  address.set_value(server.get_address());
  endpoint.get_loop().run(is_stopped.wait());
}

Task<> send_requests(Client& client, Address address, Buffer payload, uint64_t& call_count) {
  while (true) {
    const auto response = co_await client.call(address, kStore, Empty(), {payload});
    CALDERA_ASSERT(response);
    ++call_count;
  }
}

Task<> measure_workload(Client& client, Address address, Workload workload, const char* transport) {
  uint64_t call_count = 0;
  TaskScope senders;
  for (size_t index = 0; index < workload.queue_depth; ++index) {
    senders.spawn(
        send_requests(client, address, Buffer::allocate_zeroed(workload.payload_size), call_count));
  }
  co_await sleep_for(kWarmupDuration);
  call_count = 0;
  const Usage before = get_usage();
  co_await sleep_for(kMeasuredDuration);
  const Usage after = get_usage();
  const auto calls = static_cast<double>(call_count);
  const double calls_per_second = calls / std::chrono::duration<double>(kMeasuredDuration).count();
  fmt::print("{:9} {:8} {:5} {:9.0f} {:6.2f} {:11.2f} {:11.2f}\n", transport, workload.payload_size,
             workload.queue_depth, calls_per_second,
             calls_per_second * static_cast<double>(workload.payload_size) / 1e9,
             (after.cpu_us - before.cpu_us) / calls,
             (after.page_fault_count - before.page_fault_count) / calls);
}

void measure_transport(const Credentials* credentials) {
  std::promise<Address> bound_address;
  const std::jthread server([&] { run_server(credentials, bound_address); });
  const Address address = bound_address.get_future().get();
  Endpoint endpoint(credentials);
  Client client(endpoint.get_runtime());
  for (const Workload workload : std::initializer_list<Workload>{
           {100, 1}, {100, 32}, {4 * kKiB, 32}, {128 * kKiB, 16}, {4 * kMiB, 4}}) {
    endpoint.get_loop().run(
        measure_workload(client, address, workload, credentials != nullptr ? "tls" : "plain"));
  }
  // A notification has no response, so this call ends when the server closes the connection.
  CALDERA_ASSERT(
      !endpoint.get_loop().run(client.call(address, Method<Empty, Empty>{kStop.id}, Empty())));
}

}  // namespace
}  // namespace caldera::rpc

int main() {
  using namespace caldera::rpc;
  const Credentials credentials =
      issue_credentials(generate_authority().value(), "node", caldera::Role::kAdmin).value();
  fmt::print("transport     size depth   calls/s   GB/s cpu_us/call faults/call\n");
  measure_transport(nullptr);
  measure_transport(&credentials);
}
