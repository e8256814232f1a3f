#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/volume_groups.h"
#include "management/volumes.h"

namespace caldera {
namespace {

// A guest writes consecutive numbers alternately to two disks in different shards.
class VolumeGroupTest : public GatewayFixture {
 protected:
  // Without a group, only some pairs are inconsistent.
  static constexpr uint32_t kKeepCount = 20;

  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.metadata.initial_shard_count = 2;
    configuration.metadata.cluster.max_shard_imbalance = 1;
    start_cluster(configuration);
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"data"}, kMiB)));
    const auto volumes = run(management::list_volumes(cluster->make_context())).value();
    ASSERT_NE(volumes[0].shard, volumes[1].shard);
    ASSERT_TRUE(
        run(management::set_volume_group(cluster->make_context(), {"vm", {kVolume, "data"}})));
    cluster->get_client().spawn(
        write_sequence({&connect(volume_uri), &connect(attach_volume("data"))}));
    run_for(100ms);
  }

  Task<> write_sequence(std::array<nbd::Client*, 2> disks) {
    for (int64_t value = 1; is_writing; ++value) {
      Buffer block = Buffer::allocate_zeroed(kBlockSize);
      copy_bytes(get_record_bytes(value), block.get_bytes());
      EXPECT_TRUE(
          co_await disks[value % 2]->call(nbd::Command::kWrite, 0, kBlockSize, std::move(block)));
    }
  }

  int64_t read_value(const management::SnapshotName& name) {
    const auto attachments = run(management::attach_snapshots(cluster->make_context(), {name}, {}));
    return load_record<int64_t>(
        to_bytes(read_block(connect(nbd::parse_uri(attachments.value()[0].uri).value()), 0)));
  }

  std::vector<std::string> list_snapshot_names(const std::string& volume) {
    std::vector<std::string> names;
    for (const auto& snapshot :
         run(management::list_snapshots(cluster->make_context(), volume)).value()) {
      names.push_back(snapshot.name);
    }
    return names;
  }

  // Counts the pairs of snapshots that hold a write without its predecessor.
  size_t count_inconsistent_pairs(size_t min_pair_count) {
    is_writing = false;
    const std::vector<std::string> names = list_snapshot_names(kVolume);
    EXPECT_EQ(list_snapshot_names("data"), names);
    EXPECT_GE(names.size(), min_pair_count);
    return std::ranges::count_if(names, [&](const std::string& name) {
      return std::abs(read_value({kVolume, name}) - read_value({"data", name})) != 1;
    });
  }

  void run_schedule() {
    ASSERT_TRUE(run(management::set_schedule(
        cluster->make_context(), {.name = "s", .interval_seconds = 1, .keep_count = kKeepCount})));
    run_for(kKeepCount * 1s + 3s);
    ASSERT_TRUE(run(management::set_schedule(cluster->make_context(),
                                             {.name = "s", .interval_seconds = 1'000'000})));
    run_for(2s);
  }

  bool is_writing = true;
};

TEST_F(VolumeGroupTest, ScheduleTakesAGroupAtOneInstantAndExpiresIt) {
  run_schedule();
  EXPECT_EQ(count_inconsistent_pairs(kKeepCount), 0);
  EXPECT_EQ(list_snapshot_names("data").size(), kKeepCount);
}

TEST_F(VolumeGroupTest, VolumesWithoutAGroupAreTakenAtDifferentInstants) {
  ASSERT_TRUE(run(management::delete_volume_group(cluster->make_context(), "vm")));
  run_schedule();
  EXPECT_GT(count_inconsistent_pairs(kKeepCount), 0);
}

TEST_F(VolumeGroupTest, EveryCommandTakesAGroupAtOneInstant) {
  for (int index = 0; index < 10; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_EQ(run(management::create_snapshot_of_all_volumes(cluster->make_context(), "all" + name))
                  .value(),
              2);
    EXPECT_EQ(run(management::resume_snapshot_of_all_volumes(cluster->make_context(), "all" + name))
                  .value(),
              2);
    EXPECT_TRUE(run(
        management::create_snapshots(cluster->make_context(), {{kVolume, name}, {"data", name}})));
  }
  EXPECT_EQ(count_inconsistent_pairs(20), 0);
}

TEST_F(VolumeGroupTest, ExistingNameOnOneDiskGivesTheOtherNoSnapshot) {
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "taken"}})));
  EXPECT_TRUE(
      has_error(run(management::resume_snapshot_of_all_volumes(cluster->make_context(), "taken")),
                ErrorCode::kAlreadyExists));
  EXPECT_TRUE(list_snapshot_names("data").empty());
  EXPECT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"data", "taken"}})));
}

TEST_F(VolumeGroupTest, SnapshotSurvivesACrashOrAPauseOfAnyMetadataNodeAtAnyStep) {
  constexpr int kFaultCount = 60;
  const size_t node_count = simulation::ClusterConfiguration().metadata_node_count;
  for (int index = 0; index < kFaultCount; ++index) {
    const std::string name = std::to_string(index);
    auto& status = cluster->get_client().create<std::optional<Status>>();
    cluster->get_client().spawn(store_result(
        management::create_snapshots(cluster->make_context(), {{kVolume, name}, {"data", name}}),
        status));
    run_for(index * 150us);
    Process& process = get_process(NodeRole::kMetadata, index % node_count);
    if (index % 2 == 0) {
      process.restart();
    } else {
      process.pause();
      run_for(400ms);
      process.resume();
    }
    ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 60s));
    ASSERT_TRUE(*status) << status->error().message;
    ASSERT_TRUE(run(cluster->wait_until_ready()));
  }
  EXPECT_EQ(count_inconsistent_pairs(kFaultCount), 0);
}

}  // namespace
}  // namespace caldera
