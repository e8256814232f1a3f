// The cluster group's former members return after its recovery on other nodes.
#include "cluster/grown_cluster_fixture.h"
#include "protocol/cluster_methods.h"

namespace caldera::management {
namespace {

class FormerMembersTest : public GrownClusterFixture {
 protected:
  void move_cluster_group() {
    ClusterClient& client = cluster->make_context().cluster;
    proto::SetGroupLayoutsRequest request;
    proto::GroupLayout& layout = *request.add_groups();
    layout.set_layout_version(client.get_group_layouts().at(0).layout_version() + 1);
    for (const std::string& address : format_addresses(kFormerMembers)) {
      layout.add_replica_addresses(address);
    }
    ASSERT_TRUE(run(client.get_cluster_group().call(methods::kSetGroupLayouts, request)));
    execute(wait_until_groups_converged);
  }

  void restore_on_other_nodes(void (Process::*stop)()) {
    start_small_cluster();
    move_cluster_group();
    run_for(10s);
    back_up();
    apply_to_nodes(kFormerMembers, stop);
    for (const auto action : {&Process::crash, &Process::restart}) {
      apply_to_nodes({0, 1, 2, 6}, action);
    }
    for (const NodeRole role : {NodeRole::kStorage, NodeRole::kGateway, NodeRole::kWorker}) {
      restart_nodes(role);
    }
    restart_client();
    run_for(5s);
    execute(execute_recovery, execute(plan_metadata_restore, &backup));
    execute(resume_reclamation);
    run_for(30s);
    expect_healthy();
  }

  void expect_working_cluster() {
    restart_client();
    expect_healthy();
    const auto membership =
        run(cluster->make_context().cluster.get_cluster_group().call(methods::kGetMembership, {}));
    const std::vector<std::string> former_addresses = format_addresses(kFormerMembers);
    for (const auto& service : membership.value().services()) {
      EXPECT_EQ(service.is_up(),
                std::ranges::count(former_addresses, service.registration().raft_address()) == 0)
          << service.registration().name();
    }
    create_volume("later");
  }

  Result<rpc::Received<proto::ClusterView>> load_view_from(size_t index) {
    return run(cluster->make_context().cluster.get_rpc().call(get_address(index),
                                                              methods::kGetClusterView, {}));
  }

  const Indexes kFormerMembers{3, 4, 5};
};

TEST_F(FormerMembersTest, RestartedMembersRedirectNoNode) {
  restore_on_other_nodes(&Process::crash);
  apply_to_nodes(kFormerMembers, &Process::restart);
  run_for(30s);
  apply_to_nodes(kFormerMembers, &Process::crash);
  run_for(30s);
  expect_working_cluster();
}

TEST_F(FormerMembersTest, ResumedMembersRedirectNoNode) {
  restore_on_other_nodes(&Process::pause);
  apply_to_nodes(kFormerMembers, &Process::resume);
  run_for(30s);
  apply_to_nodes(kFormerMembers, &Process::crash);
  run_for(30s);
  expect_working_cluster();
}

TEST_F(FormerMembersTest, ResumedMembersServeNoView) {
  restore_on_other_nodes(&Process::pause);
  apply_to_nodes(kFormerMembers, &Process::resume);
  run_for(30s);
  for (const size_t index : kFormerMembers) {
    EXPECT_TRUE(has_error(load_view_from(index), ErrorCode::kNotLeader)) << index;
  }
}

}  // namespace
}  // namespace caldera::management
