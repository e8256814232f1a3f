#include "nbd/client.h"

#include "base/scope_exit.h"
#include "nbd/client_negotiation.h"

namespace caldera::nbd {
namespace {

constexpr uint32_t kMaxOptionReplyLength = 2 * kMaxStringLength;

Task<Result<ExportInfo>> negotiate(Stream& stream, Handshake handshake) {
  handshake.is_description_requested = true;
  send_option(stream, handshake.pending_option, encode_export_request(handshake));

  for (ExportInfo info;;) {
    OptionReplyHeader header;
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(get_writable_bytes(header)));
    if (header.magic != kOptionReplyMagic || header.length > kMaxOptionReplyLength) {
      co_return make_error(ErrorCode::kCorrupt, "invalid NBD option reply");
    }
    const Buffer body = Buffer::allocate(header.length);
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(body.get_bytes()));
    if ((header.type & kOptionErrorBit) != 0) {
      auto refusal = make_error(ErrorCode::kNotFound, "the server refused the export: {:?}",
                                to_string_view(body.get_bytes()));
      if (header.type == std::to_underlying(OptionReply::kErrorPolicy)) {
        refusal.error().detail = kRefusedByPolicy;
      } else if (header.type == std::to_underlying(OptionReply::kErrorTlsRequired)) {
        refusal.error().detail = kRefusedWithoutTls;
      }
      co_return refusal;
    }
    if (header.type == std::to_underlying(OptionReply::kAck)) {
      co_return info;
    }
    if (body.size() < sizeof(BigUint16)) {
      continue;
    }
    const auto type = static_cast<InfoType>(load_record<BigUint16>(body.get_bytes()).value());
    const ByteSpan content = body.get_bytes().subspan(sizeof(BigUint16));
    if (type == InfoType::kExport && content.size() == sizeof(ExportDescriptor)) {
      info.descriptor = load_record<ExportDescriptor>(content);
    } else if (type == InfoType::kDescription) {
      info.description = to_string_view(content);
    } else if (type == InfoType::kSerial) {
      info.serial = to_string_view(content);
    } else if (type == InfoType::kRateLimits) {
      info.has_rate_limit_hints = true;
    } else if (type == InfoType::kRoute) {
      info.route = decode_route(to_string_view(content));
    }
  }
}

Task<Result<std::unique_ptr<Stream>>> connect_to_uri(Network& network, const Uri& uri,
                                                     TlsStarter start_tls) {
  if (uri.uses_tls && !start_tls) {
    co_return make_error(ErrorCode::kInvalidArgument, "an nbds:// URI needs credentials");
  }
  co_return co_await connect_to_server(network, uri.address, kHandshakeFixedNewstyle,
                                       uri.uses_tls ? std::move(start_tls) : nullptr);
}

std::unexpected<Error> make_reply_error(uint32_t number) {
  switch (static_cast<ReplyError>(number)) {
    case ReplyError::kPermission:
      return make_error(ErrorCode::kPermissionDenied, "the server replied EPERM");
    case ReplyError::kNoSpace:
      return make_error(ErrorCode::kNoSpace, "the server replied ENOSPC");
    case ReplyError::kRetry:
      return make_error(ErrorCode::kBusy, "the server replied EAGAIN");
    case ReplyError::kInvalid:
      return make_error(ErrorCode::kInvalidArgument, "the server replied EINVAL");
    default:
      return make_error(ErrorCode::kIo, "the server replied with error {}", number);
  }
}

}  // namespace

Task<Result<std::unique_ptr<Client>>> Client::connect(Network& network, Uri uri,
                                                      TlsStarter start_tls) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await connect_to_uri(network, uri, std::move(start_tls)));
  co_return co_await open_export(std::move(stream), {.export_name = std::move(uri.export_name)});
}

Task<Result<std::unique_ptr<Client>>> Client::open_export(std::unique_ptr<Stream> stream,
                                                          Handshake handshake) {
  CO_ASSIGN_OR_RETURN(ExportInfo info, co_await negotiate(*stream, std::move(handshake)));
  co_return std::make_unique<Client>(std::move(stream), std::move(info));
}

Task<Result<ExportInfo>> Client::query_export(Network& network, Uri uri, TlsStarter start_tls) {
  CO_ASSIGN_OR_RETURN(const auto stream,
                      co_await connect_to_uri(network, uri, std::move(start_tls)));
  co_return co_await negotiate(*stream, {.export_name = uri.export_name,
                                         .pending_option = Option::kInfo,
                                         .is_serial_requested = true});
}

Client::Client(std::unique_ptr<Stream> stream, ExportInfo info)
    : stream_(std::move(stream)), info_(std::move(info)) {
  receiver_.spawn(run_receiver());
}

Task<Result<Buffer>> Client::call(Command command, uint64_t offset, uint32_t length, Buffer data,
                                  std::optional<uint64_t> explicit_cookie, bool is_continuation) {
  if (failure_) {
    co_return std::unexpected(*failure_);
  }
  const uint64_t cookie = explicit_cookie.value_or(next_cookie_++);
  Call call;
  const bool has_reply_payload = command == Command::kRead || is_identifier_request(command);
  sent_requests_[cookie] = {&call, has_reply_payload ? length : 0};
  const ScopeExit forget_call([&] {
    if (!call.result) {
      sent_requests_[cookie].call = nullptr;
    }
  });
  const uint16_t flags = is_continuation && info_.has_rate_limit_hints ? kCommandContinuation : 0;
  const RequestHeader header{.flags = flags,
                             .type = std::to_underlying(command),
                             .cookie = cookie,
                             .offset = offset,
                             .length = length};
  copy_bytes(get_record_bytes(header), stream_->append_output(sizeof(header)));
  if (!data.empty()) {
    stream_->write(std::move(data));
  }
  while (!call.result) {
    co_await call.finished.wait();
  }
  co_return std::move(*call.result);
}

Task<> Client::disconnect() { std::ignore = co_await call(Command::kDisconnect, 0, 0); }

Client::Progress Client::get_progress() const {
  return {.has_unanswered_requests = !sent_requests_.empty(),
          .is_retry_requested = is_retry_requested_,
          .reply_count = reply_count_,
          .retry_count = retry_count_,
          .queued_bytes = stream_->get_queued_bytes(),
          .throttled_heartbeat_count = throttled_heartbeat_count_};
}

Task<> Client::wait_for_failure() {
  while (!failure_) {
    co_await failed_.wait();
  }
}

void Client::abort(std::string message) {
  receiver_.cancel_all();
  fail_calls(std::move(message));
}

Task<> Client::run_receiver() { fail_calls((co_await receive_replies()).error().message); }

void Client::fail_calls(std::string message) {
  failure_ = Error{ErrorCode::kUnavailable, std::move(message)};
  failed_.notify_all();
  for (const auto& [cookie, request] : std::exchange(sent_requests_, {})) {
    if (request.call != nullptr) {
      request.call->result = std::unexpected(*failure_);
      request.call->finished.notify_all();
    }
  }
}

// `start` has the first bytes of a ChunkHeader. A returned error is that of the connection.
Task<Status> Client::receive_chunk(SimpleReplyHeader start, Result<Buffer>& result) {
  ChunkHeader header;
  copy_bytes(get_record_bytes(start), get_writable_bytes(header));
  CO_RETURN_IF_ERROR(
      co_await stream_->read_exactly(get_writable_bytes(header).subspan(sizeof(start))));
  // The payload starts with an error number or with the identifier of a context.
  if (header.flags != kChunkDone || header.length <= sizeof(BigUint32) ||
      header.length > kMaxPayloadSize) {
    co_return make_error(ErrorCode::kCorrupt, "unexpected NBD chunk: flags={} length={}",
                         header.flags.value(), header.length.value());
  }
  const Buffer payload = Buffer::allocate(header.length);
  CO_RETURN_IF_ERROR(co_await stream_->read_exactly(payload.get_bytes()));
  result = payload.get_slice(sizeof(BigUint32), payload.size() - sizeof(BigUint32));
  if (header.type != std::to_underlying(ChunkType::kBlockStatus)) {
    result = make_reply_error(load_record<BigUint32>(payload.get_bytes()));
  }
  co_return Status();
}

Task<Status> Client::receive_replies() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const ByteSpan input, stream_->peek_input(sizeof(SimpleReplyHeader)));
    if (input.size() < sizeof(SimpleReplyHeader)) {
      co_await stream_->wait_readable();
      continue;
    }
    const auto header = load_record<SimpleReplyHeader>(input);
    stream_->consume_input(sizeof(header));
    const uint64_t cookie = header.cookie;
    is_retry_requested_ = header.error == std::to_underlying(ReplyError::kRetry);
    ++(is_retry_requested_ ? retry_count_ : reply_count_);
    if (header.magic == kSimpleReplyMagic &&
        (cookie == kHeartbeatCookie || cookie == kThrottledHeartbeatCookie)) {
      throttled_heartbeat_count_ += cookie == kThrottledHeartbeatCookie ? 1 : 0;
      continue;
    }
    const bool is_chunk = header.magic == kChunkMagic;
    if ((!is_chunk && header.magic != kSimpleReplyMagic) || !sent_requests_.contains(cookie)) {
      co_return make_error(ErrorCode::kCorrupt, "NBD reply with cookie={} matches no request",
                           cookie);
    }
    Result<Buffer> result;
    if (is_chunk) {
      CO_RETURN_IF_ERROR(co_await receive_chunk(header, result));
    } else if (header.error != 0) {
      result = make_reply_error(header.error);
    } else if (const uint32_t length = sent_requests_[cookie].reply_length; length > 0) {
      result = Buffer::allocate(length);
      CO_RETURN_IF_ERROR(co_await stream_->read_exactly(result->get_bytes()));
    }
    if (Call* call = sent_requests_[cookie].call) {
      call->result = std::move(result);
      call->finished.notify_all();
    }
    sent_requests_.erase(cookie);
  }
}

}  // namespace caldera::nbd
