// Faults between the time at which a job writes its chunks and the edit that references them.
#include <gtest/gtest-spi.h>

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/check.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "protocol/volume_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

constexpr uint64_t kBlockCount = kMiB / kBlockSize;
constexpr uint64_t kPutsPerCopy = kBlockCount * kFragmentCount;
constexpr size_t kFaultyNodeCount = kParityFragmentCount + 1;

class JobRedundancyTest : public GatewayFixture, public testing::WithParamInterface<FormatVersion> {
 protected:
  JobRedundancyTest() {
    configuration.storage_node_count = configuration.rack_count = kFragmentCount;
    configuration.metadata.cluster.initial_format_version = GetParam();
    configuration.metadata.jobs.repair_delay = 1s;
    configuration.gateway.destage.max_entry_age = 2s;
    configuration.worker.compaction.output_chunk_block_count = 1;
  }

  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  nbd::Client& fill_volume() {
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, kMiB, 'p')));
    run_for(10s);
    return client;
  }

  void create_clone() {
    start_cluster(configuration);
    fill_volume();
    const management::Context context = cluster->make_context();
    ASSERT_TRUE(run(management::create_snapshots(context, {{kVolume, "base"}})));
    ASSERT_TRUE(run(management::clone_volume(context, {kVolume, "base"}, "clone")));
    ASSERT_TRUE(run(management::detach_volumes(context, {kVolume})));
    ASSERT_TRUE(run(management::delete_volumes(context, {kVolume})));
  }

  // The whole copy takes about 50 s.
  void start_slow_flattening() {
    for (const simulation::Node* const worker : cluster->get_nodes(NodeRole::kWorker)) {
      for (const simulation::Node* const node : cluster->get_nodes(NodeRole::kStorage)) {
        get_links().set_link_delay(worker->get_name(), node->get_name(), 400ms);
      }
    }
    ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  }

  void finish_flattening() {
    ASSERT_TRUE(run(management::wait_until_flattened(cluster->make_context(), {"clone"})));
    run_for(60s);
  }

  void wait_for_puts(uint64_t count) {
    const uint64_t total = get_counter("rpc.put.ok") + count;
    ASSERT_TRUE(cluster->run_until([&] { return get_counter("rpc.put.ok") >= total; }, 120s));
  }

  void save_disks() {
    for (size_t index = 0; index < kFaultyNodeCount; ++index) {
      images.push_back(cluster->get_node(NodeRole::kStorage, index).monitored_disk->save_image());
    }
  }

  void restore_disks(size_t disk_count = kFaultyNodeCount) {
    for (size_t index = 0; index < disk_count; ++index) {
      simulation::Node& node = cluster->get_node(NodeRole::kStorage, index);
      node.process.crash();
      node.monitored_disk->restore_image(std::move(images[index]));
      node.process.restart();
    }
  }

  // The next chunk loses kFaultyNodeCount fragments while its edit waits for the shard.
  void restore_disks_before_next_edit() {
    wait_for_puts(1);
    for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
      node->process.crash();
    }
    run_for(500ms);
    restore_disks();
    run_for(8s);
    for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
      node->process.restart();
    }
    run_for(60s);
  }

  proto::ShardStatistics get_statistics() {
    return run(cluster->make_context().cluster.call_shard(ShardId(1), methods::kGetShardStatistics,
                                                          proto::GetShardStatisticsRequest()))
        .value();
  }

  management::CheckReport check_cluster() {
    return run(management::check_cluster(cluster->make_context(), {})).value();
  }

  void verify_blocks(nbd::Client& client, uint64_t block_count) {
    const management::CheckReport report = check_cluster();
    ASSERT_TRUE(report.unreadable_disks.empty());
    EXPECT_EQ(report.missing_fragment_count, 0);
    for (uint64_t block = 0; block < block_count; ++block) {
      ASSERT_EQ(read_block(client, block), make_block('p')) << "block=" << block;
    }
  }

  void verify_clone() { verify_blocks(connect(attach_volume("clone")), kBlockCount); }

  // Returns the volume's connection once its destage has sent an edit with a challenge, which
  // release_edit() delivers.
  nbd::Client& start_delayed_destage() {
    start_cluster(configuration);
    run_for(10s);
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(wait_for_reply(
        start_request(client, nbd::Command::kWrite, 0, kDataFragmentCount * kBlockSize, 'p')));
    save_disks();
    interceptor.emplace(*cluster, [this](simulation::InterceptedMessage message) {
      if (message.is_request && message.method_id == methods::kDestage.id &&
          get_counter("rpc.destage.busy") > 0) {
        delayed_edits.push_back(std::move(message));
      } else {
        message.deliver();
      }
    });
    EXPECT_TRUE(cluster->run_until([&] { return !delayed_edits.empty(); }, 10s));
    return client;
  }

  void release_edit() {
    delayed_edits.at(0).deliver();
    delayed_edits.clear();
    interceptor.reset();
    run_for(60s);
    EXPECT_EQ(get_statistics().tail_entry_count(), 0);
  }

  // The disks are rolled back after their replies, while the destage's verification that follows
  // `challenge_count` challenges waits for another node.
  void test_rollback_during_verification(uint64_t challenge_count) {
    start_cluster(configuration);
    run_for(10s);
    nbd::Client& client = connect(volume_uri);
    ASSERT_TRUE(wait_for_reply(
        start_request(client, nbd::Command::kWrite, 0, kDataFragmentCount * kBlockSize, 'p')));
    save_disks();
    SimulatedDisk& slow_disk = *cluster->get_node(NodeRole::kStorage, kFragmentCount - 1).disk;
    slow_disk.set_latency(1500ms, 1500ms);
    ASSERT_TRUE(cluster->run_until(
        [&] { return get_counter("rpc.destage.busy") == challenge_count; }, 30s));
    const uint64_t read_count = get_counter("rpc.read.ok") + kFragmentCount - 1;
    ASSERT_TRUE(cluster->run_until([&] { return get_counter("rpc.read.ok") >= read_count; }, 30s));
    run_for(50ms);
    ASSERT_EQ(get_counter("rpc.destage.ok"), 0);
    restore_disks();
    run_for(3s);
    slow_disk.set_latency(1ms, 1ms);
    run_for(60s);
    EXPECT_EQ(get_statistics().tail_entry_count(), 0);
    verify_blocks(client, kDataFragmentCount);
  }

  simulation::ClusterConfiguration configuration;
  std::vector<simulation::MonitoredDisk::Image> images;
  std::vector<simulation::InterceptedMessage> delayed_edits;
  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_P(JobRedundancyTest, FlatteningSurvivesAFailureAfterThreeRepairedOnes) {
  configuration.storage_node_count = configuration.rack_count = kFragmentCount + kFaultyNodeCount;
  create_clone();
  start_slow_flattening();
  wait_for_puts(kPutsPerCopy / 3);
  for (size_t index = 0; index < kParityFragmentCount; ++index) {
    get_process(NodeRole::kStorage, index).crash();
  }
  for (int attempt = 0; check_cluster().missing_fragment_count != 0; ++attempt) {
    ASSERT_LT(attempt, 100);
    run_for(1s);
  }
  ASSERT_EQ(get_statistics().map_count(), 2);
  get_process(NodeRole::kStorage, kParityFragmentCount).crash();
  finish_flattening();
  verify_clone();
}

TEST_P(JobRedundancyTest, FlatteningFinishesWithADiskThatFailsOnlyReads) {
  configuration.storage_node_count = configuration.rack_count = kFragmentCount + 1;
  create_clone();
  SimulatedDisk& disk = *cluster->get_node(NodeRole::kStorage, 0).disk;
  disk.set_reads_failing(true);
  start_slow_flattening();
  finish_flattening();
  disk.set_reads_failing(false);
  run_for(60s);
  verify_clone();
}

TEST_P(JobRedundancyTest, DestageReplacesADiskThatHangsBeforeTheVerification) {
  configuration.storage_node_count = configuration.rack_count = kFragmentCount + 1;
  start_cluster(configuration);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'p'));
  std::map<SimulatedDisk*, uint64_t> initial_bytes;
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kStorage)) {
    initial_bytes[node->disk] = node->disk->get_counters().written_bytes;
  }
  wait_for_puts(1);
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.pause();
  }
  run_for(2s);
  // One of the 12 nodes has no fragment.
  std::ranges::max(cluster->get_nodes(NodeRole::kStorage), {}, [&](const simulation::Node* node) {
    return node->disk->get_counters().written_bytes - initial_bytes.at(node->disk);
  })->disk->set_latency(1h, 1h);
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.resume();
  }
  run_for(8s);
  EXPECT_EQ(get_statistics().tail_entry_count(), 0);
  EXPECT_EQ(get_counter("rpc.put.ok"), kFragmentCount + 1);
}

TEST_P(JobRedundancyTest, LeaderRejectsADelayedEditAfterOldDisksHaveReturned) {
  nbd::Client& client = start_delayed_destage();
  restore_disks();
  run_for(3s);
  release_edit();
  verify_blocks(client, kDataFragmentCount);
}

// The challenge has not expired, so only the incarnations reveal the rollback.
TEST_P(JobRedundancyTest, LeaderRejectsAnEditJustAfterARollback) {
  nbd::Client& client = start_delayed_destage();
  restore_disks();
  run_for(200ms);
  release_edit();
  verify_blocks(client, kDataFragmentCount);
}

TEST_P(JobRedundancyTest, DestageStoresNothingAgainAfterAPlainRestart) {
  nbd::Client& client = start_delayed_destage();
  get_process(NodeRole::kStorage).restart();
  run_for(200ms);
  release_edit();
  verify_blocks(client, kDataFragmentCount);
  EXPECT_EQ(get_counter("rpc.destage.busy"), 2);
  EXPECT_EQ(get_counter("rpc.put.ok"), kFragmentCount);
}

TEST_P(JobRedundancyTest, DestageDetectsARollbackDuringItsFirstVerification) {
  test_rollback_during_verification(0);
}

// The lifetime of the second challenge exceeds the duration of the verification.
TEST_P(JobRedundancyTest, DestageDetectsARollbackDuringItsLastVerification) {
  test_rollback_during_verification(2);
}

TEST_P(JobRedundancyTest, ThreeRollbacksAtTheTimeOfAnEditAreRepaired) {
  nbd::Client& client = start_delayed_destage();
  restore_disks(kParityFragmentCount);
  release_edit();
  verify_blocks(client, kDataFragmentCount);
}

// A known issue: the edit precedes all announcements, so the leader cannot tell it
// from an edit before the rollback: see journal/incarnations.md.
TEST_P(JobRedundancyTest, FourRollbacksAtTheTimeOfAnEditAreReportedUntilTheNewerDisksReturn) {
  nbd::Client& client = start_delayed_destage();
  auto old_images = std::exchange(images, {});
  save_disks();
  auto newer_images = std::exchange(images, std::move(old_images));
  restore_disks();
  release_edit();
  const size_t unreadable_count = check_cluster().unreadable_disks.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreadable_count, 0), "Which is: 1");
  images = std::move(newer_images);
  restore_disks();
  run_for(60s);
  verify_blocks(client, kDataFragmentCount);
}

TEST_P(JobRedundancyTest, FlatteningDiscardsChunksThatOldDisksLack) {
  configuration.storage_node_count = configuration.rack_count = kFragmentCount + kFaultyNodeCount;
  create_clone();
  save_disks();
  start_slow_flattening();
  wait_for_puts(8 * kFragmentCount);
  // The pause keeps the restarts from failing a put.
  get_process(NodeRole::kWorker).pause();
  run_for(1s);
  restore_disks();
  run_for(2s);
  get_process(NodeRole::kWorker).resume();
  finish_flattening();
  verify_clone();
}

TEST_P(JobRedundancyTest, DestageDiscardsAChunkThatOldDisksLack) {
  start_cluster(configuration);
  run_for(10s);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(wait_for_reply(
      start_request(client, nbd::Command::kWrite, 0, kDataFragmentCount * kBlockSize, 'p')));
  save_disks();
  restore_disks_before_next_edit();
  EXPECT_EQ(get_statistics().tail_entry_count(), 0);
  verify_blocks(client, kDataFragmentCount);
}

TEST_P(JobRedundancyTest, CompactionDiscardsAChunkThatOldDisksLack) {
  constexpr uint32_t kKeptBlockCount = 4;
  start_cluster(configuration);
  nbd::Client& client = fill_volume();
  save_disks();
  ASSERT_TRUE(
      wait_for_reply(start_request(client, nbd::Command::kTrim, kKeptBlockCount * kBlockSize,
                                   kMiB - kKeptBlockCount * kBlockSize)));
  restore_disks_before_next_edit();
  EXPECT_LT(get_statistics().stored_bytes(), kMiB / 2);
  verify_blocks(client, kKeptBlockCount);
}

TEST_P(JobRedundancyTest, LargeWriteDiscardsAChunkThatLostFragmentsDuringASlowPut) {
  start_cluster(configuration);
  nbd::Client& client = fill_volume();
  save_disks();
  SimulatedDisk& slow_disk = *cluster->get_node(NodeRole::kStorage, kFragmentCount - 1).disk;
  slow_disk.set_latency(2s, 2s);
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kMiB, 'p');
  wait_for_puts(kFragmentCount - 1);
  restore_disks();
  run_for(2s);
  slow_disk.set_latency(1ms, 1ms);
  ASSERT_TRUE(wait_for_reply(reply));
  run_for(30s);
  verify_blocks(client, kBlockCount);
}

TEST_P(JobRedundancyTest, LargeWriteDiscardsAChunkThatLostFragmentsBeforeItsCommit) {
  start_cluster(configuration);
  nbd::Client& client = fill_volume();
  save_disks();
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kMiB, 'p');
  restore_disks_before_next_edit();
  ASSERT_TRUE(wait_for_reply(reply));
  verify_blocks(client, kBlockCount);
}

TEST_P(JobRedundancyTest, LeaderAcceptsFragmentsOnADownNodeOnlyAfterAVerification) {
  configuration.gateway.destage.max_entry_age = 20s;
  start_cluster(configuration);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'p'));
  for (const simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
    get_links().partition({get_process(NodeRole::kStorage).get_name()}, {node->get_name()});
  }
  run_for(30s);
  EXPECT_EQ(get_counter("rpc.destage.busy"), 1);
  EXPECT_EQ(get_counter("rpc.read.ok"), kFragmentCount);
  EXPECT_EQ(get_statistics().tail_entry_count(), 0);
}

TEST_P(JobRedundancyTest, LeaderChangesStartNoFurtherCopy) {
  configuration.worker_count = 3;
  create_clone();
  start_slow_flattening();
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
    run_for(6s);
    node->process.crash();
    run_for(2s);
    node->process.restart();
  }
  finish_flattening();
  EXPECT_LT(get_counter("rpc.put.ok"), kPutsPerCopy * 21 / 20);
  verify_clone();
}

INSTANTIATE_TEST_SUITE_P(Formats, JobRedundancyTest,
                         testing::Values(kFormatVersion2, kNewestFormatVersion));

using FlattenStepTest = JobRedundancyTest;

TEST_P(FlattenStepTest, AnotherJobContinuesAfterTheLastStep) {
  create_clone();
  start_slow_flattening();
  wait_for_puts(kPutsPerCopy * 3 / 5);
  EXPECT_GE(get_statistics().stored_bytes(), kMiB * 3 / 2);
  get_process(NodeRole::kWorker).restart();
  finish_flattening();
  EXPECT_LT(get_counter("rpc.put.ok"), kPutsPerCopy * 6 / 5);
  verify_clone();
}

TEST_P(FlattenStepTest, StepsKeepConcurrentWritesDiscardsAndSnapshots) {
  configuration.metadata.jobs.max_run_count = 1;
  create_clone();
  nbd::Client& client = connect(attach_volume("clone"));
  start_slow_flattening();
  std::string contents(kBlockCount, 'p');
  std::string snapshot_contents;
  for (uint64_t block = 0; block < kBlockCount; block += 16) {
    const uint64_t discarded_block = kBlockCount - 1 - block;
    ASSERT_TRUE(write_block(client, block, contents[block] = 'w'));
    ASSERT_TRUE(wait_for_reply(
        start_request(client, nbd::Command::kTrim, discarded_block * kBlockSize, kBlockSize)));
    contents[discarded_block] = 0;
    if (block == kBlockCount / 4) {
      ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"clone", "s"}})));
      ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {"clone", "s"}, "copy")));
      snapshot_contents = contents;
    }
    run_for(3s);
  }
  EXPECT_GT(get_counter("rpc.compact.ok"), 0);
  finish_flattening();
  nbd::Client& copy = connect(attach_volume("copy"));
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_EQ(read_block(client, block), make_block(contents[block])) << "block=" << block;
    ASSERT_EQ(read_block(copy, block), make_block(snapshot_contents[block])) << "block=" << block;
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, FlattenStepTest, testing::Values(kNewestFormatVersion));

}  // namespace
}  // namespace caldera
