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

// Stands for a thread's CPU clock, whose rate changes at random so that volumes migrate.
auto make_cpu_clock(Random& random) {
  return [&random, time = Duration(), is_overloaded = false]() mutable {
    if (random.draw_below(16) == 0) {
      is_overloaded = random.draw_below(3) == 0;
    }
    return time += is_overloaded ? ThreadBalancer::kSampleInterval : Duration();
  };
}

}  // namespace

Task<Status> run_gateway(Runtime runtime, GatewayOptions options, GatewayThreads threads,
                         WaitQueue& termination_requested) {
  const Address nbd_address{options.name, nbd::kDefaultPort};
  CO_ASSIGN_OR_RETURN(auto listener, runtime.network.listen(nbd_address));
  options.group.member_address = format_address(nbd_address);
  options.process_lock_id = options.name;
  options.process_nonce = runtime.random();
  ThreadGroup group(threads.count);
  std::deque<DelayedMailbox> mailboxes;
  std::deque<Gateway> gateways;
  for (size_t index = 0; index < threads.count; ++index) {
    DelayedMailbox& mailbox = mailboxes.emplace_back(runtime.random, threads.max_post_delay);
    gateways.emplace_back(
        runtime, runtime.network, options,
        GatewayThreadOptions{group, index, mailbox.get_executor(), make_cpu_clock(runtime.random)});
  }
  std::deque<BackgroundThread> background_threads;
  while (background_threads.size() < group.get_background_thread_count()) {
    DelayedMailbox& mailbox = mailboxes.emplace_back(runtime.random, threads.max_post_delay);
    background_threads.emplace_back(runtime, options.metadata_addresses,
                                    group.get_background_pool(), mailbox.get_executor());
  }
  TaskScope heartbeats;
  heartbeats.spawn(gateways.front().send_heartbeats(nbd_address));
  TaskScope acceptor;
  acceptor.spawn(accept_nbd_clients(std::move(listener),
                                    std::bind_front(&ThreadGroup::route_connection, &group)));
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
