#include "nbd/forwarding.h"

#include <vector>

#include "runtime/task_scope.h"

namespace caldera::nbd {
namespace {

constexpr size_t kRelayBufferSize = 64 * kKiB;
constexpr size_t kMaxRelayQueueSize = kMiB;

void append_string(std::string& payload, std::string_view text) {
  append_record(payload, BigUint32(text.size()));
  payload.append(text);
}

void send_option(Stream& stream, Option option, std::string_view payload) {
  std::string message;
  append_record(message,
                OptionHeader{.option = std::to_underlying(option), .length = payload.size()});
  stream.write(Buffer::copy_from(to_bytes(message.append(payload))));
}

// Sends an option, and discards its replies.
Task<Status> negotiate_option(Stream& stream, Option option, std::string payload) {
  send_option(stream, option, payload);
  while (true) {
    OptionReplyHeader header;
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(get_writable_bytes(header)));
    if (header.magic != kOptionReplyMagic || (header.type & kOptionErrorBit) != 0 ||
        header.length > 2 * kMaxStringLength) {
      co_return make_error(ErrorCode::kUnsupported, "the server did not accept NBD option {}",
                           std::to_underlying(option));
    }
    const Buffer body = Buffer::allocate(header.length);
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(body.get_bytes()));
    if (header.type == std::to_underlying(OptionReply::kAck)) {
      co_return Status();
    }
  }
}

std::string encode_contexts(const ContextSelection& contexts) {
  std::vector<std::string> queries;
  if (contexts.has_allocation) {
    queries.emplace_back(kAllocationContextName);
  }
  if (contexts.dirty_bitmap) {
    queries.push_back(std::string(kDirtyBitmapContextPrefix) + *contexts.dirty_bitmap);
  }
  std::string payload;
  append_string(payload, contexts.export_name);
  append_record(payload, BigUint32(queries.size()));
  for (const std::string& query : queries) {
    append_string(payload, query);
  }
  return payload;
}

std::string encode_export_request(const Handshake& handshake) {
  if (handshake.pending_option == Option::kExportName) {
    return handshake.export_name;
  }
  std::string payload;
  append_string(payload, handshake.export_name);
  append_record(payload, BigUint16(handshake.is_description_requested ? 1 : 0));
  if (handshake.is_description_requested) {
    append_record(payload, BigUint16(std::to_underlying(InfoType::kDescription)));
  }
  return payload;
}

Task<> copy_stream(Stream& source, Stream& destination) {
  const Buffer buffer = Buffer::allocate(kRelayBufferSize);
  while (const Result<size_t> byte_count = source.read_available(buffer.get_bytes())) {
    if (*byte_count == 0) {
      co_await source.wait_readable();
    } else {
      destination.write(Buffer::copy_from(buffer.get_bytes().first(*byte_count)));
      co_await destination.wait_writable(kMaxRelayQueueSize);
    }
  }
  co_await destination.wait_writable(0);
}

}  // namespace

Task<Result<std::unique_ptr<Stream>>> replay_handshake(Network& network, Address address,
                                                       Handshake handshake) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network.connect(address));
  Greeting greeting;
  CO_RETURN_IF_ERROR(co_await stream->read_exactly(get_writable_bytes(greeting)));
  if (greeting.magic != kGreetingMagic || greeting.option_magic != kOptionMagic) {
    co_return make_error(ErrorCode::kUnsupported, "{} is not an NBD server", address);
  }
  const BigUint32 flags =
      kHandshakeFixedNewstyle | (handshake.omits_export_padding ? kHandshakeNoZeroes : 0);
  stream->write(Buffer::copy_from(get_record_bytes(flags)));
  if (handshake.uses_structured_replies) {
    CO_RETURN_IF_ERROR(co_await negotiate_option(*stream, Option::kStructuredReply, {}));
    CO_RETURN_IF_ERROR(co_await negotiate_option(*stream, Option::kSetMetaContext,
                                                 encode_contexts(handshake.contexts)));
  }
  send_option(*stream, handshake.pending_option, encode_export_request(handshake));
  co_return stream;
}

Task<> relay_streams(Stream& client, Stream& server) {
  TaskScope directions;
  directions.spawn(copy_stream(client, server));
  directions.spawn(copy_stream(server, client));
  if (directions.size() == 2) {
    co_await directions.wait_for_next();
  }
}

}  // namespace caldera::nbd
