// Long reads of a snapshot continue after the removal of its shard has dropped its map.
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "backup/cluster_snapshot.h"
#include "cluster/shard_move_fixture.h"
#include "management/image_export.h"
#include "management/map_scanner.h"
#include "management/metadata_groups.h"

namespace caldera::management {
namespace {

class StringSink final : public ImageSink {
 public:
  Status begin(const ExportedSnapshot& /*snapshot*/) override { return {}; }
  Status write(uint64_t /*offset*/, ByteSpan data) override {
    content += to_string_view(data);
    return {};
  }
  Status write_zeroes(uint64_t /*offset*/, uint64_t /*length*/) override { return {}; }

  std::string content;
};

class MovingSnapshotTest : public ShardMoveFixture {
 protected:
  // The client reaches no storage node, so its reads of data wait.
  void SetUp() override {
    start_with_client();
    ASSERT_TRUE(write_block(*client, 0, 'a'));
    create_snapshot("first");
    ASSERT_TRUE(write_block(*client, 1, 'b'));
    create_snapshot("second");
    destage_volume();
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      cluster->get_simulator().get_links().partition({cluster->get_client().get_name()},
                                                     {node->process.get_name()});
    }
  }

  template <typename T>
  Result<T> run_during_shard_removal(Task<Result<T>> task) {
    auto& result = cluster->get_client().create<std::optional<Result<T>>>();
    cluster->get_client().spawn(store_result(std::move(task), result));
    run_for(1s);
    execute(remove_shard, source);
    execute(wait_until_shard_empty, source);
    run_for(5s);
    EXPECT_FALSE(result);
    cluster->get_simulator().get_links().heal();
    EXPECT_TRUE(cluster->run_until([&] { return result.has_value(); }, 60s));
    return result.value();
  }
};

TEST_F(MovingSnapshotTest, DifferenceContinues) {
  const auto compare_after_delay = [](Context context) -> Task<Result<std::vector<uint64_t>>> {
    MapScanner scanner(context);
    CO_ASSIGN_OR_RETURN(const MappedDisk base, co_await scanner.load_snapshot({kVolume, "first"}));
    CO_ASSIGN_OR_RETURN(const MappedDisk target,
                        co_await scanner.load_snapshot({kVolume, "second"}));
    co_await sleep_for(40s);
    std::vector<uint64_t> changed_offsets;
    CO_RETURN_IF_ERROR(
        co_await MapScanner::compare_disks(base, target, [&](const ComparedRange& range) {
          if (range.is_changed) {
            changed_offsets.insert(changed_offsets.end(),
                                   {range.offset, range.offset + range.length});
          }
        }));
    co_return changed_offsets;
  };
  const auto offsets = run_during_shard_removal(compare_after_delay(cluster->make_context()));
  ASSERT_TRUE(offsets) << offsets.error().message;
  EXPECT_THAT(*offsets, testing::ElementsAre(kBlockSize, 2 * kBlockSize));
}

TEST_F(MovingSnapshotTest, ExportContinues) {
  auto& sink = cluster->get_client().create<StringSink>();
  const auto byte_count =
      run_during_shard_removal(export_image(cluster->make_context(), "volume@second", sink,
                                            {.report_progress = [](uint64_t, uint64_t) {}}));
  ASSERT_TRUE(byte_count) << byte_count.error().message;
  EXPECT_EQ(sink.content, make_block('a') + make_block('b'));
}

TEST_F(MovingSnapshotTest, BackupContinues) {
  proto::Target target;
  target.set_volume(get_identifier(kVolume).value);
  target.set_snapshot("second");
  const auto read_snapshot = [](ClusterClient* cluster_client, ShardId shard,
                                proto::Target snapshot) -> Task<Result<std::string>> {
    ObjectIo io(*cluster_client);
    backup::SnapshotReaders readers(io, 10min);
    CO_ASSIGN_OR_RETURN(const auto reader,
                        co_await backup::open_cluster_snapshot(readers, shard, snapshot));
    const std::vector<BlockInterval> extents{{0, 2}};
    co_return co_await reader->read_blocks(extents);
  };
  const auto data =
      run_during_shard_removal(read_snapshot(&cluster->make_context().cluster, source, target));
  ASSERT_TRUE(data) << data.error().message;
  EXPECT_EQ(*data, make_block('a') + make_block('b'));
}

}  // namespace
}  // namespace caldera::management
