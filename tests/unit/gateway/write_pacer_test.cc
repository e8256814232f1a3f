#include "gateway/write_pacer.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

// Offers one block to `account` at each step, and counts those that need no delay.
struct Writer {
  void try_write(const WritePacer& pacer) {
    if (pacer.get_delay(account) == Duration::zero()) {
      pacer.record_write(account, 1);
      ++block_count;
    }
  }

  WritePacer::Account account;
  uint64_t block_count = 0;
};

// For 1 s, `busy` offers 100,000 blocks and `quiet` 100.
void run_writers(double severity, WritePacer& pacer, Instant& now, Writer& busy, Writer& quiet) {
  busy.block_count = quiet.block_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    pacer.set_severity(severity, now += 10us);
    busy.try_write(pacer);
    if (step % 1000 == 0) {
      quiet.try_write(pacer);
    }
  }
}

TEST(WritePacerTest, SlowsOnlyTheBusyVolumeAndNeverStopsIt) {
  WritePacer pacer;
  Instant now;
  Writer busy;
  Writer quiet;
  run_writers(0, pacer, now, busy, quiet);
  EXPECT_EQ(busy.block_count, 100'000);
  for (const double severity : {0.25, 0.5, 0.75, 0.9, 1.5}) {
    const uint64_t previous_count = busy.block_count;
    run_writers(severity, pacer, now, busy, quiet);
    EXPECT_LT(busy.block_count, previous_count) << severity;
    EXPECT_GE(busy.block_count, 200) << severity;
    EXPECT_EQ(quiet.block_count, 100) << severity;
  }
  run_writers(0, pacer, now, busy, quiet);
  EXPECT_EQ(busy.block_count, 100'000);
}

TEST(WritePacerTest, AllowsOneBurstAfterAPause) {
  WritePacer pacer;
  Writer writer;
  pacer.set_severity(0.9, Instant());
  pacer.set_severity(0.9, Instant() + 1h);
  for (int count = 0; count < 10'000; ++count) {
    writer.try_write(pacer);
  }
  EXPECT_NEAR(writer.block_count, WritePacer::kBurstBlockCount, 1);
}

}  // namespace
}  // namespace caldera
