// Random moves, backups and recoveries of any groups, with leader changes during the
// reconciliation.
#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/shard_move_fixture.h"
#include "management/metadata_groups.h"

namespace caldera::management {
namespace {

constexpr uint32_t kShardCount = 3;

// The parameter is the seed. Each block is written once, with a value that its number determines.
class RandomMoveRecoveryTest : public ShardMoveFixture, public testing::WithParamInterface<int> {
 protected:
  static char get_value(uint32_t block) { return static_cast<char>(1 + block); }

  void move_and_write_randomly() {
    const uint64_t step_count = 1 + random.draw_below(6);
    const uint64_t backup_step = random.draw_below(step_count);
    for (uint64_t step = 0; step < step_count; ++step) {
      if (step == backup_step && (backup_file.empty() || random.draw_bool(0.5))) {
        back_up();
      }
      if (random.draw_bool(0.7)) {
        ASSERT_TRUE(write_block(*client, written_count, get_value(written_count)));
        ++written_count;
      }
      if (random.draw_bool(0.3)) {
        create_snapshot(std::to_string(++snapshot_count));
      }
      move_volume(ShardId(1 + random.draw_below(kShardCount)));
    }
  }

  std::set<ShardId> restore_random_groups() {
    std::set<ShardId> groups{ShardId(1 + random.draw_below(kShardCount)),
                             ShardId(random.draw_below(kShardCount + 1))};
    RecoveryPlan plan = execute(plan_metadata_restore, &backup);
    std::erase_if(plan.groups, [&](const auto& group) { return !groups.contains(group.id); });
    for (int id = kShardCount; id >= 0; --id) {
      if (!groups.contains(ShardId(id))) {
        plan.request.mutable_groups()->DeleteSubrange(id, 1);
      }
    }
    plan.request.set_replaces_cluster_group(groups.contains(ShardId()));
    const std::string counter = "log.a_recovery_has_found_a_copy_of_a_moved_volume";
    const uint64_t copy_count = get_counter(counter);
    std::optional<Status> status;
    cluster->get_client().spawn(
        store_result(execute_recovery(cluster->make_context(), plan), status));
    EXPECT_TRUE(
        cluster->run_until([&] { return status || get_counter(counter) != copy_count; }, 5min));
    if (!status) {
      run_for(random.draw_duration(0ms, 10ms));
      restart_nodes(NodeRole::kMetadata);
    }
    EXPECT_TRUE(cluster->run_until([&] { return status.has_value(); }, 5min));
    EXPECT_TRUE(status.value()) << status.value().error().message;
    return groups;
  }

  void expect_distinct_volumes_without_wrong_data() {
    std::set<VolumeId> identifiers;
    for (const std::string& name : list_volume_names()) {
      EXPECT_TRUE(identifiers.insert(get_identifier(name)).second) << name;
      nbd::Client& reader = open_volume(name);
      for (uint32_t block = 0; block < written_count; ++block) {
        EXPECT_THAT(read_block(reader, block),
                    testing::AnyOf(make_block(get_value(block)), make_block(0), kIoError));
      }
    }
  }

  SeededRandom random{static_cast<uint64_t>(GetParam())};
  uint32_t written_count = 0;
  uint32_t snapshot_count = 0;
};

TEST_P(RandomMoveRecoveryTest, IdentifiersStayUniqueAndAttachmentsReachable) {
  start_with_client();
  execute(add_shards, kShardCount);
  run_for(10s);
  const VolumeId id = get_identifier(kVolume);
  for (int round = 0; round < 3; ++round) {
    ASSERT_NO_FATAL_FAILURE(move_and_write_randomly());
    const ShardId shard = execute(get_volume_info, kVolume).shard;
    const std::set<ShardId> groups = restore_random_groups();
    const std::vector<std::string> names = list_volume_names();
    if (groups.contains(shard) && std::ranges::count(names, kVolume) == 0) {
      break;  // The volume's source has also lost it.
    }
    const VolumeInfo volume = execute(get_volume_info, kVolume);
    if (!groups.contains(shard)) {
      EXPECT_EQ(get_identifier(kVolume), id);
      EXPECT_EQ(volume.shard, shard);
    }
    restart_nodes(NodeRole::kGateway);
    run_for(5s);
    ASSERT_EQ(run(nbd::Client::connect(cluster->get_client().get_runtime().network, volume_uri))
                  .has_value(),
              volume.attachment != AttachmentId());
    execute(detach_volumes, names);
    expect_distinct_volumes_without_wrong_data();
    execute(resume_reclamation);
    volume_uri = attach_volume(kVolume);
    client = &connect(volume_uri);
  }
  execute(resume_reclamation);
  delete_volumes_and_expect_no_maps();
  EXPECT_EQ(get_statistics(ShardId(kShardCount)).map_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMoveRecoveryTest, testing::Range(0, 12));

}  // namespace
}  // namespace caldera::management
