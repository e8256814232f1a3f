#include "nbd/server.h"

#include "nbd/negotiation.h"
#include "nbd/transmission.h"
#include "runtime/task_scope.h"

namespace caldera::nbd {
namespace {

// Runs `step` for at most `remaining_time`, and subtracts the time that it took.
Task<Status> run_handshake_step(Task<Status> step, Duration& remaining_time) {
  const Instant deadline = get_time() + remaining_time;
  std::optional<Status> status = co_await run_until_deadline(std::move(step), deadline);
  remaining_time = deadline - get_time();
  if (!status) {
    co_return make_error(ErrorCode::kTimeout, "NBD client exceeded the handshake timeout");
  }
  co_return *std::move(status);
}

Task<Result<std::unique_ptr<BlockDevice>>> open_export(const Handshake& handshake,
                                                       DeviceOpener& open_device) {
  CO_ASSIGN_OR_RETURN(auto device, co_await open_device(handshake.export_name));
  if (const std::optional<std::string> bitmap = handshake.get_active_contexts().dirty_bitmap) {
    CO_RETURN_IF_ERROR(co_await device->open_dirty_bitmap(*bitmap));
  }
  if (handshake.pending_option != Option::kInfo) {
    CO_RETURN_IF_ERROR(co_await device->begin_transmission(handshake));
  }
  co_return device;
}

}  // namespace

Task<> wait_for_hangup(Stream& client) {
  co_await sleep_for(1s);
  while (const Result<ByteSpan> input = client.peek_input(Stream::kMaxPeekSize)) {
    if (input->size() >= Stream::kMaxPeekSize) {
      co_return;  // The end of the stream cannot arrive behind input that is not consumed.
    }
    co_await client.wait_readable();
  }
}

Task<Result<Handshake>> begin_handshake(Stream& stream, Duration timeout) {
  Handshake handshake;
  CO_RETURN_IF_ERROR(co_await run_handshake_step(exchange_greeting(stream, handshake), timeout));
  CO_RETURN_IF_ERROR(
      co_await run_handshake_step(negotiate_until_export(stream, handshake), timeout));
  co_return handshake;
}

Task<Result<Handshake>> begin_tls_handshake(std::unique_ptr<Stream>& stream,
                                            const TlsStarter& start_tls, Duration timeout) {
  Handshake handshake{.uses_tls = true};
  CO_RETURN_IF_ERROR(co_await run_handshake_step(exchange_greeting(*stream, handshake), timeout));
  CO_RETURN_IF_ERROR(co_await run_handshake_step(negotiate_until_tls(*stream), timeout));
  stream = start_tls(std::move(stream), {});
  CO_RETURN_IF_ERROR(
      co_await run_handshake_step(negotiate_until_export(*stream, handshake), timeout));
  co_return handshake;
}

Task<Result<NegotiatedExport>> finish_handshake(Stream& stream, Handshake handshake,
                                                DeviceOpener open_device, Duration timeout) {
  handshake.peer_name = stream.get_peer_name();
  while (true) {
    auto opened = co_await run_until_hangup(open_export(handshake, open_device), stream);
    if (!opened) {
      co_return make_error(ErrorCode::kUnavailable, "the NBD client left while its export opened");
    }
    Result<std::unique_ptr<BlockDevice>>& device = *opened;
    if (device) {
      accept_export(stream, handshake, **device);
      if (handshake.pending_option != Option::kInfo) {
        const ContextSelection contexts = handshake.get_active_contexts();
        co_return NegotiatedExport{
            *std::move(device),
            {.has_structured_replies = handshake.uses_structured_replies,
             .has_allocation_context = contexts.has_allocation,
             .has_dirty_bitmap_context = contexts.dirty_bitmap.has_value(),
             .has_liveness_reports = handshake.is_liveness_requested,
             .has_rate_limit_hints = handshake.are_rate_limit_hints_requested}};
      }
      device->reset();
    } else if (handshake.pending_option == Option::kExportName ||
               has_error(device, ErrorCode::kConflict) || has_error(device, ErrorCode::kTimeout)) {
      // The first has no error reply. After the others, the client must connect again.
      co_return std::unexpected(device.error());
    } else {
      reject_export(stream, handshake, device.error());
    }
    CO_RETURN_IF_ERROR(
        co_await run_handshake_step(negotiate_until_export(stream, handshake), timeout));
  }
}

Task<Status> serve_connection(Stream& stream, Handshake handshake, DeviceOpener open_device,
                              ConnectionLimits limits) {
  CO_ASSIGN_OR_RETURN(const NegotiatedExport negotiated,
                      co_await finish_handshake(stream, std::move(handshake),
                                                std::move(open_device), limits.handshake_timeout));
  Transmission transmission(stream, *negotiated.device, negotiated.extensions, std::move(limits));
  co_return co_await transmission.serve_requests();
}

}  // namespace caldera::nbd
