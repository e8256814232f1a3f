#include "nbd/negotiation.h"

#include <optional>
#include <string>

namespace caldera::nbd {
namespace {

constexpr uint32_t kMaxOptionLength = 16 * kKiB;
constexpr size_t kMaxForwarderLength = 512;
constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;

// Consumes the fields of an option's payload. After an invalid field, every field is empty.
class PayloadParser {
 public:
  explicit PayloadParser(std::string_view payload) : remainder_(payload) {}

  template <Record Integer>
  Integer take_integer() {
    const std::string_view bytes = take_bytes(sizeof(Integer));
    return is_valid_ ? load_record<Integer>(to_bytes(bytes)) : Integer(0);
  }

  std::string_view take_string() {
    const uint32_t length = take_integer<BigUint32>();
    is_valid_ = is_valid_ && length <= kMaxStringLength;
    return take_bytes(length);
  }

  bool is_valid() const { return is_valid_; }
  bool is_complete() const { return is_valid_ && remainder_.empty(); }

 private:
  std::string_view take_bytes(size_t length) {
    is_valid_ = is_valid_ && length <= remainder_.size();
    const std::string_view bytes = remainder_.substr(0, is_valid_ ? length : 0);
    remainder_.remove_prefix(bytes.size());
    return bytes;
  }

  std::string_view remainder_;
  bool is_valid_ = true;
};

void send_reply(Stream& stream, Option option, OptionReply type, std::string_view payload = {}) {
  std::string message;
  append_record(message, OptionReplyHeader{.option = std::to_underlying(option),
                                           .type = std::to_underlying(type),
                                           .length = payload.size()});
  message.append(payload);
  stream.write(Buffer::copy_from(to_bytes(message)));
}

void reject_payload(Stream& stream, Option option, std::string_view payload) {
  send_reply(stream, option, OptionReply::kErrorInvalid,
             fmt::format("malformed payload: option={} length={}", std::to_underlying(option),
                         payload.size()));
}

void send_info(Stream& stream, Option option, InfoType type, ByteSpan value) {
  std::string payload;
  append_record(payload, BigUint16(std::to_underlying(type)));
  payload.append(to_string_view(value));
  send_reply(stream, option, OptionReply::kInfo, payload);
}

// Parses the payload of kInfo or kGo into `handshake`. Returns false if it is malformed.
bool parse_export_request(std::string_view payload, Handshake& handshake) {
  PayloadParser parser(payload);
  handshake.export_name = parser.take_string();
  handshake.is_description_requested = handshake.is_liveness_requested =
      handshake.is_serial_requested = handshake.is_route_requested = false;
  handshake.are_rate_limit_hints_requested = false;
  const uint16_t request_count = parser.take_integer<BigUint16>();
  for (uint16_t index = 0; index < request_count && parser.is_valid(); ++index) {
    const auto type = static_cast<InfoType>(parser.take_integer<BigUint16>().value());
    handshake.is_description_requested |= type == InfoType::kDescription;
    handshake.is_liveness_requested |= type == InfoType::kLiveness;
    handshake.is_route_requested |= type == InfoType::kRoute;
    handshake.is_serial_requested |= type == InfoType::kSerial;
    handshake.are_rate_limit_hints_requested |= type == InfoType::kRateLimits;
  }
  return parser.is_complete();
}

void send_context(Stream& stream, Option option, uint32_t id, std::string_view name) {
  std::string context;
  append_record(context, BigUint32(option == Option::kListMetaContext ? 0 : id));
  send_reply(stream, option, OptionReply::kMetaContext, context.append(name));
}

// The reply does not reveal whether the export exists. So dirty bitmaps are not listed, and the
// first one that is queried is checked only when the export is opened.
void answer_meta_context(Stream& stream, Option option, std::string_view payload,
                         Handshake& handshake) {
  const bool is_listing = option == Option::kListMetaContext;
  if (!is_listing) {
    handshake.contexts = {};
    if (!handshake.uses_structured_replies) {
      send_reply(stream, option, OptionReply::kErrorInvalid,
                 "metadata contexts require structured replies");
      return;
    }
  }
  PayloadParser parser(payload);
  ContextSelection contexts{.export_name = std::string(parser.take_string())};
  const uint32_t query_count = parser.take_integer<BigUint32>();
  contexts.has_allocation = is_listing && query_count == 0;
  for (uint32_t index = 0; index < query_count && parser.is_valid(); ++index) {
    const std::string_view query = parser.take_string();
    contexts.has_allocation |= query == kAllocationContextName || (is_listing && query == "base:");
    if (!is_listing && !contexts.dirty_bitmap && query.starts_with(kDirtyBitmapContextPrefix) &&
        query != kDirtyBitmapContextPrefix) {
      contexts.dirty_bitmap = query.substr(kDirtyBitmapContextPrefix.size());
    }
  }
  if (!parser.is_complete()) {
    reject_payload(stream, option, payload);
    return;
  }
  if (contexts.has_allocation) {
    send_context(stream, option, kAllocationContextId, kAllocationContextName);
  }
  if (contexts.dirty_bitmap) {
    send_context(stream, option, kDirtyBitmapContextId,
                 std::string(kDirtyBitmapContextPrefix) + *contexts.dirty_bitmap);
  }
  if (!is_listing) {
    handshake.contexts = std::move(contexts);
  }
  send_reply(stream, option, OptionReply::kAck);
}

// Answers `option`, unless it names an export. Returns whether it does.
bool handle_option(Stream& stream, Option option, std::string_view payload, Handshake& handshake) {
  switch (option) {
    case Option::kExportName:
      handshake.export_name = payload;
      return true;
    case Option::kInfo:
    case Option::kGo:
      if (parse_export_request(payload, handshake)) {
        return true;
      }
      reject_payload(stream, option, payload);
      return false;
    case Option::kList:  // Export names are secrets, so the list is empty.
    case Option::kStructuredReply:
      if (!payload.empty()) {
        reject_payload(stream, option, payload);
        return false;
      }
      handshake.uses_structured_replies |= option == Option::kStructuredReply;
      send_reply(stream, option, OptionReply::kAck);
      return false;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      answer_meta_context(stream, option, payload, handshake);
      return false;
    case Option::kForward:
      if (payload.empty() || payload.size() > kMaxForwarderLength || payload.contains('\n')) {
        reject_payload(stream, option, payload);
        return false;
      }
      handshake.forwarder = payload;
      send_reply(stream, option, OptionReply::kAck);
      return false;
    case Option::kStartTls:
      handshake.uses_tls
          ? send_reply(stream, option, OptionReply::kErrorInvalid, "TLS is already started")
          : send_reply(stream, option, OptionReply::kErrorUnsupported, "this listener has no TLS");
      return false;
    default:
      send_reply(stream, option, OptionReply::kErrorUnsupported);
      return false;
  }
}

struct ReceivedOption {
  Option option;
  std::string payload;
};

// Fails, after its acknowledgement, if the option is kAbort.
Task<Result<ReceivedOption>> receive_option(Stream& stream) {
  co_await stream.wait_writable(kMaxOptionLength);
  OptionHeader header;
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(get_writable_bytes(header)));
  if (header.magic != kOptionMagic) {
    co_return make_error(ErrorCode::kInvalidArgument, "NBD option has a wrong magic number");
  }
  const auto option = static_cast<Option>(header.option.value());
  const uint32_t max_length = option == Option::kExportName ? kMaxStringLength : kMaxOptionLength;
  if (header.length > max_length) {
    co_return make_error(ErrorCode::kInvalidArgument, "NBD option {} has length {}, above {}",
                         header.option.value(), header.length.value(), max_length);
  }
  const Buffer payload = Buffer::allocate(header.length);
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(payload.get_bytes()));
  if (option == Option::kAbort) {
    send_reply(stream, option, OptionReply::kAck);
    co_await stream.wait_writable(0);
    co_return make_error(ErrorCode::kUnavailable, "NBD client aborted the negotiation");
  }
  co_return ReceivedOption{option, std::string(to_string_view(payload.get_bytes()))};
}

uint16_t get_export_flags(const Handshake& handshake, const DeviceInfo& info) {
  uint16_t flags = kExportHasFlags | kExportSendFlush | kExportSendFua;
  flags |= info.is_read_only ? kExportReadOnly
                             : kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;
  flags |= handshake.uses_structured_replies ? kExportSendDontFragment : 0;
  flags |= info.allows_multiple_connections ? kExportCanMultiConn : 0;
  return flags;
}

}  // namespace

Task<Status> exchange_greeting(Stream& stream, Handshake& handshake) {
  stream.write(Buffer::copy_from(get_record_bytes(Greeting{.flags = kHandshakeFlags})));
  BigUint32 client_flags;
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(get_writable_bytes(client_flags)));
  if ((client_flags & ~uint32_t{kHandshakeFlags}) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown NBD client flags {:#x}",
                         client_flags.value());
  }
  handshake.omits_export_padding = (client_flags & kHandshakeNoZeroes) != 0;
  co_return Status();
}

Task<Status> negotiate_until_tls(Stream& stream) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto received, co_await receive_option(stream));
    const auto& [option, payload] = received;
    if (option == Option::kExportName) {  // This option has no error reply.
      co_return make_error(ErrorCode::kPermissionDenied, "NBD client named an export without TLS");
    }
    if (option != Option::kStartTls) {
      send_reply(stream, option, OptionReply::kErrorTlsRequired, "this gateway requires TLS");
    } else if (!payload.empty()) {
      reject_payload(stream, option, payload);
    } else {
      send_reply(stream, option, OptionReply::kAck);
      co_return Status();
    }
  }
}

Task<Status> negotiate_until_export(Stream& stream, Handshake& handshake) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto received, co_await receive_option(stream));
    if (handle_option(stream, received.option, received.payload, handshake)) {
      handshake.pending_option = received.option;
      co_return Status();
    }
  }
}

void accept_export(Stream& stream, const Handshake& handshake, const BlockDevice& device) {
  const DeviceInfo& info = device.get_info();
  const Option option = handshake.pending_option;
  const ExportDescriptor descriptor{.size = info.size_bytes,
                                    .flags = get_export_flags(handshake, info)};
  if (option == Option::kExportName) {
    const size_t padding_size = handshake.omits_export_padding ? 0 : kExportPaddingSize;
    Buffer reply = Buffer::allocate_zeroed(sizeof(descriptor) + padding_size);
    copy_bytes(get_record_bytes(descriptor), reply.get_bytes());
    stream.write(std::move(reply));
    return;
  }
  send_info(stream, option, InfoType::kExport, get_record_bytes(descriptor));
  send_info(stream, option, InfoType::kBlockSize, get_record_bytes(BlockSizeDescriptor{}));
  if (handshake.is_description_requested && !info.description.empty()) {
    send_info(stream, option, InfoType::kDescription,
              to_bytes(info.description.substr(0, kMaxStringLength)));
  }
  if (handshake.is_serial_requested && !info.serial.empty()) {
    send_info(stream, option, InfoType::kSerial, to_bytes(info.serial));
  }
  if (handshake.are_rate_limit_hints_requested) {
    send_info(stream, option, InfoType::kRateLimits, {});
  }
  if (std::optional<Route> route =
          handshake.is_route_requested ? device.get_route() : std::nullopt) {
    route->forwarder = handshake.forwarder;
    send_info(stream, option, InfoType::kRoute, to_bytes(encode_route(*route)));
  }
  send_reply(stream, option, OptionReply::kAck);
}

void reject_export(Stream& stream, const Handshake& handshake, const Error& error) {
  const bool is_denied =
      error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kFenced;
  send_reply(stream, handshake.pending_option,
             is_denied ? OptionReply::kErrorPolicy : OptionReply::kErrorUnknown,
             error.message.substr(0, kMaxStringLength));
}

}  // namespace caldera::nbd
