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

TEST_F(TransmissionTest, BlockStatusOfOneExtentScansInProportionToIt) {
  TestClient client = open_export(true);
  for (const uint32_t length : {4 * kKiB, 100 * kKiB + 1}) {
    client.call_write(0, std::string(length, 'x'));
    disk.accessed_bytes = 0;
    const uint64_t cookie =
        client.send_request(Command::kBlockStatus, 0, 4 * kMiB, kCommandRequestOne);
    EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kBlockStatus),
              encode_records(BigUint32(kAllocationContextId), ExtentDescriptor{length, 0}));
    EXPECT_LE(disk.accessed_bytes, 8 * length);
  }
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
  simulator.run_for(2 * kCloseTimeout);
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
  EXPECT_EQ(limits.memory->writes.get_used_bytes(), 0);
}

TEST_F(TransmissionTest, RequestsAndBytesInFlightAreBounded) {
  limits.max_in_flight_requests = 4;
  limits.memory = std::make_shared<MemoryBudget>(0);
  disk.latency = 1min;
  for (const auto& [length, expected_count] : {std::pair(1, 4), std::pair(1 << 19, 2)}) {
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

TEST_F(TransmissionTest, StalledClientIsDisconnectedOnlyUnderMemoryPressure) {
  TestClient other = open_export();
  // After the header, the client neither sends the write's payload nor receives the read's.
  for (const Command command : {Command::kWrite, Command::kRead}) {
    outcomes.clear();
    TestClient stalled = open_export();
    stalled.send_request(command, 0, kMaxPayloadSize);
    simulator.run_for(10 * limits.stall_timeout);
    EXPECT_TRUE(outcomes.empty());

    MemoryPool& pool = command == Command::kRead ? limits.memory->reads : limits.memory->writes;
    pool.add_usage(kGiB);
    const Instant start_time = simulator.get_time();
    EXPECT_EQ(other.call_write(0, "ab"), ReplyError::kNone);
    EXPECT_LT(simulator.get_time() - start_time, 1s);
    simulator.run_for(limits.stall_timeout + 1s);
    EXPECT_TRUE(has_error(outcomes.at(0), ErrorCode::kTimeout));
    EXPECT_EQ(pool.get_used_bytes(), kGiB);
  }
}

TEST_F(TransmissionTest, SlowClientStaysConnectedUnderMemoryPressure) {
  limits.memory->reads.add_usage(kGiB);
  limits.memory->writes.add_usage(kGiB);
  TestClient client = open_export();
  const uint64_t cookie = client.send_request(Command::kWrite, 0, 8);
  for (int index = 0; index < 8; ++index) {
    simulator.run_for(limits.stall_timeout / 2);
    client.send_bytes("x");
  }
  EXPECT_EQ(client.receive_simple_reply(cookie), ReplyError::kNone);
  client.send_request(Command::kRead, 0, kMaxPayloadSize);
  for (int index = 0; index < 16; ++index) {
    simulator.run_for(limits.stall_timeout / 2);
    ASSERT_TRUE(client.receive_bytes(128 * kKiB));
  }
  EXPECT_TRUE(outcomes.empty());
}

TEST_F(TransmissionTest, LargestRequestsNeedOnlyTheGuaranteedMemory) {
  limits.memory = std::make_shared<MemoryBudget>(0);
  disk.latency = 1ms;
  TestClient client = open_export();
  const Buffer data = simulator.get_random().draw_buffer(kMaxPayloadSize);
  EXPECT_EQ(client.call_write(1, to_string_view(data.get_bytes())), ReplyError::kNone);
  EXPECT_EQ(client.call_command(Command::kRead, 1, kMaxPayloadSize), ReplyError::kNone);
  // These replies must not interrupt the data of the read.
  const uint64_t flush_cookie = client.send_request(Command::kFlush, 0, 0);
  const uint64_t write_cookie = client.send_write(0, "x");
  simulator.run_for(1s);
  EXPECT_LE(limits.memory->reads.get_used_bytes(), 2 * kMiB);
  EXPECT_TRUE(client.receive_bytes(kMaxPayloadSize).value() == to_string_view(data.get_bytes()));
  EXPECT_EQ(client.receive_simple_reply(flush_cookie), ReplyError::kNone);
  EXPECT_EQ(client.receive_simple_reply(write_cookie), ReplyError::kNone);
  EXPECT_EQ(limits.memory->reads.get_used_bytes(), 0);
}

TEST_F(TransmissionTest, StalledWritesUseABoundedReserve) {
  limits.memory->writes.add_usage(300 * kMiB);
  disk.latency = 1h;
  TestClient client = open_export();
  client.send_write(0, std::string(kMaxPayloadSize, 'x'));
  simulator.run_for(500ms);
  EXPECT_EQ(disk.started_count, 1);
  simulator.run_for(1min);
  EXPECT_EQ(disk.started_count, 6);  // 1 MiB, plus a sixteenth of the 78 MiB that remain of 384.
}

TEST_F(TransmissionTest, UnreadStatusRepliesStopTheParser) {
  TestClient client = open_export();
  for (int index = 0; index < 200'000; ++index) {
    client.send_request(Command::kFlush, 0, 0);
  }
  simulator.run_for(1min);
  EXPECT_GT(client.get_unsent_bytes(), 0);
}

TEST_F(TransmissionTest, FailureOfALaterSliceFailsTheRequestButNotWithPermissionError) {
  TestClient client = open_export();
  const std::string data(4 * kMaxOperationSize, 'x');
  disk.injected_error = ErrorCode::kFenced;
  EXPECT_EQ(client.call_write(0, data), ReplyError::kPermission);
  EXPECT_EQ(disk.started_count, 1);
  disk.error_offset = 2 * kMaxOperationSize;
  disk.injected_error = ErrorCode::kDataLost;
  EXPECT_EQ(client.call_command(Command::kRead, 0, kMaxPayloadSize), ReplyError::kIo);
  disk.injected_error = ErrorCode::kPermissionDenied;
  EXPECT_EQ(client.call_write(0, data), ReplyError::kIo);
  disk.injected_error = ErrorCode::kFenced;
  client.send_write(0, data);
  EXPECT_TRUE(client.is_closed_by_server());
}

TEST_F(TransmissionTest, FailureOfAPartlySentReadClosesTheConnection) {
  limits.memory = std::make_shared<MemoryBudget>(0);
  TestClient client = open_export();
  disk.error_offset = 3 * kMaxOperationSize;
  disk.injected_error = ErrorCode::kDataLost;
  EXPECT_EQ(client.call_command(Command::kRead, 0, 4 * kMaxOperationSize), ReplyError::kNone);
  EXPECT_FALSE(client.receive_bytes(4 * kMaxOperationSize));
  EXPECT_TRUE(has_error(outcomes.at(0), ErrorCode::kDataLost));
}

// Returns the data of a structured reply to a read at offset 0, and the type of its last chunk.
std::pair<std::string, ChunkType> receive_read_chunks(TestClient& client) {
  for (std::string data;;) {
    const auto header = client.receive_record<ChunkHeader>();
    const ChunkType type{header.type.value()};
    const std::string payload = client.receive_bytes(header.length).value();
    if (type == ChunkType::kOffsetData) {
      EXPECT_EQ(load_record<BigUint64>(to_bytes(payload)), data.size());
      data += payload.substr(sizeof(BigUint64));
    }
    if (header.flags == kChunkDone) {
      return {data, type};
    }
  }
}

TEST_F(TransmissionTest, FailureOfAPartlySentStructuredReadIsReported) {
  limits.memory = std::make_shared<MemoryBudget>(0);
  TestClient client = open_export(/*uses_extensions=*/true);
  disk.contents[kMaxOperationSize] = disk.contents[3 * kMaxOperationSize - 1] = 'x';
  disk.error_offset = 3 * kMaxOperationSize;
  disk.injected_error = ErrorCode::kDataLost;
  client.send_request(Command::kRead, 0, 5 * kMaxOperationSize);
  EXPECT_EQ(receive_read_chunks(client).second, ChunkType::kError);

  client.send_request(Command::kRead, 0, 3 * kMaxOperationSize);
  const auto [data, last_type] = receive_read_chunks(client);
  EXPECT_EQ(last_type, ChunkType::kOffsetData);
  EXPECT_TRUE(data == disk.contents.substr(0, 3 * kMaxOperationSize));

  const uint64_t cookie =
      client.send_request(Command::kRead, 0, 3 * kMaxOperationSize, kCommandDontFragment);
  EXPECT_TRUE(client.receive_chunk(cookie, ChunkType::kOffsetData).substr(sizeof(BigUint64)) ==
              data);
}

}  // namespace
}  // namespace caldera::nbd
