#include "metadata/jobs/job_scheduler.h"

#include "metadata/shard/mutations.h"
#include "protocol/victim_selection.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ManualClock final : public Clock {
 public:
  Instant get_time() const override { return time; }
  WallTime get_wall_time() const override { return {}; }

  Instant time;
};

class JobSchedulerTest : public testing::Test {
 protected:
  static constexpr MapId kMap{1};
  static constexpr double kCriticalPercent = 100 * kLowFreeWatermark / 2;

  JobSchedulerTest() {
    state.maps.insert(kMap, {.id = kMap}).ranges.insert(0, {});
    state.sessions.insert(SessionId(1), {});
    state.sessions.insert(SessionId(2), {});
    for (uint32_t host = 1; host <= 12; ++host) {
      nodes[get_node(host)].info.set_is_up(true);
      get_info(host).set_name(std::to_string(host));
    }
    set_free_percent(50);
  }

  MapState& get_map() { return state.maps.get_mutable(kMap); }
  proto::StorageNodeInfo& get_info(uint32_t host) { return nodes.at(get_node(host)).info; }

  void set_free_percent(double percent, uint64_t percent_bytes = kGiB) {
    for (auto& [id, node] : nodes) {
      node.info.mutable_space()->set_capacity_bytes(110 * percent_bytes);
      node.info.mutable_space()->set_used_bytes((100 - percent) * percent_bytes);
      node.info.mutable_space()->set_user_available_bytes(percent * percent_bytes);
    }
  }

  // Adds a run with one chunk of 8000 blocks on hosts 1 to 11.
  void add_run(uint64_t entry_count, uint32_t live_block_count = 8000, FragmentMask missing = 0,
               uint64_t range_index = 0) {
    MapState& map = get_map();
    RangeState& range = map.ranges.contains(range_index) ? map.ranges.get_mutable(range_index)
                                                         : map.ranges.insert(range_index, {});
    range.runs.push_back({{map.version, map.version + 1, entry_count}});
    map.version = map.version + 1;
    range.edit_count = ++map.edit_count;
    Chunk chunk = make_chunk({SessionId(1), map.version.value});
    chunk.version = map.version;
    chunk.block_count = 8000;
    chunk.live_block_count = live_block_count;
    chunk.missing_fragments = missing;
    add_chunk(state, map, range_index, chunk);
  }

  // Polls after `delay`, and reports the jobs of earlier polls as running.
  std::optional<proto::Job> poll_job(Duration delay = 200ms, uint64_t session = 1) {
    clock.time += delay;
    proto::PollJobRequest& request = requests[session];
    request.set_session(session);
    request.set_sequence(request.sequence() + 1);
    request.set_accepts_map_job(true);
    request.set_accepts_repair(true);
    scheduler.record_map_changes({&kMap, 1});
    scheduler.refresh_conditions(nodes, 1, live_bytes);
    scheduler.record_poll(request);
    std::optional<proto::Job> job = scheduler.claim_job(request);
    if (job) {
      request.add_running_jobs(job->id());
    }
    return job;
  }

  ManualClock clock;
  Scheduler event_scheduler{clock};
  Scheduler::Activation activation{event_scheduler};
  ShardState state{kShard};
  JobOptions options;
  uint64_t live_bytes = 0;
  HashMap<NodeId, StorageNode> nodes;
  JobScheduler scheduler{state, 1, options};
  std::map<uint64_t, proto::PollJobRequest> requests;
};

TEST_F(JobSchedulerTest, MergesOnlyTheSmallRunsAboveTheLimit) {
  add_run(1'000'000);
  for (int count = 0; count < 7; ++count) {
    add_run(100);
  }
  EXPECT_FALSE(poll_job());
  add_run(100);
  const proto::CompactionJob job = poll_job().value().compaction();
  EXPECT_EQ(job.base_version(), 1);
  EXPECT_EQ(job.last_version(), 9);
  EXPECT_FALSE(poll_job(200ms, 2));
}

TEST_F(JobSchedulerTest, FurtherWorkersPauseOnlyWhileNoJobIsClaimed) {
  options.idle_poller_count = 1;
  add_run(100);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(options.idle_delay));
  EXPECT_FALSE(poll_job(0s, 2));
  EXPECT_FALSE(scheduler.is_standby(SessionId(1)));
  EXPECT_TRUE(scheduler.is_standby(SessionId(2)));
  ++get_map().release_count;
  EXPECT_TRUE(poll_job());
  EXPECT_FALSE(scheduler.is_standby(SessionId(2)));
}

TEST_F(JobSchedulerTest, PacesScansForReleasedVersionsUnlessSpaceIsCritical) {
  options.max_deferrable_job_count = 1;
  add_run(100);
  for (const uint64_t index : {1, 2}) {
    get_map().ranges.insert(index, get_map().ranges.get(0));
  }
  ++get_map().release_count;
  EXPECT_TRUE(poll_job());
  EXPECT_FALSE(poll_job(0s));
  set_free_percent(kCriticalPercent);
  EXPECT_TRUE(poll_job());
  EXPECT_TRUE(poll_job(0s));
}

TEST_F(JobSchedulerTest, MergesNewRunsBesideALongCompaction) {
  add_run(1'000'000);
  ++get_map().release_count;
  EXPECT_EQ(poll_job().value().compaction().base_version(), 0);
  for (int count = 0; count < 8; ++count) {
    add_run(1'000'000);
  }
  EXPECT_EQ(poll_job().value().compaction().base_version(), 1);
  EXPECT_FALSE(poll_job());
}

TEST_F(JobSchedulerTest, ClaimEndsWhenItsWorkerIsSilentClosedOrFails) {
  add_run(1);
  ++get_map().release_count;
  ASSERT_TRUE(poll_job());
  EXPECT_FALSE(poll_job(options.claim_timeout / 2, 2));
  EXPECT_TRUE(poll_job(options.claim_timeout / 2, 2));
  state.sessions.erase(SessionId(2));
  ASSERT_TRUE(poll_job());
  requests[1].mutable_failed_jobs()->Swap(requests[1].mutable_running_jobs());
  EXPECT_FALSE(poll_job());
  EXPECT_TRUE(poll_job(options.retry_delay));
}

TEST_F(JobSchedulerTest, ReclaimsWhenSpaceIsScarce) {
  add_run(7000, 7000);
  EXPECT_FALSE(poll_job());
  set_free_percent(1);
  EXPECT_TRUE(poll_job(1min));
}

TEST_F(JobSchedulerTest, KeepsMoreSpaceFreeBesideALargeJournal) {
  add_run(7000, 7000);
  set_free_percent(5, kMiB * 4);
  EXPECT_FALSE(poll_job(1min));
  for (int count = 0; count < 70'000; ++count) {
    get_map().tail.push_back({});
  }
  EXPECT_TRUE(poll_job(1min));
}

TEST_F(JobSchedulerTest, CleansTheEmptiestRangeFirstAndNoNearlyFullOneBesideIt) {
  for (uint64_t index = 0; const uint32_t live_block_count : {7800, 5500, 6000}) {
    add_run(1000, live_block_count, 0, index++);
  }
  EXPECT_FALSE(poll_job());
  set_free_percent(1.4);
  EXPECT_EQ(poll_job(1min).value().compaction().range_index(), 1);
  EXPECT_EQ(poll_job().value().compaction().range_index(), 2);
  EXPECT_FALSE(poll_job());
}

TEST_F(JobSchedulerTest, CleaningTakesTurnsWithCountingGarbage) {
  for (uint64_t index = 0; index < 4; ++index) {
    add_run(1000, 7000, 0, index);
  }
  EXPECT_FALSE(poll_job());
  set_free_percent(1.4);
  EXPECT_LT(poll_job(1min).value().compaction().range_index(), 4);
  add_run(8000, 8000, 0, 4);
  get_map().ranges.get_mutable(4).runs.back().overwrites.written_block_count = 6000;
  EXPECT_EQ(poll_job().value().compaction().range_index(), 4);
  EXPECT_LT(poll_job().value().compaction().range_index(), 4);
}

TEST_F(JobSchedulerTest, LeavesNearlyFullChunksWhileTheClusterHasMuchGarbageAndSomeSpace) {
  live_bytes = to_data_bytes(12 * 60 * kGiB);
  add_run(7000, 7000);
  set_free_percent(1);
  EXPECT_FALSE(poll_job(1min));
  set_free_percent(kCriticalPercent);
  EXPECT_TRUE(poll_job(1min));
}

TEST_F(JobSchedulerTest, WritesAgeAChunkAndTimeDoesNot) {
  set_free_percent(1.6, 64 * kKiB);
  add_run(100'000, 6000);
  for (int hour = 0; hour < 3; ++hour) {
    EXPECT_FALSE(poll_job(1h));
  }
  add_run(6000);
  get_map().ranges.get_mutable(0).runs.back().overwrites.written_block_count = 6000;
  get_map().destaged_version = get_map().version = get_map().version + 6000;
  EXPECT_GT(poll_job().value().compaction().relocation().max_block_count(), 0);
}

TEST_F(JobSchedulerTest, IdleShardReturnsMoreSpaceAfterADeletionThanAfterOverwrites) {
  add_run(6000, 6000);
  EXPECT_FALSE(poll_job(options.idle_delay));
  ++get_map().release_count;
  EXPECT_EQ(poll_job().value().compaction().relocation().max_block_count(), 6000);
}

TEST_F(JobSchedulerTest, RelocationFitsTheReserveOfAFullCluster) {
  set_free_percent(0);
  ClusterConditions conditions;
  conditions.record_sample(nodes, live_bytes);
  const uint64_t reserve_bytes =
      nodes.size() *
      get_reserved_bytes(proto::SPACE_CLASS_DESTAGE, get_info(1).space().capacity_bytes());
  EXPECT_GT(conditions.get_relocation_budget().block_count, 0);
  EXPECT_LT(conditions.get_relocation_budget().block_count * kCellSize * kFragmentCount,
            reserve_bytes);
}

TEST_F(JobSchedulerTest, ReclaimsWhenIdleButLeavesNearlyFullChunks) {
  add_run(7000, 7000);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(options.idle_delay));
  add_run(5000, 5000);
  EXPECT_FALSE(poll_job());
  const proto::CompactionJob job = poll_job(options.idle_delay).value().compaction();
  const ChunkTable& chunks = get_map().ranges.get(0).chunks;
  EXPECT_THAT(select_victims(std::vector(chunks.begin(), chunks.end()), job).victims,
              testing::ElementsAre(testing::Pointee(chunks.find({SessionId(1), 2}))));
}

TEST_F(JobSchedulerTest, CoalescesFullyLiveChunksOnlyAboveTheChunkLimit) {
  options.max_range_chunk_count = 20;
  add_run(1);
  const auto add_chunks = [&](size_t count, uint32_t block_count) {
    for (size_t index = 0; index < count; ++index) {
      Chunk chunk = make_chunk({SessionId(2), state.references.get_chunk_count()});
      chunk.version = get_map().version;
      chunk.block_count = chunk.live_block_count = block_count;
      add_chunk(state, get_map(), 0, chunk);
    }
  };
  add_chunks(19, 1024);
  EXPECT_FALSE(poll_job());
  add_chunks(1, 1024);
  EXPECT_EQ(poll_job().value().compaction().relocation().small_chunk_block_count(),
            options.large_chunk_block_count);
  EXPECT_FALSE(poll_job(200ms, 2));

  requests[1].clear_running_jobs();
  options.max_range_chunk_count = 100;
  EXPECT_FALSE(poll_job());
  options.small_shard_chunk_count = 20;
  EXPECT_TRUE(poll_job());
}

TEST_F(JobSchedulerTest, DestagesOnlyMapsWithoutAHolder) {
  add_run(1);
  get_map().tail.push_back({});
  get_map().holder = SessionId(2);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(options.destage_delay));
  get_map().holder = SessionId();
  EXPECT_FALSE(poll_job());
  EXPECT_EQ(poll_job(options.destage_delay).value().destage().map(), kMap.value);
  EXPECT_FALSE(poll_job(options.destage_delay));
}

TEST_F(JobSchedulerTest, RepairsTheChunkWithTheFewestFragmentsFirst) {
  add_run(1, 8000, 0b001);
  add_run(1, 8000, 0b110);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b110);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b001);
  EXPECT_FALSE(poll_job(options.repair_sweep_interval));
}

TEST_F(JobSchedulerTest, StartsTheFirstRepairWithoutWaitingForTheSweepInterval) {
  EXPECT_FALSE(poll_job());
  add_run(1, 8000, 0b001);
  EXPECT_EQ(poll_job(options.refresh_interval).value().repair().fragments(), 0b001);
  EXPECT_FALSE(scheduler.is_idle());
}

TEST_F(JobSchedulerTest, RequeuesTheRepairOfAnAbandonedPoll) {
  add_run(1, 8000, 0b001);
  EXPECT_TRUE(poll_job().value().has_repair());
  requests[1].clear_running_jobs();
  EXPECT_TRUE(poll_job(1ms).value().has_repair());
}

TEST_F(JobSchedulerTest, SerializesTheRepairOfSingleFragmentsWhileWritesLackSpace) {
  set_free_percent(kCriticalPercent);
  add_run(1, 8000, 0b001);
  add_run(1, 8000, 0b010);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b001);
  EXPECT_FALSE(poll_job());
  add_run(1, 8000, 0b011);
  EXPECT_EQ(poll_job(options.repair_sweep_interval).value().repair().fragments(), 0b011);
  EXPECT_FALSE(poll_job(options.idle_delay / 2));
  EXPECT_EQ(poll_job(options.idle_delay / 2).value().repair().fragments(), 0b010);
}

TEST_F(JobSchedulerTest, IdleReclamationWaitsForRepairs) {
  add_run(5000, 5000, 0b001);
  EXPECT_TRUE(poll_job().value().has_repair());
  EXPECT_FALSE(poll_job(options.idle_delay / 2));
  EXPECT_FALSE(poll_job(options.idle_delay / 2));
  requests[1].mutable_failed_jobs()->Swap(requests[1].mutable_running_jobs());
  EXPECT_TRUE(poll_job().value().has_compaction());
}

TEST_F(JobSchedulerTest, ReclamationRunsBesideRepairsThatLackSpace) {
  set_free_percent(kCriticalPercent);
  add_run(7800, 7800, 0b001);
  EXPECT_TRUE(poll_job().value().has_repair());
  EXPECT_TRUE(poll_job().value().has_compaction());
}

TEST_F(JobSchedulerTest, RepairWaitsOutAReboot) {
  add_run(1);
  get_info(1).set_is_up(false);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(options.repair_delay - 2s));
  EXPECT_EQ(poll_job(2s).value().repair().fragments(), 0b1);
}

TEST_F(JobSchedulerTest, RepairWaitsLongerForAHostWithMuchData) {
  set_free_percent(50, /*percent_bytes=*/8 * kGiB);
  add_run(1);
  get_info(1).set_is_up(false);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(198s));
  EXPECT_EQ(poll_job(2s).value().repair().fragments(), 0b1);
}

TEST_F(JobSchedulerTest, RebootDelayIsBoundedAndLastsUntilEachNodeHasReturned) {
  const NodeId sibling = make_node_id(get_host_id(get_node(1)), 2);
  nodes[sibling].info.set_name("sibling");
  set_free_percent(50, /*percent_bytes=*/kTiB);
  add_run(1);
  get_info(1).set_is_up(false);
  EXPECT_FALSE(poll_job());
  nodes[sibling].info.set_is_up(true);
  EXPECT_FALSE(poll_job(options.max_reboot_delay - 2s));
  EXPECT_TRUE(poll_job(2s).value().has_repair());
}

TEST_F(JobSchedulerTest, FailedDiskOfARunningHostGetsNoRebootDelay) {
  nodes[make_node_id(get_host_id(get_node(1)), 2)].info.set_is_up(true);
  set_free_percent(50, /*percent_bytes=*/kTiB);
  add_run(1);
  get_info(1).set_is_up(false);
  EXPECT_FALSE(poll_job());
  EXPECT_TRUE(poll_job(options.repair_delay).value().has_repair());
}

TEST_F(JobSchedulerTest, ChunkThatLacksTwoFragmentsGetsNoRebootDelay) {
  nodes[get_node(13)].info.set_is_up(true);
  set_free_percent(50, /*percent_bytes=*/kTiB);
  add_run(1);
  get_info(1).set_is_up(false);
  get_info(2).set_is_up(false);
  EXPECT_FALSE(poll_job());
  EXPECT_EQ(poll_job(options.repair_delay / 4).value().repair().fragments(), 0b11);
}

TEST_F(JobSchedulerTest, BudgetPacesOnlyTheChunksThatLackOneFragment) {
  constexpr uint64_t kFragmentSize = 1000 * kBlockSize;
  constexpr int kChunkCount = 6;
  options.cluster_repair_bytes_per_second = kFragmentSize;
  for (int index = 0; index < kChunkCount; ++index) {
    add_run(1, 8000, /*missing=*/index == 0 ? 0 : 0b1, /*range_index=*/index);
  }
  // The shard has half of the stored bytes, so each fragment costs 2 s, and the burst is 1 s.
  for (auto& [id, node] : nodes) {
    node.info.mutable_space()->set_used_bytes(2 * kChunkCount * 11 * kFragmentSize / nodes.size());
  }
  EXPECT_TRUE(poll_job());
  EXPECT_FALSE(poll_job(800ms));
  EXPECT_TRUE(poll_job(300ms));
  EXPECT_FALSE(poll_job(500ms));

  add_run(1, 8000, /*missing=*/0b11, /*range_index=*/kChunkCount);
  EXPECT_EQ(poll_job(1s).value().repair().fragments(), 0b11);
  EXPECT_FALSE(poll_job(1s));
}

TEST_F(JobSchedulerTest, UrgentRepairsDelayLaterOnesByTheCostOfOneJob) {
  constexpr int kUrgentChunkCount = 5;
  options.cluster_repair_bytes_per_second = 1000 * kBlockSize;  // One fragment each second.
  for (int index = 0; index <= kUrgentChunkCount; ++index) {
    add_run(1, 8000, /*missing=*/index < kUrgentChunkCount ? 0b11 : 0b1, /*range_index=*/index);
  }
  for (auto& [id, node] : nodes) {  // The shard then has the whole budget.
    node.info.mutable_space()->set_used_bytes(kBlockSize);
  }
  for (int index = 0; index < kUrgentChunkCount; ++index) {
    ASSERT_EQ(poll_job().value().repair().fragments(), 0b11);
  }
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(1s));
  EXPECT_TRUE(poll_job(1200ms));
}

TEST_F(JobSchedulerTest, MaintenanceDefersRepairOfItsNodesOnly) {
  add_run(1);
  nodes[get_node(13)].info.set_is_up(true);
  get_info(1).set_is_up(false);
  get_info(1).set_maintenance_end_time(1);
  EXPECT_FALSE(poll_job());
  EXPECT_FALSE(poll_job(10 * options.repair_delay));
  get_info(2).set_is_up(false);
  EXPECT_FALSE(poll_job());
  EXPECT_EQ(poll_job(options.repair_delay / 4).value().repair().fragments(), 0b10);

  requests[1].clear_running_jobs();
  get_info(2).set_is_up(true);
  get_info(1).set_maintenance_end_time(0);
  EXPECT_EQ(poll_job(options.repair_sweep_interval).value().repair().fragments(), 0b1);
}

class OutageTest : public JobSchedulerTest {
 protected:
  OutageTest() {
    for (const uint32_t host : {13, 14}) {
      nodes[get_node(host)].info.set_is_up(true);
      get_info(host).set_name(std::to_string(host));
    }
    set_free_percent(20);
    options.repair_delay = 0s;
  }

  void stop_hosts(uint32_t host_count, bool does_data_fit) {
    for (uint32_t host = 1; host <= host_count; ++host) {
      get_info(host).set_is_up(false);
    }
    live_bytes = to_data_bytes((nodes.size() - host_count) * (does_data_fit ? 98 : 99) * kGiB);
  }
};

TEST_F(OutageTest, RebuildsEverythingOutsideTheReservesIfTheDataFits) {
  add_run(1);
  stop_hosts(3, true);
  const proto::RepairJob job = poll_job().value().repair();
  EXPECT_EQ(job.fragments(), 0b111);
  EXPECT_EQ(job.space_class(), proto::SPACE_CLASS_MOVE);
}

TEST_F(OutageTest, BesideWritesOnlyNinthFragmentsExceedAShareOfTheSpace) {
  set_free_percent(4, kMiB);  // One job takes the shard's share for over 10 s.
  for (int count = 0; count < 5; ++count) {
    add_run(1);
  }
  get_info(1).set_is_up(false);
  get_info(2).set_is_up(false);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b11);
  EXPECT_FALSE(poll_job());

  get_info(3).set_is_up(false);
  EXPECT_EQ(poll_job(options.repair_sweep_interval).value().repair().fragments(), 0b100);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b100);
  options.idle_delay = 0s;
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b111);
}

TEST_F(OutageTest, RebuildsOnlyANinthFragmentIfTheDataDoesNotFit) {
  add_run(1);
  stop_hosts(2, false);
  EXPECT_FALSE(poll_job());
  stop_hosts(3, false);
  const proto::RepairJob job = poll_job(options.repair_sweep_interval).value().repair();
  EXPECT_EQ(job.fragments(), 0b100);
  EXPECT_EQ(job.space_class(), proto::SPACE_CLASS_REPAIR);
}

TEST_F(OutageTest, NinthFragmentUsesTheReserveWhileGarbageFillsTheNodes) {
  add_run(1);
  set_free_percent(0);
  stop_hosts(3, true);
  const proto::RepairJob job = poll_job().value().repair();
  EXPECT_EQ(job.fragments(), 0b100);
  EXPECT_EQ(job.space_class(), proto::SPACE_CLASS_REPAIR);
}

TEST_F(OutageTest, NinthFragmentUsesTheReserveIfTheDataDoesNotFit) {
  add_run(1);
  set_free_percent(0);
  stop_hosts(3, false);
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b100);
}

TEST_F(OutageTest, DamagedFragmentUsesTheReserve) {
  add_run(1, 8000, 0b1000);
  set_free_percent(0);
  stop_hosts(1, false);
  const proto::RepairJob job = poll_job().value().repair();
  EXPECT_EQ(job.fragments(), 0b1000);
  EXPECT_EQ(job.space_class(), proto::SPACE_CLASS_REPAIR);
}

TEST_F(OutageTest, CompactsOnlyChunksThatFreeSpaceOnTheRemainingNodes) {
  set_free_percent(kCriticalPercent);
  stop_hosts(2, false);
  add_run(1, 6600);  // Over 9/11 of its blocks.
  EXPECT_FALSE(poll_job());
  add_run(1, 6000);
  EXPECT_TRUE(poll_job().value().has_compaction());
}

// Hosts 1 to 100 are in 10 racks, and full of live data and garbage.
class UnevenSpaceTest : public JobSchedulerTest {
 protected:
  UnevenSpaceTest() {
    for (uint32_t host = 1; host <= 100; ++host) {
      add_host(host, (host - 1) % 10);
    }
    set_free_percent(kCriticalPercent);
    options.max_rebalance_job_count = 0;
    live_bytes = 50 * 100 * kGiB;
  }

  void add_host(uint32_t host, uint32_t rack) {
    proto::StorageNodeInfo& info = nodes[get_node(host)].info;
    info.set_is_up(true);
    info.set_name(std::to_string(host));
    info.set_rack(std::to_string(rack));
    info.mutable_space()->set_capacity_bytes(110 * kGiB);
    info.mutable_space()->set_used_bytes(0);
    info.mutable_space()->set_user_available_bytes(100 * kGiB);
  }
};

TEST_F(UnevenSpaceTest, CleaningContinuesBesideAnEmptyRackThatHasOverAThirdOfTheHosts) {
  for (uint32_t host = 101; host <= 160; ++host) {
    add_host(host, 10);
  }
  add_run(1, 4000);
  EXPECT_TRUE(poll_job().value().has_compaction());
}

TEST_F(UnevenSpaceTest, CleaningContinuesBesideAFewEmptyHostsInEachRack) {
  for (uint32_t host = 101; host <= 120; ++host) {
    add_host(host, host % 10);
  }
  add_run(1, 4000);
  EXPECT_TRUE(poll_job().value().has_compaction());
}

TEST_F(UnevenSpaceTest, CleaningStopsBesideManyEmptyHostsInEachRack) {
  for (uint32_t host = 101; host <= 160; ++host) {
    add_host(host, host % 10);
  }
  add_run(1, 4000);
  EXPECT_FALSE(poll_job());
}

TEST_F(UnevenSpaceTest, CleaningPrefersTheChunksOfTheScarceRacks) {
  for (const uint32_t host : {1, 2, 3, 101}) {
    add_host(host, 10);
  }
  add_run(1, 4000);
  const proto::RelocationPolicy policy = poll_job().value().compaction().relocation();
  EXPECT_EQ(policy.surplus_nodes_size(), 4);

  const Chunk chunk = *get_map().ranges.get(0).chunks.begin();
  Chunk scarce_chunk = chunk;
  std::ranges::replace(scarce_chunk.placement, get_node(1), get_node(12));
  EXPECT_GT(compute_victim_score(scarce_chunk, policy), compute_victim_score(chunk, policy));
}

class RebalanceTest : public JobSchedulerTest {
 protected:
  // Host 12 is empty, and host 3 is the fullest. Hosts 1 to 3 form rack 0, and so on.
  RebalanceTest() {
    for (uint32_t host = 1; host <= 12; ++host) {
      get_info(host).set_is_rebalancing(true);
      get_info(host).set_rack(std::to_string((host - 1) / 3));
    }
    get_info(3).mutable_space()->set_used_bytes(60 * kGiB);
    get_info(12).mutable_space()->set_used_bytes(0);
    add_run(1);
  }
};

TEST_F(RebalanceTest, MovesFromTheFullestNodeToAnEmptyOne) {
  const proto::RepairJob job = poll_job().value().repair();
  EXPECT_EQ(job.fragments(), 0b100);
  EXPECT_EQ(job.destination(), get_node(12).value);
  EXPECT_FALSE(poll_job());
}

TEST_F(RebalanceTest, KeepsTheRackLimit) {
  get_info(12).set_rack("1");
  EXPECT_EQ(poll_job().value().repair().fragments(), 0b1000);
}

TEST_F(RebalanceTest, MovesOutOfARackWithFourFragmentsEvenToAFullerNode) {
  set_free_percent(50);
  EXPECT_FALSE(poll_job());
  get_info(12).mutable_space()->set_used_bytes(51 * kGiB);
  get_info(4).set_rack("0");
  for (auto& [id, node] : nodes) {
    node.info.set_is_rebalancing(false);
  }
  const proto::RepairJob move = poll_job(options.repair_sweep_interval).value().repair();
  EXPECT_EQ(move.fragments(), 0b1);
  EXPECT_EQ(move.destination(), get_node(12).value);
}

TEST_F(RebalanceTest, MovesWithoutACommandBeyondTheImbalanceLimit) {
  for (auto& [id, node] : nodes) {
    node.info.set_is_rebalancing(false);
  }
  set_free_percent(50);
  get_info(12).mutable_space()->set_used_bytes(46 * kGiB);
  EXPECT_FALSE(poll_job());
  get_info(12).mutable_space()->set_used_bytes(40 * kGiB);
  EXPECT_EQ(poll_job().value().repair().destination(), get_node(12).value);
}

TEST_F(RebalanceTest, DoesNotFillANodeThatWritesAvoidDuringCleaning) {
  for (auto& [id, node] : nodes) {
    node.info.set_is_rebalancing(false);
  }
  add_run(1000, 4000);
  set_free_percent(1);
  ASSERT_TRUE(poll_job(1min).value().has_compaction());
  get_info(12).mutable_space()->set_used_bytes(80 * kGiB);
  get_info(12).mutable_space()->set_user_available_bytes(20 * kGiB);
  EXPECT_FALSE(poll_job());
  get_info(3).mutable_space()->set_used_bytes(105 * kGiB);
  EXPECT_EQ(poll_job().value().repair().destination(), get_node(12).value);
}

TEST_F(RebalanceTest, PutsAtMostThreeFragmentsOnProvisionalNodes) {
  for (const uint32_t host : {9, 10, 11, 12}) {
    get_info(host).set_is_provisional(true);
  }
  EXPECT_FALSE(poll_job());
  get_info(9).set_is_provisional(false);
  EXPECT_TRUE(poll_job());
}

TEST_F(RebalanceTest, LeavesChunksWithoutRedundancyAndOtherNodesAlone) {
  for (const uint32_t host : {4, 5, 6}) {
    get_info(host).set_is_up(false);
  }
  EXPECT_FALSE(poll_job());
  for (const uint32_t host : {4, 5, 6}) {
    get_info(host).set_is_up(true);
  }
  get_info(12).set_is_rebalancing(false);
  EXPECT_FALSE(poll_job());
}

TEST_F(RebalanceTest, CountsMovesThatTheViewDoesNotShowYet) {
  for (auto& [id, node] : nodes) {
    node.info.mutable_space()->set_capacity_bytes(100 * kMiB);
    node.info.mutable_space()->set_used_bytes(id == get_node(12) ? 0 : 12 * kMiB);
  }
  for (int count = 0; count < 6; ++count) {
    add_run(1);
  }
  // Host 12 lacks 11 MiB, and a fragment has 3.9 MiB.
  EXPECT_TRUE(poll_job());
  EXPECT_TRUE(poll_job());
  EXPECT_TRUE(poll_job());
  EXPECT_FALSE(poll_job());
}

TEST_F(JobSchedulerTest, DrainWaitsForASpareHost) {
  add_run(1);
  get_info(2).set_state(proto::NODE_STATE_DRAINING);
  get_info(12).set_is_up(false);
  EXPECT_FALSE(poll_job());
  get_info(12).set_is_up(true);
  EXPECT_EQ(poll_job(options.repair_sweep_interval).value().repair().fragments(), 0b10);
}

}  // namespace
}  // namespace caldera::shard_test
