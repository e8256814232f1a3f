#include <map>

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/changes.h"
#include "management/snapshots.h"
#include "management/usage.h"
#include "management/volumes.h"

namespace caldera {
namespace {

using management::ChangedRange;

constexpr uint64_t kBlockCount = kMiB / kBlockSize;

// For each block, the serial number of the write that it shows, or 0 for zeros.
using WriteSerials = std::array<uint32_t, kBlockCount>;

std::vector<ChangedRange> get_expected_ranges(const WriteSerials& base,
                                              const WriteSerials& target) {
  std::vector<ChangedRange> ranges;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    if (base[block] == target[block]) {
      continue;
    }
    const bool is_zero = target[block] == 0;
    if (ranges.empty() || ranges.back().is_zero != is_zero ||
        ranges.back().offset + ranges.back().length != block * kBlockSize) {
      ranges.push_back({block * kBlockSize, 0, is_zero});
    }
    ranges.back().length += kBlockSize;
  }
  return ranges;
}

class SnapshotDifferenceTest : public GatewayFixture {
 protected:
  // The small thresholds make destaging and compaction run between any two snapshots.
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.write_buffer_size = 16 * kBlockSize;
    configuration.gateway.direct_write_block_count = 12;
    configuration.gateway.destage.max_tail_entry_count = 32;
    configuration.metadata.shard.max_range_block_count = 100;
    configuration.metadata.jobs.max_run_count = 2;
    configuration.metadata.jobs.idle_delay = 50ms;
    start_cluster(configuration);
  }

  void modify_volume(int request_count) {
    nbd::Client& client = connect(volume_uri);
    SeededRandom& random = cluster->get_simulator().get_random();
    for (int index = 0; index < request_count; ++index) {
      const uint64_t block_count = 1 + random.draw_below(16);
      const uint64_t block = random.draw_below(kBlockCount - block_count + 1);
      const bool is_discard = random.draw_bool(0.4);
      ASSERT_TRUE(wait_for_reply(
          start_request(client, is_discard ? nbd::Command::kTrim : nbd::Command::kWrite,
                        block * kBlockSize, block_count * kBlockSize, 'a')));
      std::fill_n(&head[block], block_count, is_discard ? 0 : ++write_count);
    }
  }

  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, name}})));
    snapshots[name] = head;
  }

  void delete_snapshot(const std::string& name) {
    ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {{kVolume, name}})));
    snapshots.erase(name);
  }

  void roll_back_volume(const std::string& name) {
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
    ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), {kVolume, name})));
    volume_uri = attach_volume(kVolume);
    head = snapshots.at(name);
  }

  void check_all_pairs() {
    for (const auto& [base, base_serials] : snapshots) {
      for (const auto& [target, target_serials] : snapshots) {
        const auto ranges = run(management::list_changed_ranges(
            cluster->make_context(), {kVolume, base}, {kVolume, target}));
        EXPECT_EQ(ranges.value(), get_expected_ranges(base_serials, target_serials))
            << "base=" << base << " target=" << target;
      }
    }
  }

  // A write's block is exclusive to a disk that alone shows it, and is used by one disk that does.
  void check_usage() {
    std::map<std::string, WriteSerials> disks{{kVolume, head}};
    for (const auto& [name, serials] : snapshots) {
      disks[management::format_snapshot_name({kVolume, name})] = serials;
    }
    std::map<std::pair<uint64_t, uint32_t>, size_t> disk_counts;
    for (const auto& [name, serials] : disks) {
      for (uint64_t block = 0; block < kBlockCount; ++block) {
        if (serials[block] != 0) {
          ++disk_counts[{block, serials[block]}];
        }
      }
    }
    const auto rows = run(management::list_usage(cluster->make_context(), kVolume)).value();
    ASSERT_EQ(rows.size(), disks.size());
    uint64_t used_bytes = 0;
    for (const management::Usage& row : rows) {
      management::UsageFigures expected{.used_bytes = row.figures.used_bytes, .is_current = true};
      for (uint64_t block = 0; block < kBlockCount; ++block) {
        if (const uint32_t serial = disks.at(row.name)[block]; serial != 0) {
          (disk_counts[{block, serial}] == 1 ? expected.exclusive_bytes : expected.shared_bytes) +=
              kBlockSize;
        }
      }
      EXPECT_EQ(row.figures, expected) << row.name;
      used_bytes += row.figures.used_bytes;
    }
    EXPECT_EQ(used_bytes, disk_counts.size() * kBlockSize);
  }

  WriteSerials head{};
  std::map<std::string, WriteSerials> snapshots;
  uint32_t write_count = 0;
};

TEST_F(SnapshotDifferenceTest, IsExactAcrossCompactionDeletionAndRollback) {
  for (int round = 0; round < 12; ++round) {
    modify_volume(round % 2 == 0 ? 40 : 5);
    create_snapshot(fmt::format("s{}", round));
    check_all_pairs();
    if (round % 3 == 2) {
      delete_snapshot(fmt::format("s{}", round - 1));
      run_for(10s);
      check_all_pairs();
    }
    if (round % 4 == 3) {
      roll_back_volume(fmt::format("s{}", round / 3 * 3));
    }
  }
}

TEST_F(SnapshotDifferenceTest, UsageIsExactAcrossCompactionAndDeletion) {
  for (int round = 0; round < 12; ++round) {
    modify_volume(std::array{40, 5, 0, 20}[round % 4]);
    check_usage();
    create_snapshot(fmt::format("s{}", round));
    check_usage();
    if (round % 3 == 2) {
      delete_snapshot(fmt::format("s{}", round - 1));
      run_for(round % 2 * 10s);
      check_usage();
    }
  }
}

TEST_F(SnapshotDifferenceTest, UsageCountsASharedBlockOnce) {
  nbd::Client& client = connect(volume_uri);
  for (uint64_t block = 0; block < 3; ++block) {
    ASSERT_TRUE(write_block(client, block, 'a'));
  }
  create_snapshot("first");
  ASSERT_TRUE(write_block(client, 0, 'b'));
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kTrim, kBlockSize, kBlockSize)));
  const auto usage = run(management::list_usage(cluster->make_context(), kVolume)).value();
  ASSERT_EQ(usage.size(), 2);
  EXPECT_EQ(usage[0].name, "volume@first");
  EXPECT_EQ(usage[0].figures.used_bytes, 3 * kBlockSize);
  EXPECT_EQ(usage[1].figures.exclusive_bytes, kBlockSize);
  EXPECT_EQ(usage[1].figures.shared_bytes, kBlockSize);
  EXPECT_EQ(usage[1].figures.used_bytes, kBlockSize);
}

}  // namespace
}  // namespace caldera
