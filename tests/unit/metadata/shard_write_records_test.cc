#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

TEST_F(ShardMachineTest, WriteRecordsNeedFormatVersion3AndSurviveACheckpoint) {
  const Writer writer = open_volume(1);
  const auto commit_record = [&](Version base_version, const WriteRecord& record) {
    CommitBuilder builder(kShard, writer.session);
    builder.add_map({.map = writer.map, .epoch = writer.lease.epoch, .base_version = base_version},
                    nullptr, {}, {&record, 1}, writer.lease.attachment);
    builder.add_entry({.block_count = 1, .kind = EntryKind::kZero});
    apply_entry(builder.finish(0));
  };
  proto::ActivateFormatRequest request;
  request.set_format_version(kFormatVersion2);
  ASSERT_TRUE(apply_command(commands::kActivateFormat, request));
  commit_record(writer.version, {.id = {1, 0}});
  request.set_format_version(kFormatVersion3);
  ASSERT_TRUE(apply_command(commands::kActivateFormat, request));
  const WriteRecord expected_record{.id = {1, 1}};
  commit_record(writer.version + 1, expected_record);
  commit_record(writer.version + 3, {.id = {1, 2}});  // Out of order.
  ASSERT_EQ(get_map(writer).version, writer.version + 2);

  ShardStateMachine restored(kShard);
  ASSERT_TRUE(restore_pieces(restored, read_pieces(*machine.capture_checkpoint())));
  const AttachmentState& attachment = restored.get_state().attachments.get(writer.lease.attachment);
  EXPECT_EQ(attachment.write_records.encode_all_records(),
            to_string_view(get_record_bytes(expected_record)));
}

}  // namespace
}  // namespace caldera::shard_test
