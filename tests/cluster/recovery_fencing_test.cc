// Delayed requests, and nodes that miss a recovery, must not change its outcome.
#include "cluster/grown_cluster_fixture.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/history_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera::management {
namespace {

class RecoveryFencingTest : public GrownClusterFixture {
 protected:
  // The source of a forced quorum reaches its peers `peer_delay` later than all other nodes.
  // Until then, `storage_node_count` storage nodes reach no other metadata node.
  void check_return_of_source(Duration peer_delay, size_t storage_node_count = 0);
};

void RecoveryFencingTest::check_return_of_source(Duration peer_delay, size_t storage_node_count) {
  start_cluster();
  create_volume("second");
  const std::array uris{volume_uri, attach_volume("second")};
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::crash);
  run_for(5s);
  const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
  const std::vector<std::string> addresses = format_addresses({0, 1, 2});
  const std::string& source = plan.groups.front().address;
  const size_t source_index = std::ranges::find(addresses, source) - addresses.begin();
  const std::string counter = "log.raft_generation_started";
  const uint64_t expected_count = get_counter(counter) + plan.groups.size();
  std::optional<Status> status;
  cluster->get_client().spawn(
      store_result(execute_recovery(cluster->make_context(), plan), status));
  ASSERT_TRUE(cluster->run_until([&] { return get_counter(counter) == expected_count; }, 10s));
  SimulatedLinks& links = cluster->get_simulator().get_links();
  links.isolate_host(get_process(NodeRole::kMetadata, source_index).get_name());
  restart_client();
  apply_to_nodes({3, 4, 5, 6}, &Process::restart);
  run_for(3s);
  execute(declare_replicas_lost, {source});
  for (const nbd::Uri& uri : uris) {
    ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  }

  if (peer_delay > 0s) {
    std::vector<std::string> peers;
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      peers.push_back(node->process.get_name());
    }
    std::vector<std::string> source_side{peers[source_index]};
    std::erase(peers, source_side.front());
    for (size_t index = 0; index < storage_node_count; ++index) {
      source_side.push_back(get_process(NodeRole::kStorage, index).get_name());
    }
    links.partition(source_side, peers);
    links.reconnect_host(source_side.front());
    run_for(peer_delay);
  }
  links.heal();
  run_for(30s);
  resume_and_expect_consistency();  // The source may suspend reclamation before it yields.
  restart_nodes(NodeRole::kGateway);
  for (const std::string& name : {std::string(kVolume), std::string("second")}) {
    EXPECT_EQ(read_block(open_volume(name), 0), make_block('b'));
  }
}

TEST_F(RecoveryFencingTest, IsolatedSourceDoesNotOverwriteTheReplicasThatContinued) {
  check_return_of_source(0s);
}

TEST_F(RecoveryFencingTest, IsolatedSourceDoesNotPublishItsGeneration) {
  check_return_of_source(30s);
}

TEST_F(RecoveryFencingTest, IsolatedSourceDoesNotFinishWithFewStorageNodes) {
  check_return_of_source(30s, kParityFragmentCount);
}

TEST_F(RecoveryFencingTest, IsolatedSourceDoesNotFinishWithAllStorageNodes) {
  check_return_of_source(30s, kFragmentCount);
}

// The three nodes reach each other, so the generation could gain voters.
TEST_F(RecoveryFencingTest, IsolatedMinorityDoesNotOverwriteTheReplicasThatContinued) {
  start_cluster();
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::pause);
  run_for(5s);
  const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
  std::vector<std::string> minority;
  std::vector<std::string> other_hosts;
  for (const NodeRole role : {NodeRole::kMetadata, NodeRole::kStorage, NodeRole::kGateway}) {
    for (simulation::Node* node : cluster->get_nodes(role)) {
      (minority.size() < 3 ? minority : other_hosts).push_back(node->process.get_name());
    }
  }
  SimulatedLinks& links = cluster->get_simulator().get_links();
  links.partition(minority, other_hosts);
  Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 10s;
  ASSERT_FALSE(run(execute_recovery(context, plan)));
  apply_to_nodes({3, 4, 5, 6}, &Process::resume);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));

  links.heal();
  run_for(60s);
  restart_client();
  resume_and_expect_consistency();
  restart_nodes(NodeRole::kGateway);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
}

TEST_F(RecoveryFencingTest, ForcedQuorumFailsIfTheGroupsHaveServedSinceItsPlan) {
  start_cluster();
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::pause);
  run_for(5s);
  const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
  apply_to_nodes({3, 4, 5, 6}, &Process::resume);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));

  EXPECT_TRUE(
      has_error(run(execute_recovery(cluster->make_context(), plan)), ErrorCode::kConflict));
  run_for(60s);
  resume_and_expect_consistency();
  restart_nodes(NodeRole::kGateway);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
}

// Only the cluster group's witnesses contradict the plan.
TEST_F(RecoveryFencingTest, RecoveryThatOnlyTheClusterGroupGivesUpCanBeRepeated) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::pause);
  run_for(5s);
  RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
  for (RecoveredGroup& group : std::span(plan.groups).subspan(1)) {
    group.position_limit = UINT64_MAX;
  }
  apply_to_nodes({3, 4, 5, 6}, &Process::resume);
  create_volume("later");

  EXPECT_TRUE(
      has_error(run(execute_recovery(cluster->make_context(), plan)), ErrorCode::kConflict));
  run_for(60s);
  restart_client();
  force_quorum();
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
}

TEST_F(RecoveryFencingTest, DuplicateResumptionDoesNotEndTheSuspensionOfALaterRecovery) {
  start_cluster();
  back_up();
  restore_group(ShardId(1));
  std::map<ShardId, proto::ChangeHistoryRequest> requests;
  {
    const simulation::MessageInterceptor interceptor(
        *cluster, [&](const simulation::InterceptedMessage& message) {
          if (message.is_request && (message.method_id == methods::kChangeShardHistory.id ||
                                     message.method_id == methods::kChangeClusterHistory.id)) {
            proto::ChangeHistoryRequest request;
            ASSERT_TRUE(request.ParseFromString(message.request_body));
            requests[ShardId(request.shard())] = request;
          }
          message.deliver();
        });
    execute(resume_reclamation);
  }
  ASSERT_EQ(requests.size(), 3);

  restore_group(ShardId(1));
  ClusterClient& client = cluster->make_context().cluster;
  for (const auto& [group, request] : requests) {
    ASSERT_TRUE(run(client.call_group(
        group, group == ShardId() ? methods::kChangeClusterHistory : methods::kChangeShardHistory,
        request)));
    EXPECT_EQ(run(client.call_group(group, methods::kGetHistoryStatus, {})).value().phase(),
              proto::RECOVERY_PHASE_SUSPENDED);
  }
  resume_and_expect_consistency();
}

TEST_F(RecoveryFencingTest, ReplicaRejoinsAfterAnUnrecordedRestore) {
  start_cluster();
  back_up();
  RecoveryPlan plan = execute(plan_metadata_restore, &backup);
  plan.groups = {plan.groups.back()};
  Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 5s;
  ASSERT_FALSE(run(execute_recovery(context, plan)));
  ASSERT_EQ(get_counter("log.raft_generation_started"), 1);
  run_for(60s);
  EXPECT_THAT(get_status().problems, testing::IsEmpty());
}

TEST_F(RecoveryFencingTest, ReplicaKeepsAnUnrecordedRestoreWhileItsCommandRuns) {
  start_cluster();
  back_up();
  RecoveryPlan plan = execute(plan_metadata_restore, &backup);
  plan.groups = {plan.groups.back()};
  Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 50s;
  EXPECT_TRUE(has_error(run(execute_recovery(context, plan)), ErrorCode::kUnavailable));
  EXPECT_EQ(get_counter("log.raft_history_abandoned"), 0);
}

}  // namespace
}  // namespace caldera::management
