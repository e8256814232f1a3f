#include "simulation/gateway_threads.h"

#include <deque>

#include "gateway/gateway.h"
#include "gateway/nbd_acceptor.h"
#include "nbd/wire.h"

namespace caldera::simulation {
namespace {

// Stands for another thread's loop: runs posted functions in order, after a delay.
class DelayedMailbox {
 public:
  DelayedMailbox(Random& random, Duration max_delay) : random_(random), max_delay_(max_delay) {}

  Executor get_executor() {
    return [this](std::move_only_function<void()> function) {
      functions_.push_back(std::move(function));
      if (!run_callback_.is_pending()) {
        run_callback_.schedule_at(get_time() + random_.draw_duration(0ns, max_delay_));
      }
    };
  }

 private:
  Random& random_;
  Duration max_delay_;
  std::vector<std::move_only_function<void()>> functions_;
  Callback run_callback_{[this] {
    for (auto& function : std::exchange(functions_, {})) {
      function();
    }
  }};
};

Task<> add_connection(std::deque<Gateway>& gateways, std::unique_ptr<Stream> stream,
                      nbd::Handshake handshake) {
  Gateway& owner = gateways[get_owner_thread(handshake.export_name, gateways.size())];
  owner.add_connection(std::move(stream), std::move(handshake));
  co_return;
}

}  // namespace

Task<Status> run_gateway(Runtime runtime, GatewayOptions options, GatewayThreads threads,
                         WaitQueue& termination_requested) {
  const Address nbd_address{options.name, nbd::kDefaultPort};
  CO_ASSIGN_OR_RETURN(auto listener, runtime.network.listen(nbd_address));
  options.group.member_address = format_address(nbd_address);
  options.process_lock_id = options.name;
  options.process_nonce = runtime.random();
  std::deque<DelayedMailbox> mailboxes;
  const auto create_executor = [&] {
    return mailboxes.emplace_back(runtime.random, threads.max_post_delay).get_executor();
  };
  std::optional<SharedPipeline> shared;
  std::deque<Gateway> gateways;
  if (threads.count == 1) {
    gateways.emplace_back(runtime, runtime.network, options);
  } else {
    shared.emplace(runtime, create_executor(), options);
    for (size_t index = 0; index < threads.count; ++index) {
      gateways.emplace_back(
          runtime, runtime.network, options,
          GatewayThreadOptions{index, threads.count, shared->pipeline, create_executor()});
    }
  }
  TaskScope heartbeats;
  heartbeats.spawn(gateways.front().send_heartbeats(nbd_address));
  TaskScope acceptor;
  acceptor.spawn(
      accept_nbd_clients(std::move(listener), std::bind_front(add_connection, std::ref(gateways))));
  co_await termination_requested.wait();
  acceptor.cancel_all();
  TaskScope stops;
  for (Gateway& gateway : gateways) {
    stops.spawn(gateway.stop());
  }
  co_await stops.join();
  co_return Status();
}

}  // namespace caldera::simulation
