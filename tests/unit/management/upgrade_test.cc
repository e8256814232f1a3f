#include "management/upgrade.h"

#include "management/drain.h"
#include "management/maintenance.h"
#include "management/requests.h"
#include "management/status.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::ElementsAre;

class UpgradeTest : public ClusterFixture {
 protected:
  static constexpr int kStorageNodeCount = 11;

  void SetUp() override {
    initial_format_version = kFormatVersion1;
    start_cluster(kStorageNodeCount);
    std::ranges::copy(make_names("storage-", kStorageNodeCount), std::back_inserter(node_names));
    ASSERT_THAT(create_volume("before"), is_success());
  }

  Status create_volume(const std::string& name) {
    return get_client_process().run(create_volumes(make_context(), {name}, kMiB));
  }

  std::set<FormatVersion> read_superblock_versions() {
    constexpr size_t kVersionOffset = 12;
    std::set<FormatVersion> versions;
    for (const std::string& name : node_names) {
      for (const uint64_t page_index : {0, 1}) {
        const Buffer page = get_disk(name).read_directly(page_index * kIoAlignment, kIoAlignment);
        versions.insert(load_record<FormatVersion>(page.get_bytes().subspan(kVersionOffset)));
      }
    }
    return versions;
  }

  std::vector<std::string> node_names = make_names("metadata-", kMetadataNodeCount);
};

TEST_F(UpgradeTest, DisksKeepTheirVersionUntilTheFinalization) {
  simulator.run_for(60s);
  EXPECT_THAT(read_superblock_versions(), ElementsAre(kFormatVersion1));
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.format_version, kFormatVersion1);
  EXPECT_THAT(list_releases(status), ElementsAre(get_release_version()));
  EXPECT_THAT(status.warnings, testing::Contains(testing::HasSubstr("finalize-upgrade")));

  EXPECT_THAT(run(finalize_upgrade), is_success());
  EXPECT_THAT(run(finalize_upgrade), is_success());
  EXPECT_EQ(run(get_status).format_version, kNewestFormatVersion);
  simulator.run_for(15s);
  EXPECT_THAT(read_superblock_versions(), ElementsAre(kNewestFormatVersion));
}

TEST_F(UpgradeTest, NodeThatHasJustStoppedBlocksTheFinalization) {
  get_process("storage-3").crash();
  EXPECT_THAT(run(finalize_upgrade), is_error(ErrorCode::kConflict, "'storage-3' is down"));
  EXPECT_THAT(read_superblock_versions(), ElementsAre(kFormatVersion1));
}

TEST_F(UpgradeTest, NodeThatIsDownBlocksTheFinalizationUntilItIsRemoved) {
  get_process("gateway-1").crash();
  simulator.run_for(10s);
  EXPECT_THAT(run(finalize_upgrade), is_error(ErrorCode::kConflict, "'gateway-1' is down"));
  ASSERT_THAT(get_client_process().run(remove_nodes(make_context(), {.names = {"gateway-1"}})),
              is_success());
  EXPECT_THAT(run(finalize_upgrade), is_success());
}

TEST_F(UpgradeTest, OlderReleaseBlocksTheFinalizationAndIsRefusedAfterIt) {
  proto::ServiceHeartbeatRequest request;
  request.set_role(proto::ServiceHeartbeatRequest::ROLE_WORKER);
  request.set_name("worker");
  request.mutable_version()->set_release("0.1.9");
  request.mutable_version()->set_newest_format_version(kFormatVersion1);
  const auto send_heartbeat = [&] {
    return get_client_process().run(
        call_cluster_group(make_context(), methods::kServiceHeartbeat, request));
  };
  ASSERT_THAT(send_heartbeat(), is_success());
  EXPECT_THAT(run(finalize_upgrade), is_error(ErrorCode::kConflict, "'worker' runs release 0.1.9"));
  EXPECT_THAT(get_client_process().run(assess_stop(make_context(), {.names = {"storage-0"}})),
              is_error(ErrorCode::kUnsupported, "cannot be a rolling restart"));

  ASSERT_THAT(get_client_process().run(remove_nodes(make_context(), {.names = {"worker"}})),
              is_success());
  ASSERT_THAT(run(finalize_upgrade), is_success());
  EXPECT_THAT(send_heartbeat(), is_error(ErrorCode::kPermissionDenied, "install a newer release"));
}

// The parameter is the number of disk writes in the cluster before the power loss.
class UpgradePowerLossTest : public UpgradeTest, public testing::WithParamInterface<int> {
 protected:
  void interrupt_finalization() {
    const auto count_writes = [&] {
      uint64_t write_count = 0;
      for (const std::string& name : node_names) {
        write_count += get_disk(name).get_counters().write_count;
      }
      return write_count;
    };
    const uint64_t last_write = count_writes() + GetParam();
    get_client_process().spawn(store_result(finalize_upgrade(make_context()), outcome));
    simulator.run_until([&] { return count_writes() >= last_write; }, 15s);
    for (const std::string& name : node_names) {
      get_process(name).lose_power();
      get_process(name).restart();
    }
  }

  std::optional<Status> outcome;
};

// The old release opens such disks, and would apply a logged activation differently.
TEST_P(UpgradePowerLossTest, DisksOfTheOldVersionHoldNoActivation) {
  interrupt_finalization();
  get_client_process().crash();
  get_client_process().restart();
  const FormatVersion highest_disk_version = *read_superblock_versions().rbegin();
  simulator.run_for(1s);
  wait_until_nodes_up();

  EXPECT_LE(run(get_status).format_version, highest_disk_version);
}

TEST_P(UpgradePowerLossTest, LosesNothing) {
  interrupt_finalization();
  ASSERT_TRUE(simulator.run_until([&] { return outcome.has_value(); }, 2 * kOperationTimeout));
  wait_until_nodes_up();

  EXPECT_THAT(run(finalize_upgrade), is_success());
  EXPECT_THAT(create_volume("after"), is_success());
  EXPECT_EQ(run(list_volumes).value().size(), 2);
  simulator.run_for(15s);
  EXPECT_THAT(read_superblock_versions(), ElementsAre(kNewestFormatVersion));
}

INSTANTIATE_TEST_SUITE_P(EachWrite, UpgradePowerLossTest, testing::Range(1, 140, 3));

}  // namespace
}  // namespace caldera::management
