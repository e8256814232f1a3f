#include "management/usage.h"

#include <gmock/gmock.h>

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

using management::UsageFigures;

constexpr uint64_t kEighth = kMiB / 8;

// Each new volume is in another shard than the previous one. kVolume is filled with 'a'.
class UsageTest : public GatewayFixture {
 protected:
  void start_cluster(FormatVersion version = kNewestFormatVersion) {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.destage.max_entry_age = 1s;
    configuration.metadata.initial_shard_count = 2;
    configuration.metadata.cluster.max_shard_imbalance = 1;
    configuration.metadata.cluster.initial_format_version = version;
    GatewayFixture::start_cluster(configuration);
    write_range(kVolume, 0, kMiB, 'a');
  }

  management::Context make_context() { return cluster->make_context(); }

  // A `value` of 0 discards the range. The volume is detached afterwards.
  void write_range(const std::string& volume, uint64_t offset, uint32_t length, char value) {
    const nbd::Command command = value == 0 ? nbd::Command::kTrim : nbd::Command::kWrite;
    ASSERT_TRUE(wait_for_reply(
        start_request(connect(attach_volume(volume)), command, offset, length, value)));
    ASSERT_TRUE(run(management::detach_volumes(make_context(), {volume})));
  }

  // Returns the first byte of each eighth.
  std::string read_contents(const std::string& volume) {
    nbd::Client& client = connect(attach_volume(volume));
    std::string contents;
    for (uint64_t offset = 0; offset < kMiB; offset += kEighth) {
      contents += read_block(client, offset / kBlockSize).front();
    }
    return contents;
  }

  void create_clones(const std::vector<std::string>& names) {
    ASSERT_TRUE(run(management::create_snapshots(make_context(), {{kVolume, "base"}})));
    for (const std::string& name : names) {
      ASSERT_TRUE(run(management::clone_volume(make_context(), {kVolume, "base"}, name)));
    }
  }

  void roll_back_to_temporary_snapshot() {
    const management::SnapshotName name{kVolume, "temporary"};
    ASSERT_TRUE(run(management::create_snapshots(make_context(), {name})));
    ASSERT_TRUE(run(management::roll_back_snapshot(make_context(), name)));
    ASSERT_TRUE(run(management::delete_snapshots(make_context(), {name})));
  }

  // Waits for the background jobs, and compares the stored and the listed bytes with `bytes`.
  void expect_cluster_bytes(uint64_t bytes) {
    run_for(60s);
    uint64_t stored_bytes = 0;
    for (const ShardId shard : {ShardId(1), ShardId(2)}) {
      stored_bytes += run(make_context().cluster.call_shard(shard, methods::kGetShardStatistics,
                                                            proto::GetShardStatisticsRequest()))
                          .value()
                          .stored_bytes();
    }
    EXPECT_NEAR(stored_bytes, bytes, kEighth / 2.0);
    const auto total =
        management::sum_usage(run(management::list_cluster_usage(make_context())).value());
    EXPECT_TRUE(total.is_current);
    EXPECT_EQ(total.exclusive_bytes + total.shared_bytes, bytes);
  }
};

TEST_F(UsageTest, RollbackCyclesWithFullOverwritesReturnToOneCopy) {
  start_cluster();
  for (const char value : std::string("bcdefg")) {
    roll_back_to_temporary_snapshot();
    write_range(kVolume, 0, kMiB, value);
  }
  expect_cluster_bytes(kMiB);
  EXPECT_EQ(read_contents(kVolume), "gggggggg");
}

TEST_F(UsageTest, RollbackCyclesWithPartialOverwritesReturnToOneCopy) {
  start_cluster();
  for (const char value : std::string("bcdefg")) {
    roll_back_to_temporary_snapshot();
    write_range(kVolume, value % 3 * kEighth, kEighth, value);
  }
  expect_cluster_bytes(kMiB);
  EXPECT_EQ(read_contents(kVolume), "fgeaaaaa");
}

TEST_F(UsageTest, RollbackBeforeTheFirstDestageFreesTheLaterWrites) {
  start_cluster();
  create_clones({"clone"});
  ASSERT_TRUE(run(management::create_snapshots(make_context(), {{"clone", "kept"}})));
  write_range("clone", 0, kMiB, 'b');
  ASSERT_TRUE(run(management::roll_back_snapshot(make_context(), {"clone", "kept"})));
  expect_cluster_bytes(kMiB);
  EXPECT_EQ(read_contents("clone"), "aaaaaaaa");
}

TEST_F(UsageTest, DeletionBeforeTheFirstDestageFreesTheLaterWrites) {
  start_cluster();
  create_clones({"first"});
  write_range("first", 0, kEighth, 'b');
  ASSERT_TRUE(run(management::create_snapshots(make_context(), {{"first", "kept"}})));
  ASSERT_TRUE(run(management::clone_volume(make_context(), {"first", "kept"}, "second")));
  write_range("first", kEighth, 7 * kEighth, 'c');
  ASSERT_TRUE(run(management::delete_volumes(make_context(), {"first"})));
  expect_cluster_bytes(kMiB + kEighth);
  EXPECT_EQ(read_contents("second"), "baaaaaaa");
}

TEST_F(UsageTest, DiscardAfterARollbackFreesTheDeletedSnapshot) {
  start_cluster();
  roll_back_to_temporary_snapshot();
  roll_back_to_temporary_snapshot();
  write_range(kVolume, 0, kMiB, 0);
  expect_cluster_bytes(0);
}

TEST_F(UsageTest, DeletedParentIsListedWhileSharingItSavesSpaceAndFreedAfterwards) {
  start_cluster();
  create_clones({"first", "second"});
  ASSERT_TRUE(run(management::delete_volumes(make_context(), {kVolume})));
  write_range("first", 0, kEighth, 'b');
  expect_cluster_bytes(kMiB + kEighth);
  const auto parent = run(management::list_cluster_usage(make_context())).value().at(0);
  EXPECT_TRUE(parent.is_deleted);
  EXPECT_EQ(parent.figures, (UsageFigures{0, kMiB, kMiB, true}));
  EXPECT_THAT(parent.dependents, testing::ElementsAre("first", "second"));

  write_range("first", 0, 7 * kEighth, 'b');
  write_range("second", 2 * kEighth, 6 * kEighth, 'c');
  expect_cluster_bytes(2 * kMiB);
  EXPECT_EQ(read_contents("first"), "bbbbbbba");
  EXPECT_EQ(read_contents("second"), "aacccccc");
}

TEST_F(UsageTest, DeletedParentIsFreedIfItsClonesInheritFromDifferentSnapshots) {
  start_cluster();
  create_clones({"first"});
  ASSERT_TRUE(run(management::delete_snapshots(make_context(), {{kVolume, "base"}})));
  write_range(kVolume, 0, kBlockSize, 'b');
  create_clones({"second"});
  ASSERT_TRUE(run(management::delete_volumes(make_context(), {kVolume})));
  write_range("first", kEighth, 7 * kEighth, 'c');
  write_range("second", kEighth, 7 * kEighth, 'd');
  expect_cluster_bytes(2 * kMiB);
  EXPECT_EQ(read_contents("first"), "accccccc");
  EXPECT_EQ(read_contents("second"), "bddddddd");
}

TEST_F(UsageTest, DataThatOnlyTwoDeletedSnapshotsHoldIsFreed) {
  start_cluster();
  write_range(kVolume, kEighth, 7 * kEighth, 0);
  ASSERT_TRUE(run(management::create_snapshots(make_context(), {{kVolume, "kept"}})));
  write_range(kVolume, kEighth, 7 * kEighth, 'b');
  for (const std::string clone : {"first", "second"}) {
    create_clones({clone});
    ASSERT_TRUE(run(management::delete_snapshots(make_context(), {{kVolume, "base"}})));
    write_range(kVolume, 7 * kEighth, kBlockSize, 0);
  }
  expect_cluster_bytes(kMiB);
  for (const std::string volume : {kVolume, "first", "second"}) {
    write_range(volume, kEighth, 7 * kEighth, 0);
  }
  expect_cluster_bytes(3 * kEighth);
  EXPECT_EQ(read_contents("second"), "a" + std::string(7, 0));
}

TEST_F(UsageTest, DeletedGrandparentIsFreedOnceTheClonesNoLongerShareIt) {
  start_cluster();
  create_clones({"first"});
  ASSERT_TRUE(run(management::create_snapshots(make_context(), {{"first", "copy"}})));
  ASSERT_TRUE(run(management::clone_volume(make_context(), {"first", "copy"}, "second")));
  ASSERT_TRUE(run(management::delete_snapshots(make_context(), {{"first", "copy"}})));
  ASSERT_TRUE(run(management::delete_volumes(make_context(), {kVolume})));
  write_range("first", 0, kEighth, 0);
  write_range("second", 7 * kEighth, kEighth, 0);
  expect_cluster_bytes(kMiB);

  write_range("first", 0, 7 * kEighth, 0);
  write_range("second", kEighth, 7 * kEighth, 0);
  expect_cluster_bytes(2 * kEighth);
  EXPECT_EQ(read_contents("first"), std::string(7, 0) + "a");
  EXPECT_EQ(read_contents("second"), "a" + std::string(7, 0));
}

TEST_F(UsageTest, CloneHasTheSameFiguresInEveryListing) {
  start_cluster();
  create_clones({"clone"});
  const auto expect_figures = [&](const UsageFigures& expected) {
    EXPECT_EQ(run(management::describe_volume(make_context(), "clone")).value().usage, expected);
    EXPECT_EQ(run(management::list_volumes(make_context())).value().at(0).usage, expected);
    EXPECT_EQ(run(management::list_usage(make_context(), "clone")).value().at(0).figures, expected);
    EXPECT_EQ(run(management::list_cluster_usage(make_context())).value().at(0).figures, expected);
  };
  expect_figures({0, kMiB, 0, true});
  write_range("clone", 0, kEighth, 'b');
  write_range("clone", kEighth, kEighth, 0);
  expect_figures({kEighth, 6 * kEighth, kEighth, true});
  expect_cluster_bytes(kMiB + kEighth);
  const auto parent = run(management::get_volume_info(make_context(), kVolume)).value();
  EXPECT_EQ(parent.usage, (UsageFigures{0, kMiB, 0, true}));
  EXPECT_EQ(parent.snapshot_used_bytes, kMiB);
}

TEST_F(UsageTest, MeasurementsSurviveARestartOfTheMetadataWithoutAWorker) {
  start_cluster();
  expect_cluster_bytes(kMiB);
  get_process(NodeRole::kWorker).crash();
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.crash();
    node->process.restart();
  }
  expect_cluster_bytes(kMiB);
}

// Each step of a measurement takes virtual time.
TEST_F(UsageTest, SparseVolumeOfTheMaximumSizeHasCurrentFigures) {
  constexpr uint64_t kSnapshotCount = 8;
  start_cluster();
  ASSERT_TRUE(run(management::resize_volume(make_context(), kVolume, 1024 * kTiB)));
  for (uint64_t index = 1; index <= kSnapshotCount; ++index) {
    write_range(kVolume, index * 100 * kTiB - kMiB / 2, kMiB, 'b');
    ASSERT_TRUE(
        run(management::create_snapshots(make_context(), {{kVolume, fmt::format("s{}", index)}})));
  }
  expect_cluster_bytes((1 + kSnapshotCount) * kMiB);
  write_range(kVolume, kMiB, kMiB, 'c');
  expect_cluster_bytes((2 + kSnapshotCount) * kMiB);
}

TEST_F(UsageTest, FormatVersion1MeasuresWithoutRecording) {
  start_cluster(kFormatVersion1);
  EXPECT_EQ(run(management::list_usage(make_context(), kVolume)).value().at(0).figures,
            (UsageFigures{kMiB, 0, kMiB, true}));
  run_for(20s);
  EXPECT_FALSE(run(management::get_volume_info(make_context(), kVolume)).value().usage.is_current);
}

}  // namespace
}  // namespace caldera
