// Quiet volumes beside busy ones, on disks that share one device. All durations are simulated.
#include <gtest/gtest-spi.h>

#include <cmath>
#include <deque>
#include <vector>

#include "fault_fixture.h"

namespace caldera {
namespace {

class NeighboursTest : public FaultFixture {
 protected:
  struct Load {
    std::vector<nbd::Client*> clients;
    uint64_t volume_size = 0;
    std::vector<uint32_t> lengths{kBlockSize};
    double write_fraction = 1;
    // A closed loop has this depth on each volume. An open one sends bursts of this size.
    size_t queue_depth = 1;
    uint32_t burst_rate = 0;  // Of an open loop, in which a volume's share is 1 / its rank.

    uint64_t byte_count = 0;
    std::vector<Duration> write_latencies;

    int64_t get_write_p99_ms() {
      std::ranges::sort(write_latencies);
      return write_latencies.at(write_latencies.size() * 99 / 100) / 1ms;
    }
  };

  void SetUp() override {
    start_cluster({.storage_node_count = 12,
                   .rack_count = 12,
                   .gateway_count = 1,
                   .disk = {.size = 512 * kMiB},
                   .gateway = {.write_buffer_size = 32 * kMiB}});
  }

  Load& add_load(size_t volume_count, Load load) {
    load.clients =
        connect_new_volumes(fmt::format("load-{}-", loads_.size()), volume_count, load.volume_size);
    for (nbd::Client* const client : load.clients) {
      for (uint64_t offset = 0; offset < load.volume_size; offset += 8 * kMiB) {
        EXPECT_TRUE(is_answered(*client, nbd::Command::kWrite, offset,
                                std::min(load.volume_size - offset, 8 * kMiB)));
      }
    }
    return loads_.emplace_back(std::move(load));
  }

  Load& add_quiet_load() { return add_load(8, {.volume_size = 256 * kKiB, .burst_rate = 200}); }

  Load& add_bursty_load(uint64_t volume_size, uint32_t burst_rate) {
    return add_load(100, {.volume_size = volume_size,
                          .lengths = {kBlockSize, kBlockSize, kBlockSize, 8 * kKiB, 32 * kKiB},
                          .write_fraction = 0.7,
                          .queue_depth = 16,
                          .burst_rate = burst_rate});
  }

  // Returns the load of the small writes.
  Load& add_transfer_loads() {
    add_load(8,
             {.volume_size = 8 * kMiB, .lengths = {kMiB}, .write_fraction = 0, .queue_depth = 4});
    add_load(1, {.volume_size = 16 * kMiB, .lengths = {kMiB}, .queue_depth = 16});
    return add_load(8, {.volume_size = kMiB, .burst_rate = 1000});
  }

  uint64_t get_transferred_bytes() const { return loads_[0].byte_count + loads_[1].byte_count; }

  void limit_disks(uint64_t bytes_per_second, Duration latency) {
    run_for(2s);  // The connections that have filled their volumes become interactive.
    const auto bandwidth = std::make_shared<SharedBandwidth>(bytes_per_second);
    for (const NodeRole role : {NodeRole::kStorage, NodeRole::kMetadata}) {
      for (simulation::Node* const node : cluster->get_nodes(role)) {
        node->disk->set_bandwidth(bandwidth);
        node->disk->set_latency(latency / 2, latency);
      }
    }
  }

  Task<> run_loads(Duration warmup, Duration duration) {
    measurement_time_ = get_time() + warmup;
    end_time_ = measurement_time_ + duration;
    for (Load& load : loads_) {
      if (load.burst_rate != 0) {
        requests_.spawn(run_open_loop(load));
        continue;
      }
      for (size_t index = 0; index < load.queue_depth * load.clients.size(); ++index) {
        requests_.spawn(run_closed_loop(load, *load.clients[index % load.clients.size()]));
      }
    }
    co_await requests_.join();
  }

 private:
  Task<> run_open_loop(Load& load) {
    for (Instant time = get_time(); time < end_time_;
         time += random_.draw_duration(0s, Duration(2s) / load.burst_rate)) {
      co_await sleep_until(time);
      const auto rank =
          static_cast<size_t>(std::pow(load.clients.size() + 1, random_.draw_fraction()));
      for (size_t index = 0; index < load.queue_depth; ++index) {
        requests_.spawn(send_request(load, *load.clients.at(rank - 1)));
      }
    }
  }

  Task<> run_closed_loop(Load& load, nbd::Client& client) {
    while (get_time() < end_time_) {
      co_await send_request(load, client);
    }
  }

  Task<> send_request(Load& load, nbd::Client& client) {
    const Instant start_time = get_time();
    const uint32_t length = load.lengths[random_.draw_below(load.lengths.size())];
    const uint64_t offset = random_.draw_below(load.volume_size / length) * length;
    const bool is_write = random_.draw_bool(load.write_fraction);
    EXPECT_TRUE(co_await client.call(is_write ? nbd::Command::kWrite : nbd::Command::kRead, offset,
                                     length,
                                     is_write ? Buffer::allocate_zeroed(length) : Buffer()));
    if (get_time() >= measurement_time_ && get_time() < end_time_) {
      load.byte_count += length;
    }
    if (is_write && start_time >= measurement_time_) {
      load.write_latencies.push_back(get_time() - start_time);
    }
  }

  std::deque<Load> loads_;
  SeededRandom random_{1};
  Instant measurement_time_;
  Instant end_time_;
  TaskScope requests_;
};

TEST_F(NeighboursTest, ScansAndARestoreSaturateTheDeviceWithoutDelayingSmallWrites) {
  Load& small_writes = add_transfer_loads();
  limit_disks(400 * kMiB, 1ms);
  run(run_loads(1s, 2s));

  EXPECT_LE(small_writes.get_write_p99_ms(), 50);
  EXPECT_GT(get_transferred_bytes(), 2 * 300 * kMiB);
}

TEST_F(NeighboursTest, LatencyOfTheDisksDoesNotSlowTransfers) {
  add_transfer_loads();
  limit_disks(4 * kGiB, 20ms);
  run(run_loads(1s, 3s));

  EXPECT_GT(get_transferred_bytes(), 3 * 250 * kMiB);
}

// A known issue: the transfers keep the queue, which a small write passes several times.
TEST_F(NeighboursTest, DeviceWithAQueueOfASecondRecovers) {
  Load& small_writes = add_transfer_loads();
  limit_disks(50 * kMiB, 1ms);
  run(run_loads(1s, 2s));

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(small_writes.get_write_p99_ms(), 1000), "p99");
}

TEST_F(NeighboursTest, DeepQueuesFillTheBufferWithoutDelayingQuietVolumes) {
  Load& quiet = add_quiet_load();
  Load& busy = add_load(30, {.volume_size = 8 * kMiB, .lengths = {16 * kKiB}, .queue_depth = 128});
  limit_disks(400 * kMiB, 1ms);
  run(run_loads(1s, 3s));

  EXPECT_LT(quiet.get_write_p99_ms(), busy.get_write_p99_ms() / 4);
  // Each byte is written to the journal and to a chunk.
  EXPECT_GT(2 * to_raw_bytes(busy.byte_count / 3), 400 * kMiB * 3 / 4);
}

TEST_F(NeighboursTest, BurstsBeyondTheRateOfDestagingDelayOnlyTheirVolumes) {
  Load& quiet = add_quiet_load();
  Load& bursty = add_bursty_load(4 * kMiB, 1600);
  limit_disks(10'000 * kMiB, 10ms);
  run(run_loads(1s, 2s));

  EXPECT_LT(quiet.get_write_p99_ms(), bursty.get_write_p99_ms() / 4);
}

// A known issue: admitted writes and destages queue in the device.
TEST_F(NeighboursTest, BurstsBeyondTheBandwidthOfTheDeviceDelayOnlyTheirVolumes) {
  Load& quiet = add_quiet_load();
  add_bursty_load(kMiB, 1000);
  limit_disks(200 * kMiB, 1ms);
  run(run_loads(1s, 2s));

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(quiet.get_write_p99_ms(), 100), "p99");
}

}  // namespace
}  // namespace caldera
