#include "simulation/load_balancer.h"

#include "nbd/forwarding.h"
#include "runtime/task_scope.h"

namespace caldera::simulation {
namespace {

Task<> relay_connection(Network& network, std::unique_ptr<Stream> client, Address address) {
  if (const auto server = co_await network.connect(address)) {
    co_await nbd::relay_streams(*client, **server);
  }
}

}  // namespace

Task<> run_load_balancer(Runtime runtime, Address address, std::vector<Address> servers) {
  const std::unique_ptr<Listener> listener = runtime.network.listen(address).value();
  TaskScope connections;
  while (auto client = co_await listener->accept()) {
    connections.spawn(relay_connection(runtime.network, *std::move(client),
                                       servers[runtime.random.draw_below(servers.size())]));
  }
}

}  // namespace caldera::simulation
