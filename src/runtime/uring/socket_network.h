#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "runtime/resolving_network.h"
#include "runtime/uring/input_poller.h"
#include "runtime/uring/resolver.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/socket_address.h"
#include "runtime/uring/worker_pool.h"

namespace caldera::uring {

// Plain TCP and Unix sockets.
class SocketNetwork final : public ResolvingNetwork {
 public:
  // Outgoing connections of the same address family are bound to `source`.
  SocketNetwork(Ring& ring, std::optional<SocketAddress> source)
      : ring_(ring), source_(source), resolver_(ring) {}

  // Blocks the thread to resolve a host name. Replaces a Unix socket that has no listener.
  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect_starting_at(Address address,
                                                            size_t first_index) override;
  void prefetch_address(const Address& address) override { resolver_.prefetch_address(address); }

  // Returns the first connection that succeeds. The attempts start in order, each after a failure
  // or a short delay, so that a target that drops packets does not consume the caller's timeout.
  Task<Result<FileDescriptor>> connect_any_socket(SocketAddressList targets);

  Ring& get_ring() const { return ring_; }

  // The result serves the streams that this network later takes over from other threads.
  InputPoller& create_input_poller() { return input_poller_.emplace(ring_); }
  InputPoller* get_input_poller() { return input_poller_ ? &*input_poller_ : nullptr; }

  // The streams of this network then send on that pool while their thread is nearly saturated.
  void create_worker_pool(size_t thread_count,
                          double min_utilization = WorkerPool::kDefaultMinUtilization) {
    worker_pool_.emplace(ring_, thread_count, min_utilization);
  }

 private:
  Task<Result<FileDescriptor>> connect_socket(SocketAddress target);

  Ring& ring_;
  std::optional<SocketAddress> source_;
  Resolver resolver_;
  std::optional<InputPoller> input_poller_;
  std::optional<WorkerPool> worker_pool_;
};

}  // namespace caldera::uring
