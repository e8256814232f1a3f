#include "unit/nbd/server_fixture.h"

namespace caldera::nbd {
namespace {

using namespace std::string_literals;

class NegotiationTest : public ServerFixture {
 protected:
  NegotiationTest() { client.exchange_greeting(); }

  TestClient client = connect_client();
};

TEST_F(NegotiationTest, GoReportsSizeFlagsAndBlockSizes) {
  const auto replies = client.select_export(kExportName);
  ASSERT_EQ(replies.size(), 3);
  EXPECT_EQ(replies[0].payload, "\0\0\0\0\0\0\x02\x80\0\0\x08\x6d"s);
  EXPECT_EQ(replies[1].payload, "\0\3\0\0\0\1\0\0\x10\0\2\0\0\0"s);
  EXPECT_EQ(replies[2].type, OptionReply::kAck);
}

TEST_F(NegotiationTest, InfoDescribesReadOnlyExportAndKeepsNegotiating) {
  disk.info.is_read_only = true;
  disk.info.allows_multiple_connections = true;
  const auto replies = client.call_option(
      Option::kInfo, encode_string(kExportName) + encode_records(BigUint16(1), BigUint16(2)));
  ASSERT_EQ(replies.size(), 4);
  EXPECT_TRUE(replies[0].payload.ends_with("\x01\x0f"));
  EXPECT_EQ(replies[2].payload, "\0\2memory"s);
  EXPECT_EQ(client.select_export(kExportName).back().type, OptionReply::kAck);
  EXPECT_EQ(client.call_command(Command::kFlush, 0, 0), ReplyError::kNone);
}

TEST_F(NegotiationTest, UnknownExportGetsTheOpenersMessageAndMayRetry) {
  const auto replies = client.select_export("other");
  EXPECT_EQ(replies.back().type, OptionReply::kErrorUnknown);
  EXPECT_EQ(replies.back().payload, "no such attachment");
  EXPECT_EQ(client.select_export(kExportName).back().type, OptionReply::kAck);
}

TEST_F(NegotiationTest, ExportNameReplyIsPaddedUnlessTheClientDeclined) {
  TestClient old_client = connect_client();
  old_client.exchange_greeting(kHandshakeFixedNewstyle);
  for (auto [peer, padding_size] : {std::pair(&client, 0), std::pair(&old_client, 124)}) {
    peer->send_option(Option::kExportName, kExportName);
    EXPECT_EQ(peer->receive_record<ExportDescriptor>().size, kDiskSize);
    EXPECT_EQ(peer->receive_bytes(padding_size).value(), std::string(padding_size, '\0'));
    EXPECT_EQ(peer->call_command(Command::kFlush, 0, 0), ReplyError::kNone);
  }
}

TEST_F(NegotiationTest, UnknownExportNameClosesTheConnection) {
  client.send_option(Option::kExportName, "other");
  EXPECT_TRUE(client.is_closed_by_server());
}

TEST_F(NegotiationTest, ListRevealsNoExport) {
  const auto replies = client.call_option(Option::kList);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(replies[0].type, OptionReply::kAck);
}

TEST_F(NegotiationTest, UnsupportedAndMalformedOptionsKeepTheConnection) {
  EXPECT_EQ(client.call_option(Option{11}, "x")[0].type, OptionReply::kErrorUnsupported);
  for (const Option option : {Option::kList, Option::kStructuredReply, Option::kGo, Option::kInfo,
                              Option::kListMetaContext}) {
    EXPECT_EQ(client.call_option(option, "\0\0\0\x09name"s)[0].type, OptionReply::kErrorInvalid);
  }
  EXPECT_EQ(client.select_export(kExportName).back().type, OptionReply::kAck);
}

TEST_F(NegotiationTest, AbortIsAcknowledged) {
  EXPECT_EQ(client.call_option(Option::kAbort)[0].type, OptionReply::kAck);
  EXPECT_TRUE(client.is_closed_by_server());
}

TEST_F(NegotiationTest, OnlyTheAllocationContextExists) {
  EXPECT_EQ(client.select_context(kExportName, kAllocationContextName)[0].type,
            OptionReply::kErrorInvalid);
  client.call_option(Option::kStructuredReply);
  const auto listed =
      client.call_option(Option::kListMetaContext, encode_records(BigUint32(0), BigUint32(0)));
  EXPECT_EQ(listed[0].payload, "\0\0\0\0base:allocation"s);
  EXPECT_EQ(client.select_context(kExportName, "base:").size(), 1);
  EXPECT_EQ(client.select_context(kExportName, kDirtyBitmapContextPrefix).size(), 1);
  EXPECT_EQ(client.select_context(kExportName, kAllocationContextName)[0].payload,
            "\0\0\0\1base:allocation"s);
}

TEST_F(NegotiationTest, ContextOfAnotherExportDoesNotEnableBlockStatus) {
  client.call_option(Option::kStructuredReply);
  client.select_context("other", kAllocationContextName);
  client.select_export(kExportName);
  const uint64_t cookie = client.send_request(Command::kBlockStatus, 0, 512);
  EXPECT_EQ(client.receive_chunk(cookie, ChunkType::kError), "\0\0\0\x16\0\0"s);
}

TEST_F(NegotiationTest, ProtocolViolationsCloseTheConnection) {
  client.send_bytes(encode_records(OptionHeader{.option = 7, .length = 1U << 30}));
  EXPECT_TRUE(client.is_closed_by_server());

  TestClient wrong_magic = connect_client();
  wrong_magic.exchange_greeting();
  wrong_magic.send_bytes("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(wrong_magic.is_closed_by_server());

  TestClient wrong_flags = connect_client();
  wrong_flags.exchange_greeting(1 << 7);
  EXPECT_TRUE(wrong_flags.is_closed_by_server());

  ASSERT_EQ(outcomes.size(), 3);
  for (const Status& outcome : outcomes) {
    EXPECT_TRUE(has_error(outcome, ErrorCode::kInvalidArgument));
  }
}

TEST_F(NegotiationTest, SilentClientTimesOut) {
  EXPECT_TRUE(client.is_closed_by_server());
  EXPECT_TRUE(has_error(outcomes.at(0), ErrorCode::kTimeout));
}

TEST_F(NegotiationTest, RepeatedOptionsDoNotExtendTheTimeout) {
  for (int index = 0; index < 3; ++index) {
    client.select_export(kExportName, Option::kInfo);
    simulator.run_for(limits.handshake_timeout * 2 / 5);
  }
  EXPECT_TRUE(has_error(outcomes.at(0), ErrorCode::kTimeout));
}

TEST_F(NegotiationTest, SlowOpenerDoesNotCountTowardsTheTimeout) {
  open_latency = 10 * limits.handshake_timeout;
  EXPECT_EQ(client.select_export(kExportName, Option::kInfo).back().type, OptionReply::kAck);
  EXPECT_EQ(client.select_export(kExportName).back().type, OptionReply::kAck);
}

}  // namespace
}  // namespace caldera::nbd
