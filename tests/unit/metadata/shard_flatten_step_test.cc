#include <gtest/gtest-spi.h>

#include "metadata/shard/queries.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardFlattenStepTest : public ShardMachineTest {
 protected:
  void SetUp() override {
    proto::CreateVolumesRequest request = make_create_request(2);
    *request.mutable_items(0)->mutable_parent() =
        to_proto(MapReference{ShardId(7), MapId(1), Version(5)});
    ASSERT_EQ(get_error_code(apply_command(commands::kCreateVolumes, request)), std::nullopt);
    writer = open_volume(2);
    ASSERT_EQ(get_error_code(apply_command(commands::kFlattenVolumes, make_targets_request(2))),
              std::nullopt);
  }

  proto::FlattenRequest make_edit(uint64_t first_offset, uint64_t end_offset) const {
    proto::FlattenRequest edit;
    edit.set_session(writer.session.value);
    edit.set_map(writer.map.value);
    edit.set_first_block_offset(first_offset);
    edit.set_end_block_offset(end_offset);
    return edit;
  }

  Result<proto::Empty> add_run(uint64_t first_offset, uint64_t end_offset) {
    proto::FlattenRequest edit = make_edit(first_offset, end_offset);
    *edit.mutable_addition()->add_chunks() = to_proto(make_chunk({writer.session, ++sequence}));
    *edit.mutable_addition()->add_runs() = to_proto(make_run(0, 1));
    return apply_command(commands::kFlatten, edit);
  }

  Result<proto::Empty> merge_run(uint64_t first_offset, uint64_t end_offset) {
    proto::FlattenRequest edit = make_edit(first_offset, end_offset);
    proto::CompactRequest& merge = *edit.mutable_merge();
    merge.set_map(writer.map.value);
    *merge.add_input_runs() = *merge.mutable_output_run() = to_proto(make_run(0, 1));
    *merge.add_added_chunks() = to_proto(make_chunk({writer.session, ++sequence}));
    return apply_command(commands::kFlatten, edit);
  }

  Writer writer;
  uint64_t sequence = 0;
};

TEST_F(ShardFlattenStepTest, RequiresFormatVersion3) {
  EXPECT_FALSE(add_run(0, 4));
  EXPECT_TRUE(get_map(writer).ranges.empty());
}

TEST_F(ShardFlattenStepTest, AcceptsOnlyTheNextStepAcrossACheckpoint) {
  activate_newest_format();
  ASSERT_TRUE(add_run(0, 4));
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_TRUE(has_error(add_run(0, 0), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(apply_command(commands::kFlatten, make_edit(0, 0)), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(add_run(4, 8), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(merge_run(4, 8));
  EXPECT_TRUE(has_error(merge_run(4, 8), ErrorCode::kConflict));
  ASSERT_TRUE(merge_run(8, 0));
  EXPECT_EQ(get_map(writer).flattening.value().next_range_index, 1);
  EXPECT_EQ(get_map(writer).ranges.get(0).chunks.size(), 3);
}

// An expected failure. The leader can propose a narrowing while the flattening's entry is in
// flight.
TEST_F(ShardFlattenStepTest, VolumeReportsAFlatteningThatPrecedesANarrowing) {
  activate_newest_format();
  const auto is_flattening = [&] {
    proto::GetVolumesRequest request;
    request.add_volumes(2);
    return queries::get_volumes(get_state(), request).value().volumes(0).is_flattening();
  };
  ASSERT_TRUE(is_flattening());
  proto::shard_log::ResizeRanges narrowing;
  narrowing.set_volume(2);
  narrowing.set_map(writer.map.value);
  narrowing.set_range_block_count(8);
  ASSERT_TRUE(apply_command(commands::kResizeRanges, narrowing));

  ASSERT_TRUE(get_map(writer).flattening);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_flattening()), "is_flattening");
}

}  // namespace
}  // namespace caldera::shard_test
