#include "nbd/client_negotiation.h"

#include "nbd/client.h"
#include "runtime/resolving_network.h"

namespace caldera::nbd {

Task<Result<std::unique_ptr<Stream>>> connect_to_server(Network& network, Address address,
                                                        uint32_t client_flags, TlsStarter start_tls,
                                                        size_t first_index) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await connect_starting_at(network, address, first_index));
  Greeting greeting;
  CO_RETURN_IF_ERROR(co_await stream->read_exactly(get_writable_bytes(greeting)));
  if (greeting.magic != kGreetingMagic || greeting.option_magic != kOptionMagic ||
      (greeting.flags & kHandshakeFixedNewstyle) == 0) {
    co_return make_error(ErrorCode::kUnsupported, "{} does not speak fixed newstyle NBD", address);
  }
  stream->write(Buffer::copy_from(get_record_bytes(BigUint32(client_flags))));
  if (!start_tls) {
    co_return stream;
  }
  if (const Status status = co_await negotiate_option(*stream, Option::kStartTls, {}); !status) {
    co_return make_error(status.error().code, "{} did not start TLS: {}", address, status.error());
  }
  co_return start_tls(std::move(stream), {.host = address.host});
}

std::string encode_export_request(const Handshake& handshake) {
  if (handshake.pending_option == Option::kExportName) {
    return handshake.export_name;
  }
  std::string info_types;
  if (handshake.is_description_requested) {
    append_record(info_types, BigUint16(std::to_underlying(InfoType::kDescription)));
  }
  if (handshake.is_liveness_requested) {
    append_record(info_types, BigUint16(std::to_underlying(InfoType::kLiveness)));
  }
  if (handshake.is_route_requested) {
    append_record(info_types, BigUint16(std::to_underlying(InfoType::kRoute)));
  }
  if (handshake.is_serial_requested) {
    append_record(info_types, BigUint16(std::to_underlying(InfoType::kSerial)));
  }
  if (handshake.are_rate_limit_hints_requested) {
    append_record(info_types, BigUint16(std::to_underlying(InfoType::kRateLimits)));
  }
  std::string payload;
  append_record(payload, BigUint32(handshake.export_name.size()));
  payload += handshake.export_name;
  append_record(payload, BigUint16(info_types.size() / sizeof(BigUint16)));
  return payload + info_types;
}

void send_option(Stream& stream, Option option, std::string_view payload) {
  std::string message;
  append_record(message,
                OptionHeader{.option = std::to_underlying(option), .length = payload.size()});
  stream.write(Buffer::copy_from(to_bytes(message.append(payload))));
}

Task<Status> negotiate_option(Stream& stream, Option option, std::string payload) {
  send_option(stream, option, payload);
  co_return co_await skip_option_replies(stream, option);
}

Task<Status> skip_option_replies(Stream& stream, Option option) {
  while (true) {
    OptionReplyHeader header;
    CO_RETURN_IF_ERROR(co_await stream.read_exactly(get_writable_bytes(header)));
    const bool is_valid =
        header.magic == kOptionReplyMagic && header.length <= 2 * kMaxStringLength;
    if (is_valid) {
      const Buffer body = Buffer::allocate(header.length);
      CO_RETURN_IF_ERROR(co_await stream.read_exactly(body.get_bytes()));
    }
    if (!is_valid || (header.type & kOptionErrorBit) != 0) {
      auto refusal = make_error(ErrorCode::kUnsupported, "the server did not accept NBD option {}",
                                std::to_underlying(option));
      if (header.type == std::to_underlying(OptionReply::kErrorTlsRequired)) {
        refusal.error().detail = kRefusedWithoutTls;
      }
      co_return refusal;
    }
    if (header.type == std::to_underlying(OptionReply::kAck)) {
      co_return Status();
    }
  }
}

}  // namespace caldera::nbd
