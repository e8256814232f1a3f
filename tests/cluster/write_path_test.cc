#include "base/duration_histogram.h"
#include "cluster/gateway_fixture.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

using nbd::Command;

class WritePathTest : public GatewayFixture {
 protected:
  enum class LostMessage { kRequest, kResponse };

  // Starts a write of block 0 whose commit is unanswered until the shard has closed the session.
  const Reply& lose_commit_and_session(nbd::Client& client, char value, LostMessage lost) {
    const std::string gateway = get_process(NodeRole::kGateway).get_name();
    SimulatedLinks& links = cluster->get_simulator().get_links();
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (lost == LostMessage::kRequest) {
        links.block_link(gateway, node->get_name());
      } else {
        links.block_link(node->get_name(), gateway);
      }
    }
    const Reply& reply = start_request(client, Command::kWrite, 0, kBlockSize, value);
    run_for(30s);
    EXPECT_FALSE(reply);
    EXPECT_EQ(get_counter("log.closing_silent_session"), 1);
    return reply;
  }

  static uint64_t get_stage_count(const std::string& stage) {
    CounterValues values = read_counters();
    return StageHistogram::extract_stages(values)[stage].get_count();
  }

  // Returns the number of hedges during 100 consecutive writes.
  uint64_t count_hedges_of_writes(nbd::Client& client) {
    const uint64_t initial_count = read_counters()["journal_hedges"];
    for (int index = 0; index < 100; ++index) {
      EXPECT_TRUE(write_block(client, 0, 'a'));
    }
    return read_counters()["journal_hedges"] - initial_count;
  }

  // Writes all 8 sectors of block 0 at once, spread over `connection_count` connections.
  void expect_concurrent_sector_writes_survive(const nbd::Uri& uri, size_t connection_count,
                                               char first_value) {
    constexpr uint32_t kSectorSize = 512;
    std::vector<nbd::Client*> clients(connection_count);
    std::ranges::generate(clients, [&] { return &connect(uri); });
    std::vector<const Reply*> replies;
    std::string expected;
    for (uint32_t sector = 0; sector < kBlockSize / kSectorSize; ++sector) {
      const auto value = static_cast<char>(first_value + sector);
      replies.push_back(&start_request(*clients[sector % connection_count], Command::kWrite,
                                       sector * kSectorSize, kSectorSize, value));
      expected.append(kSectorSize, value);
    }
    for (const Reply* reply : replies) {
      EXPECT_TRUE(wait_for_reply(*reply));
    }
    EXPECT_EQ(read_block(*clients.front(), 0), expected);
  }
};

TEST_F(WritePathTest, HedgesAroundEachFrozenNode) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  const uint64_t initial_hedge_count = read_counters().at("journal_hedges");
  const std::vector<simulation::Node*> nodes = cluster->get_nodes(NodeRole::kStorage);
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->process.pause();
    ASSERT_TRUE(write_block(client, index, 'a' + index));
    nodes[index]->process.resume();
    run_for(5s);
  }
  EXPECT_GT(read_counters().at("journal_hedges"), initial_hedge_count);

  get_process(NodeRole::kGateway).restart();
  for (size_t index = 0; index < kParityFragmentCount; ++index) {
    nodes[index]->process.lose_power();
  }
  nbd::Client& new_client = connect(volume_uri);
  for (size_t index = 0; index < nodes.size(); ++index) {
    EXPECT_EQ(read_block(new_client, index), make_block('a' + index));
  }
}

TEST_F(WritePathTest, HedgesAroundAFrozenNodeWithAnExhaustedBudget) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  const std::vector<simulation::Node*> nodes = cluster->get_nodes(NodeRole::kStorage);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  for (size_t index = 0; index < 3 * nodes.size(); ++index) {
    Process& process = nodes[index % nodes.size()]->process;
    process.pause();
    const Reply& reply = start_request(client, Command::kWrite, 0, kBlockSize, 'b');
    run_for(500ms);
    ASSERT_TRUE(reply && *reply) << "index=" << index;
    process.resume();
    run_for(500ms);
  }
}

TEST_F(WritePathTest, PrefersALateNodeToACrashedOneWithMoreFreeSpace) {
  start_cluster({.storage_node_count = kFragmentCount + 1, .disk = {.size = 8 * kMiB}});
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"large"}, 12 * kMiB)));
  nbd::Client& client = connect(attach_volume("large"));
  Process& crashed_process = get_process(NodeRole::kStorage, 0);
  crashed_process.crash();
  ASSERT_TRUE(wait_for_reply(start_request(client, Command::kWrite, 0, 12 * kMiB, 'a')));
  crashed_process.restart();
  run_for(10s);
  crashed_process.crash();
  ASSERT_TRUE(write_block(client, 0, 'a'));

  // Each delay prolongs the time for which the late node is a suspect, as the crashed one is.
  Process& late_process = get_process(NodeRole::kStorage, 1);
  for (int delay_count = 0; delay_count < 8; ++delay_count) {
    late_process.pause();
    const Reply& delayed = start_request(client, Command::kWrite, 0, kBlockSize, 'b');
    run_for(30ms);
    late_process.resume();
    ASSERT_TRUE(wait_for_reply(delayed));
    const Reply& next = start_request(client, Command::kWrite, 0, kBlockSize, 'c');
    run_for(50ms);
    ASSERT_TRUE(next && *next) << "delay_count=" << delay_count;
  }
}

TEST_F(WritePathTest, KeepsTheRackLimitWithADistantRack) {
  start_cluster({.storage_node_count = 15, .rack_count = 4});
  const std::vector<simulation::Node*> nodes = cluster->get_nodes(NodeRole::kStorage);
  for (const simulation::Node* node : nodes) {
    if (node->rack == nodes[3]->rack) {  // Every placement needs two of its three nodes.
      node->disk->set_latency(8ms, 8ms);
    }
  }
  count_hedges_of_writes(connect(volume_uri));
  ClusterClient& client = cluster->make_context().cluster;
  ASSERT_TRUE(run(client.refresh_view()));
  proto::LoadMapRequest request;
  request.set_map(run(client.call_shard(ShardId(1), methods::kListMaps, {})).value().maps(0));
  const proto::MapRoot root =
      run(client.call_shard(ShardId(1), methods::kLoadMap, request)).value();
  ASSERT_GT(root.segments_size(), 0);
  for (const proto::Segment& message : root.segments()) {
    const Segment segment = from_proto(message).value();
    std::map<std::string, uint32_t> fragment_counts;
    for (const NodeId node : segment.placement) {
      EXPECT_LE(++fragment_counts[client.find_storage_node(node)->info.rack()],
                kParityFragmentCount);
    }
  }
}

TEST_F(WritePathTest, StopsHedgingIfEveryPlacementHasASlowNode) {
  start_cluster({.storage_node_count = kFragmentCount + 1});
  for (const size_t index : {0, 1}) {
    cluster->get_node(NodeRole::kStorage, index).disk->set_latency(60ms, 60ms);
  }
  nbd::Client& client = connect(volume_uri);
  EXPECT_GT(count_hedges_of_writes(client), 0);
  EXPECT_LE(count_hedges_of_writes(client), 10);
}

TEST_F(WritePathTest, JournalsAnUnalignedWriteInOneBatch) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const uint64_t initial_count = get_stage_count("journal_append");
  ASSERT_TRUE(wait_for_reply(start_request(client, Command::kWrite, 512, 2 * kBlockSize, 'b')));
  EXPECT_EQ(get_stage_count("journal_append") - initial_count, 1);
  EXPECT_EQ(read_block(client, 0), std::string(512, 'a') + std::string(kBlockSize - 512, 'b'));
}

TEST_F(WritePathTest, SmallWritesWaitForTheBatchInFlight) {
  start_cluster({.storage_node_count = kFragmentCount});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const uint64_t initial_count = get_stage_count("journal_append");
  get_process(NodeRole::kStorage).pause();
  std::vector<const Reply*> replies;
  for (uint64_t block = 0; block < 4; ++block) {
    replies.push_back(&start_request(client, Command::kWrite, block * kBlockSize, kBlockSize, 'b'));
    run_for(10ms);
  }
  get_process(NodeRole::kStorage).resume();
  for (const Reply* reply : replies) {
    EXPECT_TRUE(wait_for_reply(*reply));
  }
  EXPECT_EQ(get_stage_count("journal_append") - initial_count, 2);
}

TEST_F(WritePathTest, ALargerBatchOverlapsTheBatchInFlight) {
  start_cluster({.storage_node_count = kFragmentCount});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  get_process(NodeRole::kStorage).pause();
  const Reply& first = start_request(client, Command::kWrite, 0, kBlockSize, 'b');
  run_for(10ms);
  const uint64_t initial_count = get_stage_count("storage_append");
  const Reply& second = start_request(client, Command::kWrite, kBlockSize, 32 * kBlockSize, 'c');
  run_for(100ms);
  EXPECT_EQ(get_stage_count("storage_append") - initial_count, kFragmentCount - 1);
  EXPECT_FALSE(first || second);
  get_process(NodeRole::kStorage).resume();
  EXPECT_TRUE(wait_for_reply(first) && wait_for_reply(second));
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  EXPECT_EQ(read_block(client, 32), make_block('c'));
}

TEST_F(WritePathTest, ABusyVolumeStopsDestagingOnceNoSegmentIsDegraded) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  const auto count_destages_of_writes = [&](int write_count) {
    const uint64_t initial_count = get_stage_count("destage");
    for (int index = 0; index < write_count; ++index) {
      start_request(client, Command::kWrite, 0, kBlockSize, 'a');
      run_for(2ms);
    }
    return get_stage_count("destage") - initial_count;
  };
  EXPECT_EQ(count_destages_of_writes(10), 0);
  for (size_t index = 0; index < kParityFragmentCount; ++index) {
    get_process(NodeRole::kStorage, index).lose_power();
  }
  EXPECT_GT(count_destages_of_writes(6000), 0);
  EXPECT_EQ(count_destages_of_writes(500), 0);
}

TEST_F(WritePathTest, AcknowledgesNothingWithTenNodes) {
  start_cluster({.storage_node_count = kFragmentCount});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  get_process(NodeRole::kStorage).lose_power();
  const Reply& journaled = start_request(client, Command::kWrite, 0, kBlockSize, 'b');
  const Reply& direct = start_request(client, Command::kWrite, kBlockSize, 512 * kKiB, 'c');
  run_for(60s);
  EXPECT_FALSE(journaled);
  EXPECT_FALSE(direct);
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_EQ(read_block(client, 1), make_block(0));

  get_process(NodeRole::kStorage).restart();
  EXPECT_TRUE(wait_for_reply(journaled));
  EXPECT_TRUE(wait_for_reply(direct));
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  EXPECT_EQ(read_block(client, 1), make_block('c'));
}

TEST_F(WritePathTest, DoesNotRepeatAnAppliedCommitAfterASessionLoss) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Reply& reply = lose_commit_and_session(client, 'b', LostMessage::kResponse);
  EXPECT_EQ(read_block(connect(create_and_attach_snapshot("during")), 0), make_block('b'));

  const uint64_t append_count = get_counter("rpc.append.ok");
  cluster->get_simulator().get_links().heal();
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(get_counter("rpc.append.ok"), append_count);
  EXPECT_EQ(read_block(client, 0), make_block('b'));
}

TEST_F(WritePathTest, RepeatsALostCommitAfterASessionLoss) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Reply& reply = lose_commit_and_session(client, 'b', LostMessage::kRequest);
  EXPECT_EQ(read_block(connect(create_and_attach_snapshot("during")), 0), make_block('a'));

  cluster->get_simulator().get_links().heal();
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_block(connect(create_and_attach_snapshot("after")), 0), make_block('b'));
}

TEST_F(WritePathTest, StopsRepeatingCommitsAfterOneHasOvertakenAnother) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  // Zeros need no batch, so they keep the maximum of commits in flight.
  const auto count_repeated_commits = [&](int write_count) {
    const int64_t initial_count = get_counter("rpc.commit.ok") - get_stage_count("commit");
    for (int index = 0; index < write_count; ++index) {
      start_request(client, Command::kWriteZeroes, 0, kBlockSize);
      run_for(200us);
    }
    return static_cast<int64_t>(get_counter("rpc.commit.ok") - get_stage_count("commit")) -
           initial_count;
  };
  const std::vector<simulation::Node*> nodes = cluster->get_nodes(NodeRole::kMetadata);
  for (size_t round = 0; round < 12; ++round) {
    // The first commit backs off for longer than those that start later in the outage.
    run_for(100ms);
    std::ranges::for_each(nodes, [](simulation::Node* node) { node->process.restart(); });
    count_repeated_commits(1);
    run_for(round * 10ms);
    count_repeated_commits(7000);
    EXPECT_LT(count_repeated_commits(500), 10);
  }
}

TEST_F(WritePathTest, KeepsEightConcurrentSectorWritesToOneBlock) {
  start_cluster({}, true);
  for (const size_t connection_count : {1, 3}) {
    const std::string name = fmt::format("copy-{}", connection_count);
    expect_concurrent_sector_writes_survive(volume_uri, connection_count, 'a');
    create_and_attach_snapshot(name);
    expect_concurrent_sector_writes_survive(volume_uri, connection_count, 'i');
    ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, name}, name)));
    expect_concurrent_sector_writes_survive(attach_volume(name, true), connection_count, 'q');
  }
}

}  // namespace
}  // namespace caldera
