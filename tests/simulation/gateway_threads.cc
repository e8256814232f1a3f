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

}  // namespace

Task<Status> run_gateway(Runtime runtime, GatewayOptions options, GatewayThreads threads,
                         WaitQueue& termination_requested) {
  const Address nbd_address{options.name, nbd::kDefaultPort};
  CO_ASSIGN_OR_RETURN(auto listener, runtime.network.listen(nbd_address));
  options.group.member_address = format_address(nbd_address);
  options.process_lock_id = options.name;
  options.process_nonce = runtime.random();
  BackgroundPool background_pool;
  std::deque<DelayedMailbox> mailboxes;
  const auto create_executor = [&] {
    return mailboxes.emplace_back(runtime.random, threads.max_post_delay).get_executor();
  };
  Gateway gateway(runtime, runtime.network, options,
                  {background_pool, threads.count > 1, create_executor(), nullptr});
  std::deque<BackgroundThread> background_threads;
  while (threads.count > 1 && background_threads.size() < threads.count) {
    background_threads.emplace_back(runtime, options.metadata_addresses, background_pool,
                                    create_executor());
  }
  TaskScope heartbeats;
  heartbeats.spawn(gateway.send_heartbeats(nbd_address));
  TaskScope acceptor;
  acceptor.spawn(accept_nbd_clients(std::move(listener),
                                    std::bind_front(&Gateway::adopt_connection, &gateway)));
  co_await termination_requested.wait();
  acceptor.cancel_all();
  co_await gateway.stop();
  co_return Status();
}

}  // namespace caldera::simulation
