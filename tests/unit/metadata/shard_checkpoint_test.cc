#include "metadata/shard/checkpoint.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

using namespace std::string_literals;
using ShardCheckpointTest = ShardMachineTest;

TEST_F(ShardCheckpointTest, EncodingsMatchTheGoldenBytes) {
  proto::OpenSessionRequest request;
  request.set_owner("g");
  const std::string command = encode_command(commands::kOpenSession.type, request);
  EXPECT_EQ(command, "\x01\x01\x12\x01g"s);
  EXPECT_EQ(machine.apply(5, command), "\x00\x08\x05"s);
  EXPECT_THAT(read_pieces(*machine.capture_checkpoint()),
              testing::ElementsAre("\x01\0\0\0"
                                   "\x09\0\0\0\x0a\x07\x08\x05\x92\x03\x02\x08\x05"
                                   "\x07\0\0\0\x12\x05\x08\x05\x12\x01g"s));
}

TEST_F(ShardCheckpointTest, RestoresTheGoldenBytesOfThePreviousRelease) {
  ASSERT_TRUE(restore_pieces(machine, {"\x01\0\0\0"
                                       "\x04\0\0\0\x0a\x02\x08\x05"
                                       "\x07\0\0\0\x12\x05\x08\x05\x12\x01g"s}));
  EXPECT_EQ(get_state().sessions.get(SessionId(5)).owner, "g");
  EXPECT_TRUE(get_state().history.includes_position(5));
  EXPECT_FALSE(get_state().history.includes_position(6));
}

TEST_F(ShardCheckpointTest, ReplicasOfFormatVersion1IncludeEachOthersPositions) {
  const SessionId session = open_session();
  close_session(session);
  ShardStateMachine restored(kShard);
  ASSERT_TRUE(restore_pieces(restored, read_pieces(*machine.capture_checkpoint())));
  const History& history = restored.get_state().history;
  EXPECT_TRUE(get_state().history.includes_position(history.get_position()));
  EXPECT_TRUE(history.includes_position(get_state().history.get_position()));
}

TEST_F(ShardCheckpointTest, KeepsLabels) {
  activate_newest_format();
  open_volume(1);
  proto::SetLabelsRequest request;
  request.add_targets()->set_volume(1);
  request.add_labels()->set_key("key");
  ASSERT_TRUE(apply_command(commands::kSetLabels, request));
  ShardStateMachine restored(kShard);
  ASSERT_TRUE(restore_pieces(restored, read_pieces(*machine.capture_checkpoint())));
  EXPECT_EQ(restored.get_state().volumes.get(VolumeId(1)).attributes->labels(0).key(), "key");
}

TEST_F(ShardCheckpointTest, LongTailIsCutIntoBoundedPieces) {
  Writer writer = open_volume(1);
  ASSERT_EQ(commit_entries(writer, 1, std::vector(10'000, make_journal_entry(0, 0))), kApplied);
  const std::vector<std::string> pieces = read_pieces(*machine.capture_checkpoint());
  EXPECT_THAT(pieces, testing::Each(testing::SizeIs(testing::Le(64 * kKiB))));
  ShardStateMachine restored(kShard);
  ASSERT_TRUE(restore_pieces(restored, pieces));
  EXPECT_EQ(restored.get_state().maps.get(writer.map).tail, get_map(writer).tail);
}

TEST_F(ShardCheckpointTest, CheckpointThatViolatesAnInvariantIsRefused) {
  Writer writer = open_volume(1);
  ASSERT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kApplied);
  ASSERT_EQ(create_snapshot(1, "snapshot"), std::nullopt);
  const auto expect_violation = [&](std::string_view condition, const auto& modify_tables) {
    ShardTables tables = get_state();
    modify_tables(tables);
    const Status status = restore_pieces(machine, read_pieces(*make_checkpoint_writer(tables)));
    ASSERT_TRUE(has_error(status, ErrorCode::kCorrupt)) << condition;
    EXPECT_THAT(status.error().message, testing::HasSubstr(condition));
  };
  expect_violation("required_count", [&](ShardTables& tables) {
    tables.maps.get_mutable(writer.map).retained_versions.clear();
  });
  expect_violation("owner != nullptr", [&](ShardTables& tables) {
    tables.maps.get_mutable(writer.map).segments.clear();
  });
  expect_violation("sessions.contains",
                   [&](ShardTables& tables) { tables.sessions.erase(writer.session); });
  expect_violation("last_identifier", [](ShardTables& tables) { tables.last_identifier = 0; });
}

TEST_F(ShardCheckpointTest, KeepsTheLastIncarnationOfEachNode) {
  uint64_t index = 0;
  for (const auto& [node, incarnation] : {std::pair(7, 70), std::pair(3, 30), std::pair(7, 71)}) {
    proto::ReportMissingRequest request;
    request.mutable_announcement()->set_node(node);
    request.mutable_announcement()->set_incarnation(incarnation);
    machine.apply(++index, encode_command(commands::kMarkMissing.type, request));
  }
  ShardStateMachine restored(kShard);
  ASSERT_TRUE(restore_pieces(restored, read_pieces(*machine.capture_checkpoint())));
  EXPECT_THAT(
      restored.get_state().node_incarnations,
      testing::UnorderedElementsAre(testing::Pair(NodeId(3), 30), testing::Pair(NodeId(7), 71)));
}

TEST_F(ShardCheckpointTest, InvalidCheckpointChangesNothing) {
  open_volume(1);
  std::string bytes = read_pieces(*machine.capture_checkpoint()).at(0);
  open_volume(2);
  EXPECT_TRUE(
      has_error(restore_pieces(machine, {bytes.substr(0, bytes.size() - 1)}), ErrorCode::kCorrupt));
  bytes[0] = kNewestFormatVersion + 1;
  EXPECT_TRUE(has_error(restore_pieces(machine, {bytes}), ErrorCode::kUnsupported));
  EXPECT_EQ(get_state().volumes.size(), 2);
}

}  // namespace
}  // namespace caldera::shard_test
