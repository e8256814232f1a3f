#include "protocol/space_policy.h"

#include <gmock/gmock.h>

#include "protocol/cluster_space.h"
#include "support/seeded_random.h"

namespace caldera {
namespace {

constexpr uint64_t kTotalBytes = 100 * kGiB;

ClusterSpace make_space(double free_percent) {
  const auto available_bytes = static_cast<uint64_t>(free_percent * kGiB);
  return {kTotalBytes - available_bytes, available_bytes};
}

void add_hosts(HostSpaces& hosts, uint32_t first_host, uint32_t host_count, uint64_t used_bytes,
               uint64_t available_bytes, const std::string& rack = "") {
  proto::NodeSpace space;
  space.set_capacity_bytes(used_bytes + available_bytes);
  space.set_used_bytes(used_bytes);
  space.set_user_available_bytes(available_bytes);
  for (uint32_t host = first_host; host < first_host + host_count; ++host) {
    hosts.add_node(HostDomain(host), rack.empty() ? std::to_string(host) : rack, space);
  }
}

TEST(SpacePolicyTest, EachClassHasSpaceThatEarlierClassesCannotTake) {
  for (uint64_t capacity = kMiB; capacity <= 64 * kTiB; capacity *= 2) {
    for (int value = proto::SpaceClass_MIN; value < proto::SpaceClass_MAX; ++value) {
      EXPECT_GT(get_reserved_bytes(static_cast<proto::SpaceClass>(value), capacity),
                get_reserved_bytes(static_cast<proto::SpaceClass>(value + 1), capacity));
    }
  }
}

TEST(SpacePolicyTest, ReservesHoldTheLargestVictimAndDoNotGrowWithLargeDisks) {
  EXPECT_LT(get_reserved_bytes(proto::SPACE_CLASS_USER, kGiB), kGiB / 64);
  EXPECT_GT(get_reserved_bytes(proto::SPACE_CLASS_DESTAGE, 256 * kMiB),
            get_row_count(kMaxChunkBlockCount) * kRowSize);
  EXPECT_EQ(get_reserved_bytes(proto::SPACE_CLASS_USER, 32 * kGiB), 128 * kMiB);
  EXPECT_EQ(get_reserved_bytes(proto::SPACE_CLASS_USER, 16 * kTiB), 128 * kMiB);
}

TEST(SpacePolicyTest, JournalShrinksWithTheFreeBytesAndNotWithTheirFraction) {
  constexpr uint64_t kConfiguredCount = 256 * kMiB / kBlockSize;
  EXPECT_EQ(compute_journal_budget({}, kConfiguredCount).target_block_count, kConfiguredCount);
  EXPECT_EQ(compute_journal_budget(make_space(3), kConfiguredCount).target_block_count,
            kConfiguredCount);
  const ClusterSpace small{.used_bytes = 100 * kMiB, .available_bytes = 100 * kMiB};
  const JournalBudget budget = compute_journal_budget(small, kConfiguredCount);
  EXPECT_LT(budget.target_block_count, budget.max_block_count);
  EXPECT_LT(budget.max_block_count * kBlockSize, small.get_writable_bytes());
  EXPECT_GE(compute_journal_budget({.used_bytes = 1}, kConfiguredCount).max_block_count, 1);
}

TEST(SpacePolicyTest, JournalGrowsWithTheGarbage) {
  const auto compute_target = [](uint64_t live_percent) {
    ClusterSpace space = make_space(1);
    space.live_bytes = live_percent * kGiB;
    return compute_journal_budget(space, kTotalBytes / kBlockSize).target_block_count;
  };
  EXPECT_GT(compute_target(75), 4 * compute_target(90));
}

TEST(SpacePolicyTest, WritesSlowDownOnlyWithCriticalSpace) {
  for (const bool conserves_space : {false, true}) {
    EXPECT_EQ(compute_write_delay(make_space(1), 1, conserves_space), 0s);
    Duration previous_delay{};
    for (const double free_percent : {0.6, 0.4, 0.2, 0.0}) {
      const Duration delay = compute_write_delay(make_space(free_percent), 1, conserves_space);
      EXPECT_GT(delay, std::exchange(previous_delay, delay));
    }
    EXPECT_LE(compute_write_delay(make_space(0), kMaxChunkBlockCount, conserves_space), 1s);
  }
}

TEST(SpacePolicyTest, ConservedSpaceLastsForMinutesAtAnyClusterSize) {
  for (const uint64_t total_bytes : {kGiB, kTotalBytes}) {
    ClusterSpace space{total_bytes - total_bytes / 50, total_bytes / 50};
    for (Duration elapsed{}; elapsed < 5min; elapsed += compute_write_delay(space, 1, true)) {
      conserve_space(space, total_bytes / 50, elapsed);
      ASSERT_GE(space.get_writable_bytes(), kBlockSize);
      space.available_bytes -= to_raw_bytes(kBlockSize);
      space.used_bytes += to_raw_bytes(kBlockSize);
    }
  }
}

TEST(SpacePolicyTest, DeadBytesAreNoReasonToAddSpace) {
  EXPECT_FALSE(is_low(make_space(21), 0));
  EXPECT_TRUE(is_low(make_space(5), 14 * kGiB));
  EXPECT_FALSE(is_low(make_space(5), 16 * kGiB));
}

HashMap<NodeId, StorageNode> make_nodes(uint32_t host_count, uint64_t disk_bytes) {
  HashMap<NodeId, StorageNode> nodes;
  for (uint32_t host = 1; host <= host_count; ++host) {
    proto::StorageNodeInfo& info = nodes[NodeId(host)].info;
    info.set_id(host);
    info.set_host_domain(host);
    info.mutable_space()->set_capacity_bytes(disk_bytes);
  }
  return nodes;
}

TEST(LiveLimitTest, LeavesThePromisedCapacity) {
  for (uint32_t host_count = 11; host_count <= 200; ++host_count) {
    for (uint64_t disk_bytes = 256 * kMiB; disk_bytes <= 16 * kTiB; disk_bytes *= 2) {
      EXPECT_GT(find_live_limit(make_nodes(host_count, disk_bytes)),
                host_count * disk_bytes * (disk_bytes < kGiB ? 60 : 88) / 100);
    }
  }
}

TEST(LiveLimitTest, ReservesTheSpaceOfFailedHosts) {
  const auto is_repairable = [](uint32_t host_count, uint64_t disk_bytes, uint32_t failure_count) {
    return has_repair_space(find_live_limit(make_nodes(host_count, disk_bytes)),
                            (host_count - failure_count) * estimate_user_capacity(disk_bytes));
  };
  EXPECT_TRUE(is_repairable(12, 256 * kMiB, 1));
  EXPECT_TRUE(is_repairable(14, kGiB, 1));
  EXPECT_TRUE(is_repairable(24, kTiB, 2));
  EXPECT_TRUE(is_repairable(36, kTiB, 3));
  EXPECT_TRUE(is_repairable(1000, kTiB, 3));
}

TEST(LiveLimitTest, CountsTheLargestHostsAsFailed) {
  HashMap<NodeId, StorageNode> nodes = make_nodes(100, kTiB);
  const uint64_t live_limit = find_live_limit(nodes);
  nodes[NodeId(1)].info.mutable_space()->set_capacity_bytes(2 * kTiB);
  EXPECT_EQ(find_live_limit(nodes), live_limit);
}

TEST(LiveLimitTest, IgnoresThatANodeHasNotReportedItsSpace) {
  HashMap<NodeId, StorageNode> nodes = make_nodes(14, kGiB);
  const uint64_t live_limit = find_live_limit(nodes);
  nodes[NodeId(1)].info.clear_space();
  EXPECT_EQ(find_live_limit(nodes), live_limit);
}

TEST(LiveLimitTest, IsAbsentWithoutASpareHost) {
  EXPECT_EQ(find_live_limit(make_nodes(11, kTiB)), kNoLiveLimit);
  EXPECT_EQ(find_live_limit({}), kNoLiveLimit);
}

TEST(HostSpacesTest, StripesNeedSpaceOnElevenHosts) {
  HostSpaces hosts;
  add_hosts(hosts, 1, 10, 0, 1000);
  add_hosts(hosts, 1, 10, 0, 1000);
  EXPECT_EQ(hosts.measure_space().available_bytes, 0);
  add_hosts(hosts, 11, 2, 90, 10);
  EXPECT_EQ(hosts.measure_space().available_bytes, 11 * 20);
  EXPECT_EQ(hosts.measure_space(1).available_bytes, 11 * 10);
  EXPECT_EQ(hosts.measure_space(2).available_bytes, 0);
  EXPECT_EQ(hosts.compute_balanced_capacity(), 11 * 200);
}

TEST(HostSpacesTest, StripesTakeThreeFragmentsOfARack) {
  HostSpaces hosts;
  add_hosts(hosts, 1, 20, 0, 1000, "returned");
  for (const uint32_t rack : {1, 2, 3, 4}) {
    add_hosts(hosts, 100 * rack, 20, 990, 10, std::to_string(rack));
  }
  EXPECT_EQ(hosts.measure_space().available_bytes, 80 * 10 * 11 / 8);
  EXPECT_THAT(hosts.find_surplus_racks(), testing::ElementsAre("returned"));
  EXPECT_EQ(hosts.compute_rack_tolerant_capacity(), 100 * 1000);

  add_hosts(hosts, 900, 1, 0, 1000, "1");
  EXPECT_EQ(hosts.measure_space().available_bytes, 80 * 10 * 11 / 7);
}

TEST(HostSpacesTest, IgnoresRacksThatCannotHoldTheLiveData) {
  HostSpaces hosts;
  add_hosts(hosts, 1, 40, 400, 600, "large");
  add_hosts(hosts, 100, 8, 1000, 0, "a");
  add_hosts(hosts, 200, 8, 1000, 0, "b");
  EXPECT_EQ(hosts.compute_rack_tolerant_capacity(), 0);
  EXPECT_EQ(hosts.measure_space().available_bytes, 40 * 600);

  add_hosts(hosts, 300, 8, 1000, 0, "c");
  EXPECT_EQ(hosts.compute_rack_tolerant_capacity(), 33'000);
  for (const uint64_t raw_live_bytes : {0, 32'000}) {
    hosts.set_live_bytes(to_data_bytes(raw_live_bytes));
    EXPECT_EQ(hosts.measure_space().available_bytes, 40 * 600);
    EXPECT_TRUE(hosts.find_surplus_racks().empty());
  }
  hosts.set_live_bytes(to_data_bytes(30'000));
  EXPECT_EQ(hosts.measure_space().available_bytes, 0);
  EXPECT_TRUE(hosts.has_space_for_stripe());
}

TEST(HostSpacesTest, CapacityIsTheLargestShareThatHostsAndRacksHold) {
  SeededRandom random(1);
  for (int round = 0; round < 2000; ++round) {
    HostSpaces hosts;
    std::vector<std::vector<uint64_t>> racks(1 + random.draw_below(8));
    for (uint32_t host = random.draw_below(40); host > 0; --host) {
      const size_t rack = random.draw_below(1 + random.draw_below(racks.size()));
      racks[rack].push_back(uint64_t{1} << random.draw_below(8));
      add_hosts(hosts, host, 1, 0, racks[rack].back(), std::to_string(rack));
    }
    const auto can_hold_shares = [&](uint64_t share_bytes) {
      uint64_t total_bytes = 0;
      for (const std::vector<uint64_t>& rack : racks) {
        uint64_t rack_bytes = 0;
        for (const uint64_t host_bytes : rack) {
          rack_bytes += std::min(host_bytes, share_bytes);
        }
        total_bytes += std::min(rack_bytes, 3 * share_bytes);
      }
      return total_bytes >= 11 * share_bytes;
    };
    const uint64_t share_bytes = hosts.compute_rack_tolerant_capacity() / 11;
    ASSERT_TRUE(can_hold_shares(share_bytes)) << "round=" << round;
    ASSERT_FALSE(can_hold_shares(share_bytes + 1)) << "round=" << round;
  }
}

TEST(HostSpacesTest, StripesTakeOverThreeProvisionalHostsOnlyAfterOthersAreFull) {
  const auto measure_available_bytes = [](HostSpaces hosts, uint32_t provisional_count) {
    proto::StorageNodeInfo info;
    info.mutable_space()->set_capacity_bytes(1100);
    info.mutable_space()->set_user_available_bytes(1100);
    for (uint32_t index = 0; index < provisional_count; ++index) {
      info.set_host_domain(100 + index);
      info.set_rack(std::to_string(100 + index));
      hosts.add_provisional_node(info);
    }
    return hosts.measure_space().available_bytes;
  };
  HostSpaces hosts;
  add_hosts(hosts, 1, 5, 0, 1100);
  add_hosts(hosts, 6, 2, 0, 100);
  EXPECT_EQ(measure_available_bytes(hosts, 4), 11 * 100);
  EXPECT_EQ(measure_available_bytes(hosts, 6), 11 * 1100);
  add_hosts(hosts, 6, 2, 0, 1000);
  add_hosts(hosts, 8, 1, 0, 1100);
  EXPECT_EQ(measure_available_bytes(hosts, 6), 11 * 1100);
  EXPECT_EQ(measure_available_bytes(hosts, 11), 19 * 1100);
  add_hosts(hosts, 9, 3, 0, 1100);
  EXPECT_EQ(measure_available_bytes(hosts, 3), 14 * 1100);
}

TEST(AbsentNodesTest, ReplacedDisksAreNotAbsentAndRetiredNodesAreNoOutage) {
  HashMap<NodeId, StorageNode> nodes;
  const auto add_node = [&](const char* name, proto::NodeState state, bool is_up) {
    const NodeId id(nodes.size() + 1);
    nodes[id].info.set_name(name);
    nodes[id].info.set_state(state);
    nodes[id].info.set_is_up(is_up);
  };
  add_node("replaced", proto::NODE_STATE_DRAINING, false);
  add_node("replaced", proto::NODE_STATE_ACTIVE, true);
  add_node("retired", proto::NODE_STATE_RETIRED, false);
  EXPECT_FALSE(is_outage(find_absent_nodes(nodes).fraction));
  add_node("down", proto::NODE_STATE_ACTIVE, false);
  EXPECT_THAT(find_absent_nodes(nodes).nodes, testing::ElementsAre(NodeId(3), NodeId(4)));
  EXPECT_TRUE(is_outage(find_absent_nodes(nodes).fraction));
}

TEST(AbsentNodesTest, FractionIsTheLostCapacityOfStripes) {
  const auto find_fraction_without_one_disk = [](uint32_t host_count) {
    HashMap<NodeId, StorageNode> nodes = make_nodes(6 * host_count, kGiB);
    for (auto& [id, node] : nodes) {
      node.info.set_name(std::to_string(id.value));
      node.info.set_host_domain(1 + id.value % host_count);
      node.info.set_is_up(id != NodeId(1));
    }
    return find_absent_nodes(nodes).fraction;
  };
  EXPECT_NEAR(find_fraction_without_one_disk(11), 1.0 / 6, 1e-9);
  EXPECT_NEAR(find_fraction_without_one_disk(12), 1.0 / 72, 1e-9);
}

}  // namespace
}  // namespace caldera
