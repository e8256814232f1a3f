#include "nbd/forwarding.h"

#include <vector>

#include "nbd/client_negotiation.h"
#include "nbd/server.h"
#include "runtime/task_scope.h"

namespace caldera::nbd {
namespace {

constexpr size_t kRelayBufferSize = 64 * kKiB;
constexpr size_t kMaxRelayQueueSize = kMiB;
constexpr size_t kMtuProbeSize = 10 * kKiB;  // Above a jumbo frame.

void append_string(std::string& payload, std::string_view text) {
  append_record(payload, BigUint32(text.size()));
  payload.append(text);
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

// Does not finish if the path drops full-sized packets in either direction. The server's replies
// to pipelined options are longer than the options, and share packets.
Task<Status> probe_path_mtu(Stream& stream) {
  constexpr size_t kOptionCount = kMtuProbeSize / sizeof(OptionHeader);
  std::string options;
  for (size_t index = 0; index < kOptionCount; ++index) {
    append_record(options, OptionHeader{.option = std::to_underlying(Option::kList), .length = 0});
  }
  stream.write(Buffer::copy_from(to_bytes(options)));
  for (size_t index = 0; index < kOptionCount; ++index) {
    CO_RETURN_IF_ERROR(co_await skip_option_replies(stream, Option::kList));
  }
  co_return Status();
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

Task<> copy_requests(Stream& client, Stream& server) {
  co_await copy_stream(client, server);
  if (client.get_peer_state() != Stream::PeerState::kClosed) {  // Else wait_for_close() ends.
    co_await server.end_output();
  }
}

Task<> wait_for_close(Stream& client) {
  do {
    co_await sleep_for(kHangupCheckInterval);
  } while (client.get_peer_state() != Stream::PeerState::kClosed);
}

}  // namespace

Task<Result<std::unique_ptr<Stream>>> replay_handshake(Network& network, Address address,
                                                       Handshake handshake, TlsStarter start_tls) {
  const uint32_t flags =
      kHandshakeFixedNewstyle | (handshake.omits_export_padding ? kHandshakeNoZeroes : 0);
  CO_ASSIGN_OR_RETURN(auto stream,
                      co_await connect_to_server(network, address, flags, std::move(start_tls)));
  CO_RETURN_IF_ERROR(co_await probe_path_mtu(*stream));
  // Release 0.3.0 refuses it.
  if (Status status = co_await negotiate_option(*stream, Option::kForward, handshake.forwarder);
      !has_error(status, ErrorCode::kUnsupported)) {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  if (handshake.uses_structured_replies) {
    CO_RETURN_IF_ERROR(co_await negotiate_option(*stream, Option::kStructuredReply, {}));
    CO_RETURN_IF_ERROR(co_await negotiate_option(*stream, Option::kSetMetaContext,
                                                 encode_contexts(handshake.contexts)));
  }
  send_option(*stream, handshake.pending_option, encode_export_request(handshake));
  co_return stream;
}

Task<> relay_streams(Stream& client, Stream& server) {
  // The reset makes the server drop its unstarted requests. The exit of this process also sends
  // one, so an end of output is always the client's.
  server.enable_abortive_close();
  TaskScope requests;
  requests.spawn(copy_requests(client, server));
  TaskScope replies;
  replies.spawn(wait_for_close(client));
  replies.spawn(copy_stream(server, client));
  if (replies.size() == 2) {
    co_await replies.wait_for_next();
  }
  replies.cancel_all();
  requests.cancel_all();
  co_await client.close_gracefully(kCloseTimeout);
}

}  // namespace caldera::nbd
