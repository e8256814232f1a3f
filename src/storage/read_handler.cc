#include "storage/read_handler.h"

#include "base/duration_histogram.h"

namespace caldera::storage {
namespace {

const StageHistogram kReadStage("storage_read");

// Bounds the memory of the reads in progress, for each priority.
constexpr uint64_t kMaxReadBytesInFlight = 256 * kMiB;

IoPriority get_read_priority(ReadClass read_class) {
  if (read_class == ReadClass::kForeground) {
    return IoPriority::kForeground;
  }
  return read_class == ReadClass::kRepair ? IoPriority::kRepair : IoPriority::kBackground;
}

Result<Semaphore::Permit> admit_read(Semaphore& read_bytes, std::span<const ByteRange> ranges) {
  uint64_t total_length = 0;
  for (const ByteRange& range : ranges) {
    total_length += range.length;
  }
  if (Semaphore::Permit permit = read_bytes.try_acquire(total_length)) {
    return permit;
  }
  return make_error(ErrorCode::kOverloaded,
                    "too many bytes are being read: total_length={} limit={}", total_length,
                    kMaxReadBytesInFlight);
}

}  // namespace

ReadHandler::ReadHandler(FragmentStore& store)
    : store_(store),
      foreground_bytes_(kMaxReadBytesInFlight),
      background_bytes_(kMaxReadBytesInFlight) {}

void ReadHandler::handle_request(const rpc::IncomingMessage& request, rpc::Responder responder) {
  if (request.body.size() == sizeof(SingleRangeRead) &&
      try_start_direct_read(load_record<SingleRangeRead>(request.body), responder)) {
    return;
  }
  if (Result<ReadMessage> message = parse_read_message(request.body)) {
    tasks_.spawn(serve_read(*std::move(message), std::move(responder)));
  } else {
    responder.send_error(message.error());
  }
}

bool ReadHandler::try_start_direct_read(const SingleRangeRead& request, rpc::Responder& responder) {
  const auto& [header, range] = request;
  const ChunkFragment* const chunk = store_.get_index().find_chunk(header.fragment);
  if (chunk == nullptr || header.read_class != ReadClass::kForeground || header.is_salvage != 0 ||
      !store_.check_node(header.node) ||
      !validate_ranges(header.fragment, chunk->length, {&range, 1})) {
    return false;
  }
  Semaphore::Permit permit = foreground_bytes_.try_acquire(range.length);
  if (!permit) {
    return false;
  }
  DirectRead& read = direct_reads_.acquire_object(*this);
  read.request = request;
  read.extents = chunk->extents;
  read.start_time = get_cached_time();
  read.data = store_.start_chunk_read(*chunk, range, read);
  read.permit = std::move(permit);
  read.responder = std::move(responder);
  return true;
}

void ReadHandler::finish_direct_read(DirectRead& read) {
  const Buffer data = std::move(read.data);
  const auto& [header, range] = read.request;
  read.permit.reset();
  if (read.take_status() && store_.get_index().is_chunk_at(header.fragment, read.extents)) {
    read.responder.send_response({.payload = {&data, 1}});
    kReadStage.add(get_cached_time() - read.start_time);
  } else {
    tasks_.spawn(serve_read({header, {range}}, std::move(read.responder)));
  }
  direct_reads_.release_object(read);
}

Task<> ReadHandler::serve_read(ReadMessage message, rpc::Responder responder) {
  if (const Result<BufferChain> data = co_await read_ranges(message)) {
    responder.send_response({.payload = to_span(*data)});
  } else {
    responder.send_error(data.error());
  }
}

Task<Result<BufferChain>> ReadHandler::read_ranges(const ReadMessage& message) {
  const auto& [header, ranges] = message;
  if (!is_for_former_identity(header)) {
    CO_RETURN_IF_ERROR(store_.check_node(header.node));
  }
  const IoPriority priority = get_read_priority(header.read_class);
  const bool is_foreground = priority == IoPriority::kForeground;
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit,
                      admit_read(is_foreground ? foreground_bytes_ : background_bytes_, ranges));
  const Instant start_time = get_cached_time();
  Result<BufferChain> data =
      co_await (header.is_salvage != 0 ? store_.salvage_fragment(header.fragment, ranges, priority)
                                       : store_.read_fragment(header.fragment, ranges, priority));
  if (data && is_foreground) {
    kReadStage.add(get_cached_time() - start_time);
  }
  co_return data;
}

// A disk that returns after its retirement gets a higher identifier with the same HostId. A
// fragment is only ever sent to one node, so its presence shows that `header.node` was this disk.
bool ReadHandler::is_for_former_identity(const ReadHeader& header) const {
  const NodeId own = store_.get_identity().node;
  return header.node < own && get_host_id(header.node) == get_host_id(own) &&
         store_.get_index().get_length(header.fragment) != 0;
}

}  // namespace caldera::storage
