#include "raft/message.h"

#include <boost/mp11/algorithm.hpp>

namespace caldera::raft {
namespace {

struct EncodedMessage {
  uint32_t group = 0;
  uint32_t entry_count = 0;
  uint64_t type = 0;
  MessageHeader header;
  std::array<std::byte, sizeof(AppendRequest)> body{};  // Padded with zeros.
};

}  // namespace

void encode_message(uint32_t group, const Message& message, std::string& bytes) {
  EncodedMessage encoded{group, static_cast<uint32_t>(message.entries.size()), message.body.index(),
                         message.header};
  std::visit(
      [&]<typename Body>(const Body& body) {
        if constexpr (!std::is_empty_v<Body>) {
          copy_bytes(get_record_bytes(body), encoded.body);
        }
      },
      message.body);
  append_record(bytes, encoded);
}

Result<uint32_t> decode_message(ByteSpan& bytes, ByteSpan& entry_bytes, Message& message) {
  constexpr size_t kTypeCount = std::variant_size_v<MessageBody>;
  if (bytes.size() < sizeof(EncodedMessage) ||
      load_record<EncodedMessage>(bytes).type >= kTypeCount) {
    return make_error(ErrorCode::kCorrupt, "{} bytes do not start with a Raft message",
                      bytes.size());
  }
  const auto encoded = load_record<EncodedMessage>(bytes);
  bytes = bytes.subspan(sizeof(encoded));
  message.header = encoded.header;
  boost::mp11::mp_with_index<kTypeCount>(encoded.type, [&](auto type) {
    using Body = std::variant_alternative_t<type, MessageBody>;
    if constexpr (std::is_empty_v<Body>) {
      message.body = Body();
    } else {
      message.body = load_record<Body>(encoded.body);
    }
  });
  message.entries.clear();
  while (message.entries.size() < encoded.entry_count) {
    ASSIGN_OR_RETURN(Entry entry, Entry::parse_first(entry_bytes));
    message.entries.push_back(std::move(entry));
  }
  return encoded.group;
}

}  // namespace caldera::raft
