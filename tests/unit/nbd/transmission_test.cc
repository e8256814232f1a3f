#include "unit/nbd/server_fixture.h"

namespace caldera::nbd {
namespace {

using namespace std::string_literals;
using TransmissionTest = ServerFixture;

TEST_F(TransmissionTest, UnalignedModificationsReadBack) {
  TestClient client = open_export();
  EXPECT_EQ(client.call_write(4093, "abcdefgh", kCommandFua), ReplyError::kNone);
  EXPECT_EQ(client.call_command(Command::kTrim, 4094, 1), ReplyError::kNone);
  EXPECT_EQ(client.call_command(Command::kWriteZeroes, 4096, 2, kCommandNoHole | kCommandFastZero),
            ReplyError::kNone);
  EXPECT_EQ(client.call_command(Command::kRead, 4093, 8), ReplyError::kNone);
  EXPECT_EQ(client.receive_bytes(8).value(), "a\0c\0\0fgh"s);
}

TEST_F(TransmissionTest, LargestPayloadReadsBack) {
  TestClient client = open_export();
  const Buffer data = simulator.get_random().draw_buffer(kMaxPayloadSize);
  EXPECT_EQ(client.call_write(1, to_string_view(data.get_bytes())), ReplyError::kNone);
  EXPECT_EQ(client.call_command(Command::kRead, 1, kMaxPayloadSize), ReplyError::kNone);
  EXPECT_TRUE(client.receive_bytes(kMaxPayloadSize).value() == to_string_view(data.get_bytes()));
  EXPECT_EQ(client.call_command(Command::kTrim, 0, kDiskSize), ReplyError::kNone);
}

TEST_F(TransmissionTest, RequestMayArriveInSingleBytes) {
  TestClient client = open_export();
  for (const char byte :
       encode_records(RequestHeader{.type = 1, .cookie = 9, .offset = 5, .length = 2}) + "hi") {
    client.send_bytes({&byte, 1});
    simulator.run_for(10ms);
  }
  EXPECT_EQ(client.receive_simple_reply(9), ReplyError::kNone);
  EXPECT_EQ(disk.contents.substr(5, 2), "hi");
}

TEST_F(TransmissionTest, StructuredReadHasOneChunk) {
  TestClient client = open_export(true);
  client.call_write(2, "data");
  uint64_t cookie = client.send_request(Command::kRead, 2, 4, kCommandDontFragment);
  EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kOffsetData), "\0\0\0\0\0\0\0\2data"s);
  cookie = client.send_request(Command::kRead, kDiskSize, 1);
  EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kError), "\0\0\0\x16\0\0"s);
}

TEST_F(TransmissionTest, BlockStatusMergesAndClipsExtents) {
  TestClient client = open_export(true);
  client.call_write(10, "data");
  const BigUint32 context = kAllocationContextId;
  const uint32_t hole = kExtentHole | kExtentZero;
  uint64_t cookie = client.send_request(Command::kBlockStatus, 0, 20);
  EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kBlockStatus),
            encode_records(context, ExtentDescriptor{10, hole}, ExtentDescriptor{4, 0},
                           ExtentDescriptor{6, hole}));
  cookie = client.send_request(Command::kBlockStatus, 11, 20, kCommandRequestOne);
  EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kBlockStatus),
            encode_records(context, ExtentDescriptor{3, 0}));
}

TEST_F(TransmissionTest, InvalidRequestsDoNotReachTheDevice) {
  TestClient client = open_export();
  EXPECT_EQ(client.call_write(kDiskSize - 1, "ab"), ReplyError::kNoSpace);
  EXPECT_EQ(client.call_write(UINT64_MAX, "ab"), ReplyError::kNoSpace);
  EXPECT_EQ(client.call_write(0, ""), ReplyError::kInvalid);
  EXPECT_EQ(client.call_write(0, "ab", kCommandNoHole), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command::kWriteZeroes, kDiskSize, 1), ReplyError::kNoSpace);
  EXPECT_EQ(client.call_command(Command::kTrim, kDiskSize, 1), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command::kRead, kDiskSize - 1, 2), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command::kRead, 0, kMaxPayloadSize + 1), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command::kRead, 0, 1, kCommandDontFragment), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command::kBlockStatus, 0, 1), ReplyError::kInvalid);
  EXPECT_EQ(client.call_command(Command{99}, 0, 1), ReplyError::kInvalid);
  EXPECT_EQ(disk.started_count, 0);
}

TEST_F(TransmissionTest, ReadOnlyExportRejectsModifications) {
  disk.info.is_read_only = true;
  TestClient client = open_export();
  EXPECT_EQ(client.call_write(0, "ab"), ReplyError::kPermission);
  EXPECT_EQ(client.call_command(Command::kTrim, 0, 1), ReplyError::kPermission);
  EXPECT_EQ(client.call_command(Command::kWriteZeroes, 0, 1), ReplyError::kPermission);
  EXPECT_EQ(client.call_command(Command::kFlush, 0, 0), ReplyError::kNone);
}

TEST_F(TransmissionTest, DeviceErrorsBecomeProtocolErrors) {
  TestClient client = open_export();
  for (const auto& [code, expected] : {std::pair(ErrorCode::kFenced, ReplyError::kPermission),
                                       {ErrorCode::kPermissionDenied, ReplyError::kPermission},
                                       {ErrorCode::kNoSpace, ReplyError::kNoSpace},
                                       {ErrorCode::kDataLost, ReplyError::kIo}}) {
    disk.injected_error = code;
    EXPECT_EQ(client.call_write(0, "ab"), expected);
    EXPECT_EQ(client.call_command(Command::kRead, 0, 2), expected);
  }
}

TEST_F(TransmissionTest, UnknownOutcomeClosesTheConnectionWithoutReply) {
  TestClient client = open_export();
  disk.injected_error = ErrorCode::kUnavailable;
  client.send_write(0, "ab");
  EXPECT_TRUE(client.is_closed_by_server());
}

TEST_F(TransmissionTest, FramingErrorsCloseTheConnection) {
  TestClient oversized = open_export();
  oversized.send_request(Command::kWrite, 0, kMaxPayloadSize + 1);
  EXPECT_TRUE(oversized.is_closed_by_server());
  TestClient wrong_magic = open_export();
  wrong_magic.send_bytes(std::string(sizeof(RequestHeader), 'x'));
  EXPECT_TRUE(wrong_magic.is_closed_by_server());
}

TEST_F(TransmissionTest, FlushOvertakesAndDisconnectAwaitsAPendingWrite) {
  TestClient client = open_export();
  disk.latency = 1min;
  const uint64_t cookie = client.send_write(0, "ab");
  EXPECT_EQ(client.call_command(Command::kFlush, 0, 0), ReplyError::kNone);
  client.send_request(Command::kDisconnect, 0, 0);
  EXPECT_EQ(client.receive_simple_reply(cookie), ReplyError::kNone);
  EXPECT_TRUE(client.is_closed_by_server());
  EXPECT_TRUE(outcomes.empty());  // The server waits for the client to close, up to a timeout.
  simulator.run_for(2 * limits.stall_timeout);
  EXPECT_TRUE(outcomes.at(0));
}

TEST_F(TransmissionTest, LostConnectionCancelsRequestsAndReturnsTheirMemory) {
  disk.latency = 1min;
  {
    TestClient client = open_export();
    client.send_write(0, "ab");
    ASSERT_TRUE(simulator.run_until([&] { return disk.started_count == 1; }));
  }
  simulator.run_for(2min);
  EXPECT_EQ(disk.contents[0], '\0');
  EXPECT_TRUE(shared_memory.try_acquire(UINT64_MAX));
}

TEST_F(TransmissionTest, RequestsAndBytesInFlightAreBounded) {
  limits.max_in_flight_requests = 4;
  limits.max_in_flight_bytes = 100;
  disk.latency = 1min;
  for (const auto& [length, expected_count] : {std::pair(1, 4), std::pair(40, 2)}) {
    disk.started_count = 0;
    TestClient client = open_export();
    for (int index = 0; index < 8; ++index) {
      client.send_write(0, std::string(length, 'x'));
    }
    simulator.run_for(1s);
    EXPECT_EQ(disk.started_count, expected_count);
    for (uint64_t cookie = 1; cookie <= 8; ++cookie) {
      EXPECT_EQ(client.receive_simple_reply(cookie), ReplyError::kNone);
    }
  }
}

TEST_F(TransmissionTest, StalledClientIsDisconnectedOnlyWhenAnotherNeedsItsMemory) {
  // After the header, the client neither sends the write's payload nor receives the read's.
  for (const Command command : {Command::kWrite, Command::kRead}) {
    outcomes.clear();
    {
      TestClient stalled = open_export();
      TestClient other = open_export();
      stalled.send_request(command, 0, kMaxPayloadSize);
      simulator.run_for(10 * limits.stall_timeout);
      EXPECT_TRUE(outcomes.empty());

      const Instant start_time = simulator.get_time();
      EXPECT_EQ(other.call_write(0, "ab"), ReplyError::kNone);
      EXPECT_LT(simulator.get_time() - start_time, 2 * limits.stall_timeout);
      EXPECT_TRUE(has_error(outcomes.at(0), ErrorCode::kTimeout));
    }
    simulator.run_for(1s);
  }
}

}  // namespace
}  // namespace caldera::nbd
