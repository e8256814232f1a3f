#pragma once

#include <gtest/gtest.h>

#include "nbd/wire.h"
#include "support/simulator.h"

namespace caldera::nbd {

template <Record... Records>
std::string encode_records(const Records&... records) {
  std::string bytes;
  (append_record(bytes, records), ...);
  return bytes;
}

inline std::string encode_string(std::string_view text) {
  return encode_records(BigUint32(text.size())).append(text);
}

// A blocking client: each call runs the simulation until it is done.
class TestClient {
 public:
  struct Reply {
    OptionReply type;
    std::string payload;
  };

  TestClient(Process& process, const Address& address)
      : process_(process),
        stream_(process.run(process.get_runtime().network.connect(address)).value()) {}

  void send_bytes(std::string_view bytes) {
    process_.execute([&] { stream_->write(Buffer::copy_from(to_bytes(bytes))); });
  }

  Result<std::string> receive_bytes(size_t size) {
    std::string bytes(size, '\0');
    RETURN_IF_ERROR(process_.run(stream_->read_exactly(std::as_writable_bytes(std::span(bytes)))));
    return bytes;
  }

  template <Record T>
  T receive_record() {
    return load_record<T>(to_bytes(receive_bytes(sizeof(T)).value()));
  }

  size_t get_unsent_bytes() const { return stream_->get_queued_bytes(); }
  bool is_closed_by_server() { return !receive_bytes(1); }

  void exchange_greeting(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
    EXPECT_EQ(receive_bytes(sizeof(Greeting)).value(), std::string("NBDMAGICIHAVEOPT\0\3", 18));
    send_bytes(encode_records(BigUint32(flags)));
  }

  void send_option(Option option, std::string_view payload = {}) {
    const OptionHeader header{.option = std::to_underlying(option), .length = payload.size()};
    send_bytes(encode_records(header).append(payload));
  }

  // Returns the replies up to the first that ends the option.
  std::vector<Reply> call_option(Option option, std::string_view payload = {}) {
    send_option(option, payload);
    std::vector<Reply> replies;
    do {
      const auto header = receive_record<OptionReplyHeader>();
      EXPECT_EQ(header.magic, kOptionReplyMagic);
      EXPECT_EQ(header.option, std::to_underlying(option));
      replies.push_back({OptionReply{header.type.value()}, receive_bytes(header.length).value()});
    } while (replies.back().type == OptionReply::kInfo ||
             replies.back().type == OptionReply::kMetaContext);
    return replies;
  }

  std::vector<Reply> select_export(std::string_view name, Option option = Option::kGo) {
    return call_option(option, encode_string(name) + encode_records(BigUint16(0)));
  }

  std::vector<Reply> select_context(std::string_view export_name, std::string_view query) {
    return call_option(
        Option::kSetMetaContext,
        encode_string(export_name) + encode_records(BigUint32(1)) + encode_string(query));
  }

  // Returns the cookie.
  uint64_t send_request(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    send_bytes(encode_records(RequestHeader{.flags = flags,
                                            .type = std::to_underlying(command),
                                            .cookie = ++last_cookie_,
                                            .offset = offset,
                                            .length = length}));
    return last_cookie_;
  }

  uint64_t send_write(uint64_t offset, std::string_view data, uint16_t flags = 0) {
    const uint64_t cookie = send_request(Command::kWrite, offset, data.size(), flags);
    send_bytes(data);
    return cookie;
  }

  ReplyError receive_simple_reply(uint64_t expected_cookie) {
    const auto header = receive_record<SimpleReplyHeader>();
    EXPECT_EQ(header.magic, kSimpleReplyMagic);
    EXPECT_EQ(header.cookie, expected_cookie);
    return ReplyError{header.error.value()};
  }

  ReplyError call_command(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    return receive_simple_reply(send_request(command, offset, length, flags));
  }

  ReplyError call_write(uint64_t offset, std::string_view data, uint16_t flags = 0) {
    return receive_simple_reply(send_write(offset, data, flags));
  }

  // Returns the payload of the only chunk of a structured reply.
  std::string receive_chunk(uint64_t expected_cookie, ChunkType expected_type) {
    const auto header = receive_record<ChunkHeader>();
    EXPECT_EQ(header.magic, kChunkMagic);
    EXPECT_EQ(header.flags, kChunkDone);
    EXPECT_EQ(header.type, std::to_underlying(expected_type));
    EXPECT_EQ(header.cookie, expected_cookie);
    return receive_bytes(header.length).value();
  }

 private:
  Process& process_;
  std::unique_ptr<Stream> stream_;
  uint64_t last_cookie_ = 0;
};

}  // namespace caldera::nbd
