// Clusters that are nearly full, with the production code and the default options of every role.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fault_fixture.h"
#include "management/attachments.h"
#include "management/drain.h"
#include "management/maintenance.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

using management::ClusterStatus;
using management::Health;
using testing::Contains;
using testing::HasSubstr;

constexpr uint32_t kOverwriteSize = 16 * kKiB;
constexpr size_t kQueueDepth = 32;

class SpaceTest : public FaultFixture {
 protected:
  static constexpr const char* kLargeVolume = "large";

  // The last `large_disk_count` disks have four times the size.
  void start_nodes(uint32_t node_count, uint64_t disk_size, uint32_t large_disk_count = 0) {
    simulation::ClusterConfiguration configuration{.storage_node_count = node_count,
                                                   .rack_count = node_count,
                                                   .gateway_count = gateway_count,
                                                   .disk = {.size = disk_size},
                                                   .storage_rack_indexes = rack_indexes};
    for (uint32_t index = node_count - large_disk_count; index < node_count; ++index) {
      configuration.storage_disk_sizes[index] = 4 * disk_size;
    }
    start_cluster(configuration);
    fill_write_size = disk_size / 16;
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {kLargeVolume}, kTiB)));
    volume_uri = attach_volume(kLargeVolume);
    client = &connect(volume_uri);
  }

  Result<Buffer> append_data() {
    Result<Buffer> result = run(client->call(nbd::Command::kWrite, filled_size, fill_write_size,
                                             Buffer::allocate_zeroed(fill_write_size)));
    filled_size += result ? fill_write_size : 0;
    return result;
  }

  void fill_usable_capacity(uint64_t percent) {
    const uint64_t capacity = get_status().raw_capacity_bytes * kDataFragmentCount / kFragmentCount;
    while (filled_size < capacity * percent / 100) {
      ASSERT_TRUE(append_data()) << "at " << filled_size << " of " << capacity;
    }
    run_for(3s);
  }

  void fill_until_refused(Duration write_interval = {}) {
    Result<Buffer> result;
    while (result) {
      result = append_data();
      if (write_interval > Duration::zero()) {
        run_for(write_interval);
      }
    }
    EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
    run_for(3s);
  }

  struct Load {
    uint64_t remaining_bytes = 0;
    Instant end_time;
    Instant last_success_time;
    Duration max_stall{};
    uint64_t error_count = 0;
  };

  Task<> send_overwrites(Load& load) {
    while (load.remaining_bytes >= kOverwriteSize && get_time() < load.end_time) {
      load.remaining_bytes -= kOverwriteSize;
      const uint64_t offset =
          random.draw_below(filled_size / working_set_divisor / kOverwriteSize) * kOverwriteSize;
      if (!co_await client->call(nbd::Command::kWrite, offset, kOverwriteSize,
                                 Buffer::allocate_zeroed(kOverwriteSize))) {
        ++load.error_count;
        co_return;
      }
      load.max_stall = std::max(load.max_stall, get_time() - load.last_success_time);
      load.last_success_time = get_time();
    }
  }

  Task<Load> run_load(uint64_t byte_count, Duration duration) {
    Load load{byte_count, get_time() + duration, get_time()};
    TaskScope writers;
    for (size_t index = 0; index < kQueueDepth; ++index) {
      writers.spawn(send_overwrites(load));
    }
    co_await writers.join();
    co_return load;
  }

  // Overwrites random extents without a pause, until either limit is reached.
  void expect_overwrites_to_succeed(uint64_t byte_count, Duration duration = 45s) {
    const Load load = run(run_load(byte_count, duration));
    EXPECT_EQ(load.error_count, 0);
    EXPECT_LT(load.max_stall, GatewayOptions().no_space_timeout);
  }

  void apply_to_nodes(size_t node_count, void (Process::*action)()) {
    for (size_t index = 0; index < node_count; ++index) {
      (get_process(NodeRole::kStorage, index).*action)();
    }
  }

  // Returns the difference between the used fractions of the fullest and the emptiest node.
  double measure_imbalance() {
    std::vector<double> fractions;
    for (const management::NodeInfo& node : get_status().nodes) {
      if (node.role == NodeRole::kStorage) {
        fractions.push_back(static_cast<double>(node.used_bytes) / node.capacity_bytes);
      }
    }
    return std::ranges::max(fractions) - std::ranges::min(fractions);
  }

  Result<std::vector<std::string>> drain_three_nodes() {
    return run(management::start_drain(cluster->make_context(),
                                       {.names = {"storage-0", "storage-1", "storage-2"}}));
  }

  uint32_t gateway_count = 1;
  std::map<uint32_t, uint32_t> rack_indexes;  // Any other node has its own rack.
  nbd::Client* client = nullptr;
  uint32_t fill_write_size = 0;
  uint64_t filled_size = 0;
  uint64_t working_set_divisor = 1;  // Overwrites go to this part of the filled size.
  SeededRandom random{1};
};

struct Outage {
  uint32_t node_count;
  uint32_t down_count;
};

class SpaceOutageTest : public SpaceTest, public testing::WithParamInterface<Outage> {};

INSTANTIATE_TEST_SUITE_P(Sizes, SpaceOutageTest, testing::Values(Outage{14, 3}, Outage{12, 1}));

TEST_P(SpaceOutageTest, OverwritesContinueThroughAPauseAndAfterIt) {
  start_nodes(GetParam().node_count, 64 * kMiB);
  fill_usable_capacity(78);
  apply_to_nodes(GetParam().down_count, &Process::pause);
  run_for(45s);
  EXPECT_EQ(get_status().health, Health::kDegraded);
  EXPECT_GE(get_status().tolerated_data_failure_count, 1);
  expect_overwrites_to_succeed(filled_size / 4);
  apply_to_nodes(GetParam().down_count, &Process::resume);
  expect_overwrites_to_succeed(filled_size / 16);
  run_for(10s);
  EXPECT_THAT(get_status().problems, testing::IsEmpty());
}

TEST_F(SpaceTest, OverwritesOutlastTheLossOfThreeDisksUntilTheyAreReplaced) {
  start_nodes(14, 64 * kMiB);
  fill_usable_capacity(78);
  expect_overwrites_to_succeed(filled_size / 16);
  apply_to_nodes(3, &Process::crash);
  // 11 disks cannot hold all data, so this load must wait at some point.
  std::optional<Load> load;
  cluster->get_client().spawn(store_result(run_load(filled_size / 8, 1h), load));
  run_for(5min);
  ASSERT_FALSE(load);
  for (size_t index = 0; index < 3; ++index) {
    cluster->get_node(NodeRole::kStorage, index).swap_disk({{.size = 64 * kMiB}});
  }
  apply_to_nodes(3, &Process::restart);
  ASSERT_TRUE(cluster->run_until([&] { return load.has_value(); }, 5min));
  EXPECT_EQ(load.value().error_count, 0);
  run_for(30s);
  EXPECT_THAT(get_status().problems, testing::IsEmpty());
}

// The disks have the smallest size with a live limit, and a latency that bounds the writes.
class ReservedSpaceTest : public SpaceTest {
 protected:
  void start_slow_nodes(uint32_t node_count) {
    start_nodes(node_count, 256 * kMiB);
    fill_write_size = 4 * kMiB;
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      node->disk->set_latency(4ms, 8ms);
    }
  }

  static Task<> keep_shard_busy(nbd::Client& writer) {
    while (co_await writer.call(nbd::Command::kWrite, 0, kBlockSize,
                                Buffer::allocate_zeroed(kBlockSize))) {
      co_await sleep_for(1s);
    }
  }

  uint64_t count_overwrites(Duration duration) {
    const Load load = run(run_load(kTiB, duration));
    EXPECT_EQ(load.error_count, 0);
    return (kTiB - load.remaining_bytes) / kOverwriteSize;
  }
};

TEST_F(ReservedSpaceTest, FullestClusterRepairsADeadNodeAndKeepsHalfOfItsWrites) {
  start_slow_nodes(12);
  fill_until_refused();
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("reserved for repair")));
  count_overwrites(30s);  // Garbage fills the reserve.
  const uint64_t healthy_count = count_overwrites(40s);

  apply_to_nodes(1, &Process::crash);
  EXPECT_GE(count_overwrites(40s), healthy_count / 2);
  EXPECT_GE(count_overwrites(40s), healthy_count / 2);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

// So much space is free that only the live limit is a reason to count the garbage.
TEST_F(ReservedSpaceTest, UncountedGarbageDoesNotCountAsData) {
  start_slow_nodes(12);
  fill_usable_capacity(66);
  run_for(10s);
  expect_overwrites_to_succeed(filled_size / 8);
  nbd::Client& other_client = *connect_new_volumes("other-", 1, kMiB).front();
  cluster->get_client().spawn(keep_shard_busy(other_client));
  fill_usable_capacity(72);
}

class UndestagedGarbageTest : public ReservedSpaceTest,
                              public testing::WithParamInterface<nbd::Command> {};

INSTANTIATE_TEST_SUITE_P(Commands, UndestagedGarbageTest,
                         testing::Values(nbd::Command::kTrim, nbd::Command::kWrite));

// No write waits at the gateway whose tails hide the garbage, and none of them is idle.
TEST_P(UndestagedGarbageTest, ReturnsForTheWritesOfAnotherGateway) {
  constexpr uint64_t kVolumeSize = 48 * kMiB;
  constexpr uint64_t kVolumeCount = 4;
  constexpr uint32_t kJournaledLength = 128 * kKiB;
  gateway_count = 2;
  start_slow_nodes(12);
  const uint64_t writable_bytes = get_status().writable_bytes;
  const std::vector<nbd::Client*> guests = connect_new_volumes("vm-", kVolumeCount, kVolumeSize);
  for (nbd::Client* const guest : guests) {
    for (uint64_t offset = 0; offset < kVolumeSize; offset += 8 * kMiB) {
      ASSERT_TRUE(is_answered(*guest, nbd::Command::kWrite, offset, 8 * kMiB));
    }
  }
  run_for(10s);
  for (nbd::Client* const guest : guests) {
    cluster->get_client().spawn(keep_shard_busy(*guest));
    for (uint64_t offset = 0; offset < kVolumeSize / 2; offset += kJournaledLength) {
      ASSERT_TRUE(is_answered(*guest, GetParam(), offset, kJournaledLength));
    }
  }
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"new"}, kTiB)));
  const auto attachments =
      run(management::attach_volumes(cluster->make_context(), {"new"}, {.gateway = "gateway-1"}));
  client = &connect(nbd::parse_uri(attachments.value().front().uri).value());

  const uint64_t live_bytes =
      kVolumeCount * kVolumeSize / (GetParam() == nbd::Command::kTrim ? 2 : 1);
  while (live_bytes + filled_size + kVolumeSize < writable_bytes) {
    ASSERT_TRUE(append_data()) << "at " << filled_size << " of " << writable_bytes;
  }
}

TEST_F(SpaceTest, StatusWarnsBeforeTheSpaceForRepairEnds) {
  start_nodes(12, 32 * kMiB);
  fill_usable_capacity(60);
  EXPECT_THAT(get_status().warnings, testing::Not(Contains(HasSubstr("for repair"))));
  fill_usable_capacity(72);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("Space for repair is low")));
  fill_until_refused();
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("No space for repair")));
  apply_to_nodes(1, &Process::crash);
  run_for(1min);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("hosts that are up. They cannot rebuild")));
}

TEST_F(SpaceTest, RepeatedDiscardsOfFreeSpaceTakeNoSpace) {
  constexpr uint64_t kBlockCount = 2000;
  start_cluster();
  client = connect_new_volumes("discarded-", 1, 32 * kMiB).front();
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_TRUE(write_block(*client, 2 * block, 'a'));
  }
  for (int index = 0; index < 400; ++index) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(),
                                                 {{"discarded-0", std::to_string(index)}})));
    ASSERT_TRUE(is_answered(*client, nbd::Command::kTrim, 0, 32 * kMiB));
  }
  run_for(1min);

  EXPECT_LT(get_status().raw_used_bytes, kBlockCount * kBlockSize * 3 / 2);
}

TEST_F(SpaceTest, ReplacedDiskIsRebuiltInAFullClusterWithManySmallTails) {
  start_nodes(14, 32 * kMiB);
  for (nbd::Client* const small : connect_new_volumes("small-", 400, kMiB)) {
    ASSERT_TRUE(write_block(*small, 0, 's'));
  }
  fill_until_refused();
  get_process(NodeRole::kStorage).crash();
  cluster->get_node(NodeRole::kStorage, 0).swap_disk({{.size = 32 * kMiB}});
  get_process(NodeRole::kStorage).restart();
  run_for(1min);

  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

// The blocks fit on 13 nodes, but not with the eighth that their fragments take in addition.
TEST_F(SpaceTest, PaddingOfSmallChunksYieldsItsSpaceToRepair) {
  start_nodes(14, 64 * kMiB);
  fill_write_size = 256 * kKiB;
  for (const uint64_t end = get_status().writable_bytes * 86 / 100; filled_size < end;) {
    ASSERT_TRUE(append_data());
  }
  run_for(10s);
  apply_to_nodes(1, &Process::crash);
  run_for(3min);

  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

class SmallTailsTest : public SpaceTest {
 protected:
  // Fills the cluster beside 400 tails of one block on 4 gateways, and replaces a disk. Returns the
  // chunks and segments that stay degraded.
  uint64_t count_unrepaired_objects(Duration write_interval) {
    constexpr uint64_t kDiskSize = 32 * kMiB;
    gateway_count = 4;
    start_nodes(14, kDiskSize);
    for (uint32_t index = 0; index < 400; ++index) {
      const std::string name = fmt::format("small-{}", index);
      EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kMiB)));
      const auto attachments = run(management::attach_volumes(
          cluster->make_context(), {name},
          {.gateway = get_process(NodeRole::kGateway, index % gateway_count).get_name()}));
      EXPECT_TRUE(
          write_block(connect(nbd::parse_uri(attachments.value().front().uri).value()), 0, 's'));
    }
    fill_until_refused(write_interval);
    cluster->get_node(NodeRole::kStorage, 0).swap_disk({{.size = kDiskSize}});
    run_for(2min);
    return get_status().degraded_chunk_count;
  }
};

TEST_F(SmallTailsTest, ManyGatewaysLeaveTheReserveForRepair) {
  EXPECT_EQ(count_unrepaired_objects(250ms), 0);
}

// A known issue: the disks are full before the other gateways' views show that space is low.
TEST_F(SmallTailsTest, ManyGatewaysLeaveTheReserveForRepairIfTheDisksFillInSeconds) {
  const uint64_t degraded_count = count_unrepaired_objects(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(degraded_count, 0), "degraded_count");
}

// A known issue: late cleaning leaves about 2% free under a saturating load.
TEST_F(SpaceTest, OutageDuringSaturatingOverwritesLeavesSpaceForWritesAndRepair) {
  start_nodes(14, 32 * kMiB);
  fill_usable_capacity(78);
  expect_overwrites_to_succeed(filled_size / 6);
  apply_to_nodes(3, &Process::crash);
  auto& load = cluster->get_client().create<std::optional<Load>>();
  cluster->get_client().spawn(store_result(run_load(filled_size, 90s), load));
  run_for(100s);

  const uint32_t tolerated_count = get_status().tolerated_data_failure_count;
  // Whether any repair fits depends on the schedule.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tolerated_count >= 1 && load && load->max_stall < 2s),
                          "max_stall");
}

TEST_F(SpaceTest, AWorkingSetIsOverwrittenWithoutLimitOnElevenOfFourteenNodes) {
  start_nodes(14, 64 * kMiB);
  fill_usable_capacity(78);
  apply_to_nodes(3, &Process::crash);
  run_for(45s);
  working_set_divisor = 64;
  const Load load = run(run_load(4 * get_status().writable_bytes, 5min));
  EXPECT_LT(load.remaining_bytes, kOverwriteSize);
  EXPECT_EQ(load.error_count, 0);
}

TEST_F(SpaceTest, UniformOverwritesContinueForMinutesOnElevenOfFourteenNodes) {
  start_nodes(14, 64 * kMiB);
  fill_usable_capacity(78);
  apply_to_nodes(3, &Process::crash);
  std::optional<Load> load;
  cluster->get_client().spawn(store_result(run_load(filled_size, 3min), load));
  ASSERT_TRUE(cluster->run_until([&] { return load.has_value(); }, 4min));
  EXPECT_EQ(load.value().error_count, 0);
  EXPECT_LT(load.value().max_stall, 2s);
}

TEST_F(SpaceTest, DeletingASnapshotFreesAFullClusterThatLacksThreeNodes) {
  start_nodes(14, 32 * kMiB);
  fill_usable_capacity(50);
  const management::SnapshotName snapshot{kLargeVolume, "old"};
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {snapshot})));
  // No chunk dies as a whole, so the space returns only through relocation.
  constexpr uint32_t kExtentSize = 64 * kKiB;
  for (uint64_t offset = 0; offset < filled_size; offset += uint64_t{2} * kExtentSize) {
    ASSERT_TRUE(run(client->call(nbd::Command::kWrite, offset, kExtentSize,
                                 Buffer::allocate_zeroed(kExtentSize))));
  }
  fill_until_refused();
  apply_to_nodes(3, &Process::pause);
  run_for(45s);
  ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {snapshot})));
  run_for(1min);
  for (const uint64_t end = filled_size + filled_size / 16; filled_size < end;) {
    ASSERT_TRUE(append_data());
  }
}

TEST_F(SpaceTest, StoppingSeveralHostsIsUnsafeIfWritesWouldSlowDownAtOnce) {
  const auto assess_stop = [&](std::vector<std::string> names) {
    return run(management::assess_stop(cluster->make_context(), {.names = std::move(names)}))
        .value();
  };
  const std::vector<std::string> names = {"storage-0", "storage-1", "storage-2"};
  start_nodes(14, 32 * kMiB);
  fill_usable_capacity(72);
  EXPECT_TRUE(assess_stop(names).is_safe());
  EXPECT_THAT(assess_stop(names).warnings, Contains(HasSubstr("lack the space")));
  fill_usable_capacity(81);
  EXPECT_THAT(assess_stop(names).problems, Contains(HasSubstr("lack the space")));
  EXPECT_TRUE(assess_stop({"storage-0"}).is_safe());
}

TEST_F(SpaceTest, DrainIsAcceptedIfOnlyGarbageOccupiesItsSpace) {
  start_nodes(14, 32 * kMiB);
  fill_usable_capacity(45);
  expect_overwrites_to_succeed(filled_size);
  EXPECT_TRUE(drain_three_nodes());
}

TEST_F(SpaceTest, WritesWaitForWorkersWhileGarbageFillsTheDisks) {
  start_nodes(14, 16 * kMiB);
  fill_usable_capacity(50);
  expect_overwrites_to_succeed(filled_size);  // Only workers can count garbage.
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kWorker)) {
    node->process.pause();
  }
  std::optional<Load> load;
  cluster->get_client().spawn(store_result(run_load(filled_size, 1h), load));
  run_for(40s);
  ASSERT_FALSE(load);
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kWorker)) {
    node->process.resume();
  }
  ASSERT_TRUE(cluster->run_until([&] { return load.has_value(); }, 5min));
  EXPECT_EQ(load.value().error_count, 0);
}

TEST_F(SpaceTest, RepairCompletesIfOnlyGarbageOccupiesItsSpace) {
  start_nodes(14, 16 * kMiB);
  fill_usable_capacity(55);
  expect_overwrites_to_succeed(filled_size);
  apply_to_nodes(3, &Process::crash);
  run_for(2min);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);

  apply_to_nodes(3, &Process::restart);
  run_for(2min);
  EXPECT_LT(measure_imbalance(), 0.15);
}

TEST_F(SpaceTest, DiscardsFreeAFullClusterThatLacksThreeNodes) {
  start_nodes(14, 32 * kMiB);
  fill_until_refused();
  apply_to_nodes(3, &Process::pause);
  run_for(45s);
  constexpr uint32_t kExtentSize = 64 * kKiB;
  for (uint64_t offset = 0; offset < filled_size; offset += uint64_t{2} * kExtentSize) {
    ASSERT_TRUE(run(client->call(nbd::Command::kTrim, offset, kExtentSize)));
  }
  run_for(1min);
  for (const uint64_t end = filled_size + filled_size / 8; filled_size < end;) {
    ASSERT_TRUE(append_data());
  }
}

TEST_F(SpaceTest, DestagesOfLaterRequestsDoNotPostponeTheFailureOfAWrite) {
  start_nodes(14, 16 * kMiB);
  fill_until_refused();
  std::array<std::optional<Result<Buffer>>, 16> results;
  // Each write that finds no space requests the destage of the discard before it.
  for (size_t index = 0; index < results.size() && !results.front(); ++index) {
    ASSERT_TRUE(run(client->call(nbd::Command::kTrim, index * kBlockSize, kBlockSize)));
    cluster->get_client().spawn(
        store_result(client->call(nbd::Command::kWrite, filled_size + index * kMiB, kMiB,
                                  Buffer::allocate_zeroed(kMiB)),
                     results[index]));
    run_for(GatewayOptions().no_space_timeout / 2);
  }
  ASSERT_TRUE(results.front());
  EXPECT_TRUE(has_error(results.front().value(), ErrorCode::kNoSpace));
}

TEST_F(SpaceTest, StatusWarnsEarlyAndReportsFailingWritesOnUnequalDisks) {
  start_nodes(14, 16 * kMiB, 4);
  EXPECT_THAT(get_status().warnings, testing::IsEmpty());
  fill_usable_capacity(43);
  const ClusterStatus early_status = get_status();
  const uint64_t early_size = filled_size;
  EXPECT_EQ(early_status.health, Health::kOk);
  EXPECT_THAT(early_status.warnings, Contains(HasSubstr("can still be written")));

  fill_until_refused();
  EXPECT_NEAR(early_status.writable_bytes, filled_size - early_size, 2 * fill_write_size);
  EXPECT_LT(early_status.writable_bytes_after_failures, early_status.writable_bytes * 3 / 4);
  EXPECT_EQ(get_status().writable_bytes, 0);
  EXPECT_EQ(get_status().health, Health::kUnavailable);
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("Writes fail")));
}

TEST_F(SpaceTest, DrainIsRefusedWhileTheSpareHostsAreInMaintenance) {
  start_nodes(14, 16 * kMiB);
  ASSERT_TRUE(run(management::start_maintenance(
      cluster->make_context(), {.names = {"storage-3", "storage-4", "storage-5"}}, 1h)));
  EXPECT_TRUE(has_error(drain_three_nodes(), ErrorCode::kConflict));
}

TEST_F(SpaceTest, DrainIsRefusedIfOnlyOneHostHasSpaceForIt) {
  start_nodes(14, 16 * kMiB, 1);
  fill_usable_capacity(55);
  EXPECT_TRUE(has_error(drain_three_nodes(), ErrorCode::kConflict));
}

// With 3 fragments in each rack, racks of 12, 4, 4 and 4 hosts hold as much as 16.5 hosts.
class UnequalRacksTest : public SpaceTest {
 protected:
  UnequalRacksTest() {
    for (uint32_t index = 0; index < 24; ++index) {
      rack_indexes[index] = index < 12 ? 0 : 1 + index % 3;
    }
    start_nodes(24, 32 * kMiB);
  }
};

TEST_F(UnequalRacksTest, DataThatExceedsTheRacksIsReportedAndCanBeOverwritten) {
  fill_usable_capacity(55);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("will soon not survive")));
  fill_usable_capacity(70);
  EXPECT_THAT(get_status().warnings, Contains(HasSubstr("may not survive")));

  const Load load = run(run_load(filled_size / 2, 5min));
  EXPECT_EQ(load.error_count, 0);
  EXPECT_LT(load.remaining_bytes, kOverwriteSize);
}

class SlowDiskSpaceTest : public SpaceTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, SlowDiskSpaceTest, testing::Values(10, 40));

TEST_P(SlowDiskSpaceTest, WritesSucceedAfterTheRestartOfAGatewayWithALargeJournal) {
  start_nodes(14, 16 * kMiB);
  fill_usable_capacity(70);
  expect_overwrites_to_succeed(40 * kMiB);  // A quarter of the usable capacity.
  // The new process must read the journal to destage it.
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->disk->set_latency(GetParam() * 1ms, GetParam() * 2ms);
  }
  get_process(NodeRole::kGateway).crash();
  get_process(NodeRole::kGateway).restart();
  client = &connect(volume_uri);
  expect_overwrites_to_succeed(filled_size / 2);
}

}  // namespace
}  // namespace caldera
