#include <gtest/gtest.h>

#include "raft/write_record.h"

namespace caldera::raft {
namespace {

std::string encode_sample_record() {
  Write write{.first_index = 5, .entries = {Entry(3, EntryType::kCommand, "abc")}};
  write.hard_state.set_replica_id(0x11);
  write.hard_state.set_term(3);
  write.hard_state.set_voted_for(0x22);
  return encode_write_header(2, write).append(
      to_string_view(write.entries[0].get_encoded().get_bytes()));
}

TEST(RaftFormat, WriteRecordHasGoldenBytes) {
  const std::string record = encode_sample_record();
  EXPECT_EQ(
      fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(record.begin(), record.end()), "")),
      "1c000000"
      "080110021a1409110000000000000010031922000000000000002005"
      "7a182016"
      "01000000"
      "0300000000000000"
      "0300000000000000"
      "616263");
  const Result<GroupWrite> parsed = parse_write_record(to_bytes(record));
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->group, 2);
  EXPECT_EQ(parsed->write.first_index, 5);
  EXPECT_EQ(parsed->write.entries.at(0).get_data(), "abc");
}

TEST(RaftFormat, DamagedOrTruncatedEntryIsRejected) {
  const std::string encoded(
      to_string_view(Entry(3, EntryType::kCommand, "abc").get_encoded().get_bytes()));
  for (size_t offset = 1; offset < encoded.size(); ++offset) {
    std::string damaged = encoded;
    damaged[offset] ^= 1;
    EXPECT_TRUE(has_error(Entry::parse_all(to_bytes(damaged)), ErrorCode::kCorrupt));
    EXPECT_TRUE(has_error(Entry::parse_all(to_bytes(encoded).first(offset)), ErrorCode::kCorrupt));
  }
}

TEST(RaftFormat, UnknownVersionIsNotTreatedAsDamage) {
  std::string record = encode_sample_record();
  record[5] = 2;
  EXPECT_TRUE(has_error(parse_write_record(to_bytes(record)), ErrorCode::kUnsupported));
}

TEST(RaftFormat, TruncatedMessagesAreRejected) {
  const Entry entry(3, EntryType::kCommand, "abc");
  std::string encoded;
  encode_message(
      2, {.header = {.term = 3}, .body = AppendRequest{.is_admitted = 1}, .entries = {entry}},
      encoded);
  Message message;
  const auto decode = [&](ByteSpan bytes, ByteSpan entry_bytes) {
    return decode_message(bytes, entry_bytes, message);
  };
  const ByteSpan entry_bytes = entry.get_encoded().get_bytes();
  EXPECT_FALSE(decode(to_bytes(encoded).first(encoded.size() - 1), entry_bytes));
  EXPECT_FALSE(decode(to_bytes(encoded), entry_bytes.first(entry_bytes.size() - 1)));
  EXPECT_FALSE(decode(to_bytes(std::string(encoded.size(), '\xff')), entry_bytes));
  ASSERT_EQ(decode(to_bytes(encoded), entry_bytes).value(), 2);
  EXPECT_EQ(message.header.term, 3);
  EXPECT_EQ(std::get<AppendRequest>(message.body).is_admitted, 1);
  EXPECT_EQ(message.entries.at(0).get_data(), "abc");
}

}  // namespace
}  // namespace caldera::raft
