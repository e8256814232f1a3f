// Concurrent commands and replaced disks.
#include "management/drain.h"
#include "management/maintenance.h"
#include "management/membership.h"
#include "management/upgrade.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using Names = std::vector<std::string>;

class NodeGuardsTest : public ClusterFixture, public testing::WithParamInterface<FormatVersion> {
 protected:
  void SetUp() override {
    initial_format_version = GetParam();
    start_cluster(14);
  }

  // Returns the previous disk.
  SimulatedDisk::Image restart_on_disk(const std::string& name, SimulatedDisk::Image image) {
    get_process(name).crash();
    SimulatedDisk::Image previous = get_disk(name).save_image();
    image.size = previous.size;
    get_disk(name).restore_image(std::move(image));
    get_process(name).restart();
    simulator.run_for(5s);
    return previous;
  }
};

TEST_P(NodeGuardsTest, ConcurrentCommandsUseExactlyTheSpareHosts) {
  get_process("storage-13").crash();
  simulator.run_for(5s);
  std::vector<Task<Result<Names>>> commands;
  for (const std::string& name : make_names("storage-", 8)) {
    const NodeSelection selection{.names = {name}};
    commands.push_back(commands.size() % 2 == 0 ? start_drain(make_context(), selection)
                                                : start_maintenance(make_context(), selection, 1h));
  }
  EXPECT_THAT(get_client_process().run(wait_for_all(std::move(commands))),
              testing::Contains(is_success()).Times(2));
}

TEST_P(NodeGuardsTest, DrainWithoutTimeForHeartbeatsIsRefused) {
  for (const char* name : {"storage-11", "storage-12", "storage-13"}) {
    get_process(name).crash();
  }
  simulator.run_for(5s);
  EXPECT_THAT(get_client_process().run(start_drain(make_context(1s), {.names = {"storage-0"}})),
              is_error(ErrorCode::kConflict, "writes need 11"));
}

TEST_P(NodeGuardsTest, PreviousDiskOfARemovedNodeIsRetiredAndCanJoinAgain) {
  const NodeSelection selection{.names = {"storage-0"}};
  SimulatedDisk::Image original = restart_on_disk("storage-0", {});
  ASSERT_THAT(run(start_drain, selection), is_success());
  ASSERT_THAT(run(wait_until_drained, selection.names, nullptr), is_success());
  get_process("storage-0").crash();
  ASSERT_THAT(run(remove_nodes, selection), is_success());
  ASSERT_THAT(run(finalize_upgrade), is_success());
  simulator.run_for(5s);

  const proto::Membership membership = run(load_membership, {}).value();
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    EXPECT_EQ(node.info().state() == proto::NODE_STATE_RETIRED, node.info().name() == "storage-0");
  }
  restart_on_disk("storage-0", std::move(original));
  EXPECT_EQ(make_active_spread(run(list_nodes).value(), &NodeInfo::is_up).get_host_count(), 14);
}

INSTANTIATE_TEST_SUITE_P(Versions, NodeGuardsTest,
                         testing::Values(kFormatVersion2, kFormatVersion3));

}  // namespace
}  // namespace caldera::management
