#include "metadata/cluster/balance_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/gateway_pairing.h"
#include "support/seeded_random.h"

namespace caldera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr double kHotIops = 1000;

class BalancePlannerTest : public testing::Test {
 protected:
  OpenVolumeLoad& add_volume(const std::string& gateway, uint32_t shard, double iops) {
    groups[gateway] = "group";
    return volumes.emplace_back(OpenVolumeLoad{.name = std::to_string(volumes.size()),
                                               .shard = ShardId(shard),
                                               .holder = gateway,
                                               .home = gateway,
                                               .iops = iops,
                                               .may_change_shard = true,
                                               .may_change_gateway = true});
  }

  ShardMoves plan_shards() const {
    return plan_shard_moves(volumes, shards, registered_gateway_count, kHotIops);
  }
  GatewayMoves plan_gateways() const { return plan_gateway_moves(volumes, groups, kHotIops); }

  // Returns whether anything has moved.
  bool apply_plans() {
    const GatewayMoves gateway_moves = plan_gateways();
    for (const auto& [gateway, names] : gateway_moves) {
      for (const std::string& name : names) {
        volumes[std::stoul(name)].holder = gateway;
      }
    }
    const ShardMoves shard_moves = plan_shards();
    for (const auto& [shard, names] : shard_moves) {
      for (const std::string& name : names) {
        volumes[std::stoul(name)].shard = shard;
      }
    }
    return !gateway_moves.empty() || !shard_moves.empty();
  }

  std::vector<OpenVolumeLoad> volumes;
  std::vector<ShardId> shards{ShardId(1), ShardId(2), ShardId(3), ShardId(4)};
  // That of docs/sizing.md, with default attaches: 128 gateways and 128 shards, and the volumes of
  // each shard at 4 gateways.
  void add_sizing_layout() {
    SeededRandom random(1);
    registered_gateway_count = 128;
    shards.clear();
    for (uint32_t shard = 1; shard <= 128; ++shard) {
      shards.emplace_back(shard);
      for (uint32_t index = 0; index < 313; ++index) {
        add_volume(std::to_string((shard + index % kMinGatewaysPerShard) % 128), shard,
                   static_cast<double>(random.draw_below(200)));
      }
    }
  }

  std::map<std::string, std::string> groups;
  size_t registered_gateway_count = 1;
};

TEST_F(BalancePlannerTest, SizingLayoutCausesNoMove) {
  add_sizing_layout();
  EXPECT_THAT(plan_shards(), IsEmpty());
}

TEST_F(BalancePlannerTest, FailoverOfSeveralGatewaysCausesNoGathering) {
  add_sizing_layout();
  for (size_t index = 0; index < volumes.size(); ++index) {
    if (OpenVolumeLoad& volume = volumes[index]; std::stoul(volume.home) % 16 == 0) {
      volume.holder = std::to_string(index / 4 % 8 * 16 + 1);
      volume.may_return_home = true;
    }
  }
  EXPECT_THAT(plan_shards(), IsEmpty());
}

TEST_F(BalancePlannerTest, GatewayOfALargeClusterKeepsItsFourBusiestShards) {
  registered_gateway_count = 128;
  shards.clear();
  for (uint32_t shard = 1; shard <= 9; ++shard) {
    EXPECT_THAT(plan_shards(), IsEmpty());
    shards.emplace_back(shard);
    add_volume("a", shard, shard <= 4 ? 100 : 10);
  }
  apply_plans();
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    EXPECT_EQ(volumes[index].shard, ShardId(index % 4 + 1));
  }
}

TEST_F(BalancePlannerTest, GathersOnlyTheActiveVolumesOfAGatewayWithThreeShards) {
  add_volume("a", 1, 20);
  add_volume("a", 2, 100);
  add_volume("a", 4, 0);
  EXPECT_THAT(plan_shards(), IsEmpty());
  add_volume("a", 3, 20);
  EXPECT_THAT(plan_shards(), ElementsAre(Pair(ShardId(2), ElementsAre("0", "3"))));
}

TEST_F(BalancePlannerTest, PinnedVolumeAttractsTheOthers) {
  add_volume("a", 1, 20).may_change_shard = false;
  add_volume("a", 2, 100);
  add_volume("a", 3, 20);
  EXPECT_THAT(plan_shards(), ElementsAre(Pair(ShardId(1), ElementsAre("1", "2"))));
}

TEST_F(BalancePlannerTest, GatewaysGatherInDifferentShards) {
  for (const uint32_t shard : {1, 2, 3}) {
    add_volume("a", shard, 100);
    add_volume("b", shard, 100);
  }
  apply_plans();
  EXPECT_NE(volumes[0].shard, volumes[1].shard);
}

TEST_F(BalancePlannerTest, HotShardLosesOneGatewayToAnUnusedShard) {
  add_volume("a", 1, 500);
  add_volume("b", 1, 600);
  add_volume("d", 2, 10);
  EXPECT_THAT(plan_shards(), IsEmpty());
  add_volume("c", 1, 100);
  EXPECT_THAT(plan_shards(), ElementsAre(Pair(ShardId(3), ElementsAre("1"))));
}

TEST_F(BalancePlannerTest, HotGatewayIsRelievedWithinItsGroup) {
  add_volume("a", 1, 700).may_change_gateway = false;
  add_volume("a", 1, 400);
  groups["b"] = "other";
  EXPECT_THAT(plan_gateways(), IsEmpty());
  groups["c"] = "group";
  EXPECT_THAT(plan_gateways(), ElementsAre(Pair("c", ElementsAre("1"))));
  apply_plans();
  EXPECT_THAT(plan_gateways(), IsEmpty());
}

TEST_F(BalancePlannerTest, VolumeReturnsOnceItsHomeAcceptsVolumes) {
  add_volume("a", 1, 0).home = "b";
  EXPECT_THAT(plan_gateways(), IsEmpty());
  groups["b"] = "group";
  EXPECT_THAT(plan_gateways(), ElementsAre(Pair("b", ElementsAre("0"))));
}

// The plans have no cooldown here, so only their own rules end the moves.
TEST_F(BalancePlannerTest, ConstantLoadsSettle) {
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    SeededRandom random(seed);
    volumes.clear();
    groups.clear();
    const uint64_t gateway_count = 1 + random.draw_below(8);
    for (uint64_t count = random.draw_below(60); count > 0; --count) {
      OpenVolumeLoad& volume = add_volume(
          std::to_string(random.draw_below(gateway_count)), 1 + random.draw_below(shards.size()),
          static_cast<double>(random.draw_below(1 + random.draw_below(600))));
      volume.home = std::to_string(random.draw_below(gateway_count));
      volume.may_change_shard = random.draw_bool(0.95);
      volume.may_change_gateway = random.draw_bool(0.8);
    }
    int round_count = 0;
    while (apply_plans()) {
      ASSERT_LT(++round_count, 30) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace caldera
