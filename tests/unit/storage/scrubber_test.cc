#include "storage/scrubber.h"

#include <set>

#include "store_harness.h"

namespace caldera::storage {
namespace {

constexpr uint64_t kChunkCount = 40;

// Every chunk is damaged, so its report shows that the scrub has reached it.
class ScrubberTest : public testing::Test, public StoreHarness {
 protected:
  void store_damaged_chunks(FormatVersion version) {
    ASSERT_TRUE(process.run(store->raise_format_version(version)));
    start_scrubber();
    for (uint64_t sequence = 0; sequence < kChunkCount; ++sequence) {
      const Buffer rows = draw_rows(random, 1);
      ASSERT_TRUE(put_rows(make_fragment_id(sequence), rows));
      corrupt_data(rows.get_bytes().first(16));
    }
  }

  void start_scrubber() {
    store->set_observers({.on_damaged = [this](const FragmentId& id) { reported.insert(id); }});
    process.create<Scrubber>(*store, process.get_runtime().random, scrub_options);
  }

  void run_with_restarts(Duration duration, Duration uptime) {
    for (int64_t remaining = duration / uptime; remaining > 0; --remaining) {
      process.lose_power();
      reopen_store();
      start_scrubber();
      simulator.run_for(uptime);
    }
  }

  Duration get_scrub_age() {
    const std::chrono::seconds timestamp(
        read_counters().at("scrub_verified_timestamp_seconds_gauge"));
    return process.get_clock().get_wall_time() - WallTime(timestamp);
  }

  // A chunk takes about a minute.
  ScrubOptions scrub_options{.bytes_per_second = 1200};
  std::set<FragmentId> reported;
};

TEST_F(ScrubberTest, CompletesAPassDespiteRestarts) {
  store_damaged_chunks(kFormatVersion2);
  run_with_restarts(1h, 3min);
  EXPECT_EQ(reported.size(), kChunkCount);
}

TEST_F(ScrubberTest, ReachesEveryFragmentOfVersion1DespiteRestarts) {
  store_damaged_chunks(kFormatVersion1);
  run_with_restarts(24h, 3min);
  EXPECT_EQ(reported.size(), kChunkCount);
  reopen_store();
  EXPECT_FALSE(store->get_scrub_progress()) << "release 0.1.0 cannot read a scrub record";
}

TEST_F(ScrubberTest, CheckpointKeepsTheCursor) {
  store_damaged_chunks(kFormatVersion2);
  simulator.run_for(30min);
  const ScrubProgress expected = store->get_scrub_progress().value();
  ASSERT_TRUE(expected.cursor);
  ASSERT_TRUE(process.run(store->store_identity({})));
  reopen_store();
  EXPECT_EQ(store->get_scrub_progress(), expected);
}

TEST_F(ScrubberTest, RaisesItsRateToMeetTheDeadlineAfterDowntime) {
  scrub_options.bytes_per_second = 1;
  store_damaged_chunks(kFormatVersion2);
  simulator.run_for(10h);
  EXPECT_LT(reported.size(), kChunkCount / 4);
  process.crash();
  simulator.run_for(55h);
  run_with_restarts(7h, 7h);
  EXPECT_EQ(reported.size(), kChunkCount);
}

TEST_F(ScrubberTest, GaugeIsTheStartOfTheLastCompletePass) {
  store_damaged_chunks(kFormatVersion2);
  simulator.run_for(10h);
  EXPECT_GT(get_scrub_age(), 35min);
  EXPECT_LT(get_scrub_age(), 90min);
  process.crash();
  simulator.run_for(200h);
  run_with_restarts(1s, 1s);
  EXPECT_GT(get_scrub_age(), 190h);
}

TEST_F(ScrubberTest, ReportsTheSegmentOfADamagedBatchAtOnce) {
  store_damaged_chunks(kFormatVersion2);
  const Buffer cell = random.draw_buffer(kCellSize);
  ASSERT_TRUE(append_data(make_fragment_id(kChunkCount), 0, cell));
  simulator.run_for(1s);
  make_data_unreadable(cell.get_bytes().first(16));
  run_with_restarts(1s, 1s);
  EXPECT_EQ(reported, std::set{make_fragment_id(kChunkCount)});
}

}  // namespace
}  // namespace caldera::storage
