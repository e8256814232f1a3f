#pragma once

#include <gmock/gmock.h>

#include <cstdint>
#include <string>

#include "cluster/disaster_recovery_fixture.h"
#include "management/shard_moves.h"
#include "management/targets.h"
#include "protocol/volume_methods.h"

namespace caldera::management {

// Starts with a client of kVolume, which is in the shard `source`.
class ShardMoveFixture : public DisasterRecoveryTest {
 protected:
  static constexpr uint32_t kBlockCount = 64;

  void start_with_client(FormatVersion version = kNewestFormatVersion) {
    start_cluster(version);
    source = execute(get_volume_info, kVolume).shard;
    destination = ShardId(3 - source.value);
    client = &connect(volume_uri);
  }

  Status try_move(ShardId shard, const std::string& name = kVolume) {
    return run(move_volumes_to_shard(cluster->make_context(), {name}, shard, /*is_pinned=*/true));
  }

  void move_volume(ShardId shard, const std::string& name = kVolume) {
    const Status status = try_move(shard, name);
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_EQ(execute(get_volume_info, name).shard, shard);
  }

  VolumeId get_identifier(const std::string& name) {
    return VolumeId(execute(resolve_volumes, {name}).front().id.volume());
  }

  void fill_blocks(char value) {
    ASSERT_TRUE(wait_for_reply(
        start_request(*client, nbd::Command::kWrite, 0, kBlockCount * kBlockSize, value)));
  }

  nbd::Client& open_snapshot(const std::string& name) {
    const auto attachments = execute(attach_snapshots, {{kVolume, name}}, {});
    return connect(nbd::parse_uri(attachments.front().uri).value());
  }

  proto::ShardStatistics get_statistics(ShardId shard) {
    return run(cluster->make_context().cluster.call_shard(shard, methods::kGetShardStatistics, {}))
        .value();
  }

  void delete_volumes_and_expect_no_maps() {
    execute(detach_volumes, list_volume_names());
    execute(delete_volumes, list_volume_names());
    run_for(60s);
    EXPECT_EQ(get_statistics(source).map_count() + get_statistics(destination).map_count(), 0);
    EXPECT_EQ(execute(check_cluster, {}).orphan_fragment_count, 0);
  }

  ShardId source;
  ShardId destination;
  nbd::Client* client = nullptr;
};

}  // namespace caldera::management
