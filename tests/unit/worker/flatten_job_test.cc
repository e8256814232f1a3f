#include <gtest/gtest.h>

#include "protocol/shard_methods.h"
#include "support/fake_cluster.h"
#include "worker/flatten.h"

namespace caldera {
namespace {

constexpr uint64_t kParentMap = 1;
constexpr uint64_t kChildMap = 2;
constexpr uint64_t kParentRangeBlockCount = kGiB / kBlockSize;

// The child has one range and no entries. Its parent has block 0 in its tail, and runs in its
// second range. Another job finishes the flattening when that range is requested.
class FlattenJobTest : public testing::Test {
 protected:
  FlattenJobTest() {
    rpc::Server& server = cluster.metadata.get_server();
    server.handle(methods::kLoadMap,
                  [this](const proto::LoadMapRequest& request) { return load_map(request.map()); });
    server.handle(methods::kLoadRange, [this](const proto::LoadRangeRequest& /*request*/) {
      is_flattened = true;
      return fail_request<proto::LoadRangeResponse>(ErrorCode::kNotFound);
    });
    server.handle(methods::kFlatten, [](const proto::FlattenRequest& /*request*/) {
      return fail_request<proto::Empty>(ErrorCode::kConflict);
    });
    job.set_map(kChildMap);
    job.set_version(1);
    job.set_map_block_count(2 * kParentRangeBlockCount);
    job.set_available_block_count(1);
  }

  template <typename Response>
  static Task<Result<Response>> fail_request(ErrorCode code) {
    co_return make_error(code, "injected failure");
  }

  Task<Result<proto::MapRoot>> load_map(uint64_t map) {
    proto::MapRoot root;
    proto::MapHeader& header = *root.mutable_header();
    header.set_version(1);
    header.add_snapshot_versions(1);
    if (map == kChildMap) {
      header.set_destaged_version(1);
      header.set_range_block_count(job.map_block_count());
      if (!is_flattened) {
        *header.mutable_parent() =
            to_proto(MapReference{FakeCluster::kShard, MapId(kParentMap), Version(1)});
      }
      co_return root;
    }
    if (!is_parent_available) {
      co_return make_error(ErrorCode::kNotLeader, "injected failure");
    }
    Chunk chunk{.id = {SessionId(1), 1}, .block_count = 1};
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      chunk.placement[index] = cluster.nodes[index].id;
    }
    header.set_range_block_count(kParentRangeBlockCount);
    *root.add_tail_chunks() = to_proto(chunk);
    append_record(*root.mutable_tail(), MapEntry{.version = Version(1),
                                                 .object = chunk.id,
                                                 .block_count = 1,
                                                 .kind = EntryKind::kChunk});
    root.add_range_indexes(1);
    co_return root;
  }

  Status run_job() {
    BlockInterval unreadable_blocks{};
    return cluster.run(run_flatten_job(cluster.io, cluster.session, job, {}, unreadable_blocks));
  }

  FakeCluster cluster;
  proto::FlattenJob job;
  bool is_flattened = false;
  bool is_parent_available = true;
};

TEST_F(FlattenJobTest, FailsIfAnotherJobFinishesWhileItCountsBlocks) {
  EXPECT_TRUE(has_error(run_job(), ErrorCode::kConflict));
  EXPECT_TRUE(is_flattened);
}

TEST_F(FlattenJobTest, FailsIfTheShardOfTheParentHasNoLeader) {
  is_parent_available = false;
  EXPECT_TRUE(has_error(run_job(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace caldera
