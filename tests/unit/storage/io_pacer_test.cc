#include "storage/io_pacer.h"

#include "store_harness.h"

namespace caldera::storage {
namespace {

constexpr uint64_t kTransferSize = 128 * kKiB;
constexpr Duration kTransferTime = 1ms;
constexpr int kTransferCount = 8;

Task<bool> simulate_transfer(Duration transfer_time = kTransferTime) {
  co_await sleep_for(transfer_time);
  co_return true;
}

// Returns the virtual time that kTransferCount concurrent transfers take.
Task<Duration> time_transfers(IoPacer& pacer, IoPriority priority, bool is_contended) {
  if (is_contended) {
    pacer.record_foreground_io();
  }
  const Instant start_time = get_time();
  std::vector<Task<bool>> transfers;
  transfers.reserve(kTransferCount);
  for (int index = 0; index < kTransferCount; ++index) {
    transfers.push_back(pacer.run_transfer(priority, kTransferSize, simulate_transfer()));
  }
  co_await wait_for_all(std::move(transfers));
  co_return get_time() - start_time;
}

Task<> repeat_transfer(IoPacer& pacer, IoPriority priority, Duration transfer_time,
                       int& transfer_count) {
  for (;; ++transfer_count) {
    pacer.record_foreground_io();
    co_await pacer.run_transfer(priority, kTransferSize, simulate_transfer(transfer_time));
  }
}

// Returns the transfers that finish in `duration`, of 64 concurrent sequences.
Task<int> count_transfers(IoPacer& pacer, IoPriority priority, Duration transfer_time,
                          Duration duration) {
  int transfer_count = 0;
  TaskScope sequences;
  for (int index = 0; index < 64; ++index) {
    sequences.spawn(repeat_transfer(pacer, priority, transfer_time, transfer_count));
  }
  co_await sleep_for(duration);
  co_return transfer_count;
}

Task<> simulate_appends(IoPacer& pacer, Duration interval, Duration write_time = {}) {
  for (;;) {
    pacer.record_append();
    co_await sleep_for(write_time);
    pacer.resume_transfers();
    co_await sleep_for(interval - write_time);
  }
}

class IoPacerTest : public testing::Test, public StoreHarness {
 protected:
  int64_t count_transfer_times(IoPriority priority, bool is_contended) {
    return process.run(time_transfers(pacer, priority, is_contended)) / kTransferTime;
  }

  IoPacer pacer{4 * kMiB, kTransferSize};
};

TEST_F(IoPacerTest, DelaysNothingWithoutForegroundIo) {
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, false), 1);
}

TEST_F(IoPacerTest, NeverDelaysForegroundIo) {
  EXPECT_EQ(count_transfer_times(IoPriority::kForeground, true), 1);
}

TEST_F(IoPacerTest, PausesBackgroundIoLongerThanDestaging) {
  // The backlog shortens the later pauses.
  EXPECT_EQ(count_transfer_times(IoPriority::kDestage, true), 4 * (kTransferCount - 1) - 2);
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true), 1 + 12 * (kTransferCount - 1));
}

TEST_F(IoPacerTest, PauseEndsWithTheNextAppendUnlessThatIsLate) {
  // Without appends, a transfer and its pause take 12 transfer times.
  for (const auto& [append_interval, expected_period] : {std::pair(7, 14), std::pair(2, 12)}) {
    process.spawn(simulate_appends(pacer, append_interval * kTransferTime));
    EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true),
              1 + expected_period * (kTransferCount - 1));
    process.restart();
    simulator.run_for(1s);
  }
  process.execute([&] { pacer.record_append(); });
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true), 1 + 3 + 12 * (kTransferCount - 1));
}

TEST_F(IoPacerTest, PauseEndsOnlyOnceTheAppendIsDurable) {
  // The first pause lasts until 12, and the next append is written from 12 to 14.
  process.spawn(simulate_appends(pacer, 12 * kTransferTime, 2 * kTransferTime));
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true), 1 + 2 + 12 * (kTransferCount - 1));
}

TEST_F(IoPacerTest, SerializesLargeWritesWithoutPauses) {
  EXPECT_EQ(count_transfer_times(IoPriority::kLargeWrite, true), kTransferCount);
}

TEST_F(IoPacerTest, DoesNotPauseOnAFullDisk) {
  pacer.record_free_space(0.01);
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true), kTransferCount);
}

TEST_F(IoPacerTest, PausesRepairsOnAFullDiskOnlyBesideForegroundIo) {
  pacer.record_free_space(0.01);
  EXPECT_EQ(count_transfer_times(IoPriority::kRepair, false), 1);
  EXPECT_EQ(count_transfer_times(IoPriority::kRepair, true), 1 + 12 * (kTransferCount - 1));
}

TEST_F(IoPacerTest, DoesNotPauseOnAnEmptyDiskOfAFullCluster) {
  pacer.record_cluster_free_space(0.01);
  pacer.record_free_space(1);
  EXPECT_EQ(count_transfer_times(IoPriority::kBackground, true), kTransferCount);
}

TEST_F(IoPacerTest, UrgentTransfersKeepTheirRateOnASlowDisk) {
  pacer.record_free_space(0.01);
  for (const IoPriority priority :
       {IoPriority::kLargeWrite, IoPriority::kDestage, IoPriority::kBackground}) {
    for (const Duration transfer_time : {8ms, 32ms, 64ms}) {
      // One transfer in 8 ms, less the part of the window that is smaller than a transfer.
      const int transfer_count = process.run(count_transfers(pacer, priority, transfer_time, 8s));
      EXPECT_GT(transfer_count, 700);
      EXPECT_LT(transfer_count, 1100);
    }
  }
}

TEST_F(IoPacerTest, OtherTransfersSlowDownWithTheDisk) {
  EXPECT_LT(process.run(count_transfers(pacer, IoPriority::kBackground, 32ms, 8s)), 250);
  pacer.record_free_space(0.01);
  EXPECT_LT(process.run(count_transfers(pacer, IoPriority::kRepair, 32ms, 8s)), 250);
}

TEST_F(IoPacerTest, CleaningOvertakesDestagesOnlyWhenSpaceIsShort) {
  EXPECT_EQ(pacer.get_cleaning_priority(), IoPriority::kDestage);
  pacer.record_free_space(0.05);
  EXPECT_LT(pacer.get_cleaning_priority(), IoPriority::kDestage);
}

}  // namespace
}  // namespace caldera::storage
