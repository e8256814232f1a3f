#include "cluster/fault_fixture.h"

namespace caldera {
namespace {

// Every request to a disk takes kDiskLatency, and the disks' bandwidth is unlimited. All durations
// are simulated.
class SlowDiskTest : public FaultFixture {
 protected:
  static constexpr Duration kDiskLatency = 30ms;
  static constexpr uint64_t kVolumeSize = 64 * kMiB;
  static constexpr size_t kVolumeCount = 8;

  struct Load {
    uint32_t write_size = 0;
    uint64_t bytes_per_second = 0;
    Duration duration{};
  };

  void start_slow_cluster(uint64_t write_buffer_size) {
    start_cluster({.storage_node_count = 12,
                   .rack_count = 12,
                   .gateway_count = 1,
                   .disk = {.size = 2 * kGiB},
                   .gateway = {.write_buffer_size = write_buffer_size}});
    clients_ = connect_new_volumes("volume-", kVolumeCount, kVolumeSize);
    for (nbd::Client* client : clients_) {
      ASSERT_TRUE(write_block(*client, 0, 'a'));
    }
    for (const NodeRole role : {NodeRole::kStorage, NodeRole::kMetadata}) {
      for (simulation::Node* node : cluster->get_nodes(role)) {
        set_disk_latency(node->get_name(), kDiskLatency);
      }
    }
  }

  // Sends `load` in an open loop. Returns the bytes that are unanswered at its end.
  Task<uint64_t> measure_backlog(Load load) {
    const Instant start_time = get_time();
    const uint64_t write_count = load.bytes_per_second * load.duration / 1s / load.write_size;
    const Buffer data = Buffer::copy_from(to_bytes(std::string(load.write_size, 'b')));
    TaskScope writes;
    for (uint64_t index = 0; index < write_count; ++index) {
      co_await sleep_until(start_time + load.duration * index / write_count);
      writes.spawn(send_write(*clients_[index % kVolumeCount],
                              index / kVolumeCount * load.write_size % kVolumeSize, data));
    }
    const uint64_t backlog_bytes = unanswered_bytes_;
    co_await writes.join();
    co_return backlog_bytes;
  }

  // A cluster that serves the rate holds the writes of one latency, whatever the load's duration.
  void expect_served_rate(Load load) {
    constexpr int kMaxDiskRequestsPerWrite = 10;  // With the waits for earlier ones.
    EXPECT_LE(run(measure_backlog(load)),
              load.bytes_per_second * kMaxDiskRequestsPerWrite * kDiskLatency / 1s);
  }

 private:
  Task<> send_write(nbd::Client& client, uint64_t offset, Buffer data) {
    unanswered_bytes_ += data.size();
    EXPECT_TRUE(co_await client.call(nbd::Command::kWrite, offset, data.size(), data));
    unanswered_bytes_ -= data.size();
  }

  std::vector<nbd::Client*> clients_;
  uint64_t unanswered_bytes_ = 0;
};

TEST_F(SlowDiskTest, JournalServesTheOfferedRate) {
  start_slow_cluster(1 * kGiB);
  expect_served_rate({.write_size = 64 * kKiB, .bytes_per_second = 200 * kMiB, .duration = 1500ms});
}

TEST_F(SlowDiskTest, DestagesServeTheOfferedRate) {
  start_slow_cluster(160 * kMiB);
  expect_served_rate({.write_size = 64 * kKiB, .bytes_per_second = 80 * kMiB, .duration = 9s});
}

}  // namespace
}  // namespace caldera
