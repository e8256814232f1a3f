#include "cluster/grown_cluster_fixture.h"
#include "management/credentials.h"
#include "rpc/builtin_methods.h"
#include "rpc/revocation_list.h"
#include "storage/fragment_store.h"

namespace caldera {
namespace {

using StoredRevocationsTest = management::GrownClusterFixture;

Task<Result<Revocations>> load_revocations(management::Context context, Address address) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context.cluster.get_rpc().call(address, rpc::kGetRevocations, {}, {},
                                                              {.timeout = 5s}));
  co_return rpc::decode_revocations(response.body);
}

TEST_F(StoredRevocationsTest, CompletedRevocationSurvivesAPowerLoss) {
  start_small_cluster();
  simulation::Node& node = cluster->get_node(NodeRole::kMetadata, 6);
  const Revocations stored{.serial_numbers = {1}};
  const Revocations recent{.serial_numbers = {2}};
  const auto is_enforced = [&](const Revocations& revocations) {
    const auto response = run(load_revocations(cluster->make_context(), get_address(6)));
    return response.value().includes(revocations);
  };
  reconfigure_node(6, get_address(6), {get_address(0), get_address(1), get_address(2)});
  run_for(10s);
  execute(management::revoke_credentials, stored, /*is_forced=*/true);
  run_for(30s);
  node.disk->set_latency(10s, 10s);
  execute(management::revoke_credentials, recent, /*is_forced=*/true);
  ASSERT_TRUE(is_enforced(recent));
  node.process.lose_power();
  apply_to_nodes({0, 1, 2, 3, 4, 5}, &Process::crash);
  node.disk->set_latency(1ms, 1ms);
  node.process.restart();
  run_for(30s);
  restart_client();
  ASSERT_TRUE(is_enforced(stored));

  EXPECT_TRUE(is_enforced(recent));
}

Task<Result<Revocations>> read_disk_revocations(management::Context context, Disk& disk,
                                                StorageOptions options) {
  CO_ASSIGN_OR_RETURN(const auto store,
                      co_await storage::FragmentStore::open(
                          disk, context.cluster.get_runtime().random, options.store));
  co_return store->get_revocations();
}

TEST_F(StoredRevocationsTest, CompletedRevocationIsOnEveryStorageDisk) {
  start_small_cluster();
  const Revocations revocations{.serial_numbers = {1}};
  const auto nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : nodes) {
    node->disk->set_latency(500ms, 500ms);
  }
  execute(management::revoke_credentials, revocations, /*is_forced=*/true);
  for (simulation::Node* node : nodes) {
    node->process.lose_power();
  }

  for (simulation::Node* node : nodes) {
    node->disk->set_latency(1ms, 1ms);
    const auto stored = run(read_disk_revocations(cluster->make_context(), *node->disk,
                                                  cluster->get_configuration().storage));
    EXPECT_TRUE(stored.value().includes(revocations)) << node->get_name();
  }
}

}  // namespace
}  // namespace caldera
