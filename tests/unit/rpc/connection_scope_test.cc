#include "runtime/connection_scope.h"

#include <gmock/gmock.h>

#include "base/scope_exit.h"
#include "support/simulator.h"

namespace caldera {
namespace {

Task<> hold_connection(std::string peer_name, std::vector<std::string>& closed_peers) {
  const ScopeExit record([&] { closed_peers.push_back(peer_name); });
  co_await sleep_until(Instant::max());
}

TEST(ConnectionScopeTest, EvictsTheOldestUnauthenticatedConnectionOfTheLargestHost) {
  std::vector<std::string> closed_peers;
  Simulator simulator(1);
  Process& process = simulator.add_process("server");
  auto& scope = process.create<ConnectionScope>();
  const auto add_connection = [&](const std::string& peer_name, bool is_authenticated) {
    scope.spawn(peer_name, [&](const ConnectionScope::AuthenticationCallback& callback) {
      if (is_authenticated) {
        callback();
      }
      return hold_connection(peer_name, closed_peers);
    });
  };
  process.execute([&] {
    add_connection("slow:0", false);
    for (int port = 0; port < 66; ++port) {
      add_connection(fmt::format("flood:{}", port), port == 0);
    }
    while (scope.evict_connection()) {
    }
    EXPECT_EQ(scope.size(), 65);
  });
  simulator.run_for(1s);
  EXPECT_EQ(scope.size(), 65);
  EXPECT_THAT(closed_peers, testing::ElementsAre("flood:1", "flood:2"));
}

}  // namespace
}  // namespace caldera
