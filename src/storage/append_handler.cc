#include "storage/append_handler.h"

#include "base/duration_histogram.h"

namespace caldera::storage {
namespace {

const StageHistogram kAppendStage("storage_append");

}  // namespace

void AppendHandler::handle_request(const rpc::IncomingMessage& request, rpc::Responder responder) {
  const Result<wal::LogPosition> end = accept_request(request);
  if (!end) {
    responder.send_error(end.error());
    return;
  }
  CALDERA_ASSERT(*end > store_.get_log().get_durable_end());
  if (pending_.empty()) {
    store_.get_log().notify_when_durable(*this);
  }
  pending_.push_back({*end, get_cached_time(), std::move(responder)});
}

Result<wal::LogPosition> AppendHandler::accept_request(const rpc::IncomingMessage& request) {
  RETURN_IF_ERROR(parse_append_message(request.body, message_));
  RETURN_IF_ERROR(store_.check_node(message_.node));
  return store_.append_extents(message_.extents, request.payload);
}

void AppendHandler::run() {
  wal::Log& log = store_.get_log();
  const SpaceReport report = make_space_report(store_.get_space());
  auto append = pending_.begin();
  for (; append != pending_.end() && append->end <= log.get_durable_end(); ++append) {
    append->responder.send_response(
        {.body = get_record_bytes(report), .payload = {&reply_payload_, 1}});
    kAppendStage.add(get_cached_time() - append->start_time);
  }
  for (; append != pending_.end() && !log.get_status(); ++append) {
    append->responder.send_error(log.get_status().error());
  }
  if (append != pending_.begin()) {
    store_.get_pacer().resume_transfers();
  }
  pending_.erase(pending_.begin(), append);
  if (!pending_.empty()) {
    log.notify_when_durable(*this);
  }
}

}  // namespace caldera::storage
