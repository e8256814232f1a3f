// Hedging under a constant rate of single-block reads, in virtual time.
#include "unit/chunk/object_io_fixture.h"

namespace caldera {
namespace {

constexpr Duration kServiceTime = 400us;

// The parameter is whether the reads pass through the RowReader.
class ReadHedgingTest : public testing::TestWithParam<bool>, public ObjectIoFixture {
 protected:
  ReadHedgingTest() : ObjectIoFixture(kDataFragmentCount) {
    for (FakeStorageNode& node : nodes) {
      node.read_service_time = kServiceTime;
    }
  }

  ~ReadHedgingTest() override { client.crash(); }

  FakeStorageNode& get_holder(uint32_t index) { return get_node(chunk_.placement[index]); }

  // Starts reads at `load` times the rate that the nodes can serve. Returns the fraction of that
  // rate at which reads completed.
  double run_load(double load, Duration duration) {
    const Duration peak_interval = kServiceTime / kDataFragmentCount;
    completed_count_ = 0;
    max_latency = {};
    for (const Instant end_time = simulator.get_time() + duration;
         simulator.get_time() < end_time;) {
      client.spawn(read_block(simulator.get_random().draw_below(kDataFragmentCount)));
      simulator.run_for(std::chrono::duration_cast<Duration>(peak_interval / load));
    }
    return static_cast<double>(completed_count_) / static_cast<double>(duration / peak_interval);
  }

  // Expects that only the reads of the first 30 ms wait for the faulty node of block 0.
  void expect_fast_avoidance() {
    run_load(0.1, 30ms);
    EXPECT_LT(max_latency, 20ms);
    run_load(0.1, 900ms);
    EXPECT_LT(max_latency, 8ms);
  }

  void expect_use_after_recovery() {
    simulator.run_for(6s);
    const uint64_t initial_count = get_read_count();
    run_load(0.1, 100ms);
    simulator.run_for(1s);
    EXPECT_EQ(get_read_count() - initial_count, completed_count_);
  }

  Duration max_latency{};  // Of the reads that completed during the last run_load().

 private:
  Task<> read_block(uint32_t block) {
    const Instant start_time = get_time();
    const BlockSpan span{block, 1};
    if (GetParam()) {
      EXPECT_TRUE(co_await read_row(chunk_, block));
    } else {
      EXPECT_TRUE(
          co_await io.reader.read_chunk(kShard, chunk_, {&span, 1}, ReadPriority::kForeground));
    }
    max_latency = std::max(max_latency, get_time() - start_time);
    ++completed_count_;
  }

  Chunk chunk_ = write_chunk().value().chunk;
  uint64_t completed_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ReadHedgingTest, testing::Bool());

TEST_P(ReadHedgingTest, ShortStallsDoNotCollapseABusyCluster) {
  for (uint32_t index = 0; index < 2 * kDataFragmentCount; ++index) {
    Process& process = get_holder(index % 4).process;
    process.pause();
    run_load(0.8, 20ms);
    process.resume();
    run_load(0.8, 150ms);
  }
  EXPECT_GT(run_load(0.8, 500ms), 0.78);
  EXPECT_LT(max_latency, 100ms);
}

TEST_P(ReadHedgingTest, OverloadedClusterServesItsPeakRate) {
  get_holder(0).process.pause();
  run_load(0.8, 20ms);
  get_holder(0).process.resume();
  EXPECT_GT(run_load(3, 500ms), 0.85);
}

TEST_P(ReadHedgingTest, AvoidsAPausedNodeUntilItResumes) {
  get_holder(0).process.pause();
  expect_fast_avoidance();
  get_holder(0).process.resume();
  expect_use_after_recovery();
}

TEST_P(ReadHedgingTest, AvoidsANodeWithASlowDiskUntilItRecovers) {
  get_holder(0).delay = 50ms;
  expect_fast_avoidance();
  get_holder(0).delay = {};
  expect_use_after_recovery();
}

TEST_P(ReadHedgingTest, KeepsAvoidingANodeThatStallsRepeatedly) {
  int delayed_cycle_count = 0;
  for (int cycle = 0; cycle < 100; ++cycle) {
    get_holder(0).process.pause();
    run_load(0.1, 45ms);
    delayed_cycle_count += max_latency > 8ms ? 1 : 0;
    get_holder(0).process.resume();
    run_load(0.1, 5ms);
  }
  EXPECT_LE(delayed_cycle_count, 5);
}

// Returns the requests to the nodes for one read of each data fragment.
uint64_t count_requests_with_late_nodes(uint32_t late_node_count) {
  ObjectIoFixture fixture(kDataFragmentCount);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  std::vector<decltype(fixture.read_row(chunk, 0))> reads;
  for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
    fixture.get_node(chunk.placement[index]).delay = index < late_node_count ? 200ms : 0ms;
    reads.push_back(fixture.read_row(chunk, index));
  }
  for (const auto& block : fixture.run(wait_for_all(std::move(reads)))) {
    EXPECT_TRUE(block);
  }
  return fixture.get_read_count();
}

TEST(RowReadHedgingTest, ReconstructsOnlyIfEightNodesAreTimely) {
  EXPECT_GT(count_requests_with_late_nodes(kParityFragmentCount), kDataFragmentCount);
  EXPECT_EQ(count_requests_with_late_nodes(kParityFragmentCount + 1), kDataFragmentCount);
}

TEST(LargeReadHedgingTest, CommonDelayReconstructsFewReads) {
  constexpr uint32_t kRowCount = 128;
  constexpr size_t kReadCount = 64;
  ObjectIoFixture fixture(kDataFragmentCount * kRowCount);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  for (FakeStorageNode& node : fixture.nodes) {
    node.delay = 200ms;
  }
  const BlockSpan span{0, kRowCount};
  std::vector<Task<Result<std::vector<Buffer>>>> reads;
  while (reads.size() < kReadCount) {
    reads.push_back(fixture.io.reader.read_chunk(FakeCluster::kShard, chunk, {&span, 1},
                                                 ReadPriority::kForeground));
  }
  for (const auto& blocks : fixture.run(wait_for_all(std::move(reads)))) {
    EXPECT_TRUE(blocks);
  }

  EXPECT_LT(fixture.get_read_count(), 4 * kReadCount);
}

}  // namespace
}  // namespace caldera
