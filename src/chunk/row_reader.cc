#include "chunk/row_reader.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/counters.h"
#include "base/duration_histogram.h"

namespace caldera {
namespace {

// Smaller responses are copied from the connection's receive buffer.
constexpr size_t kMinSlicedPayloadSize = size_t{8} * kRowSize;
constexpr Duration kHedgeTimerResolution = 1ms;

const Counter kFallbacks("read_fallbacks");
const StageHistogram kChunkReadStage("chunk_read");

}  // namespace

void RowRead::reset_request(ShardId shard, std::shared_ptr<const Chunk> chunk,
                            bool separates_blocks) {
  CALDERA_ASSERT(!is_pending() && fallback_.empty());
  chunk_ = std::move(chunk);
  request_.shard = shard;
  request_.chunk = chunk_.get();
  request_.ranges.clear();
  request_.length = 0;
  separates_blocks_ = separates_blocks;
}

bool RowRead::try_add_block(uint32_t block) {
  const uint32_t row_count = std::max(get_row_count(chunk_->block_count), 1U);
  block = std::min(block, chunk_->block_count);  // The fallback rejects a block past the end.
  const uint32_t fragment_index = block / row_count;
  if (request_.length > 0 &&
      (fragment_index != fragment_index_ || request_.length == kMaxRowsPerRead * kRowSize)) {
    return false;
  }
  fragment_index_ = fragment_index;
  is_inside_chunk_ = block < chunk_->block_count;
  request_.add_range(block % row_count * kRowSize, kRowSize);
  return true;
}

Buffer RowRead::allocate_payload(size_t size) {
  return separates_blocks_ || size < kMinSlicedPayloadSize ? Buffer() : Buffer::allocate(size);
}

void RowRead::handle_reply(const Result<rpc::IncomingMessage>& reply) {
  ListHook::unlink();
  if (!reply) {
    reader_->stripes_.record_error(get_node(), reply.error());
  }
  if (!reply || !is_payload_intact(request_, fragment_index_, reply->payload)) {
    if (fallback_.empty()) {
      fallback_.spawn(run_fallback(/*is_hedge=*/false));
    }
    return;
  }
  fallback_.cancel_all();
  reader_->stripes_.record_latency(request_, get_cached_time() - send_time_);
  BufferChain blocks;
  blocks.reserve(request_.length / kRowSize);
  for (size_t offset = 0; offset < request_.length; offset += kRowSize) {
    blocks.push_back(separates_blocks_ || reply->payload_buffer.empty()
                         ? copy_to_block(reply->payload.subspan(offset, kBlockSize))
                         : reply->payload_buffer.get_slice(offset, kBlockSize));
  }
  finish_read(std::span(blocks.data(), blocks.size()));
}

Task<> RowRead::run_fallback(bool is_hedge) {
  kFallbacks.add();
  const uint32_t first_block = fragment_index_ * get_row_count(chunk_->block_count);
  std::vector<BlockSpan> spans;
  for (const ByteRange& range : request_.ranges) {
    spans.push_back({first_block + range.offset / kRowSize, range.length / kRowSize});
  }
  // A missing fragment is read last, so a hedge starts with the others.
  Chunk chunk = *chunk_;
  chunk.missing_fragments |= is_hedge ? to_fragment_mask(fragment_index_) : 0;
  const Instant start_time = get_time();
  auto blocks =
      co_await reader_->blocks_.read_chunk(request_.shard, chunk, spans, ReadPriority::kForeground);
  if (blocks && is_pending()) {
    const Instant now = get_time();
    reader_->stripes_.record_overtaken_read(request_, fragment_index_, now - send_time_,
                                            now - start_time);
  }
  cancel();
  if (!blocks) {
    finish_read(std::unexpected(std::move(blocks).error()));
    co_return;
  }
  if (separates_blocks_) {
    for (Buffer& block : *blocks) {
      block = copy_to_block(block.get_bytes());
    }
  }
  finish_read(std::span(*blocks));
}

void RowRead::finish_read(Result<std::span<Buffer>> blocks) {
  kChunkReadStage.add(std::max(get_cached_time() - send_time_, Duration()));
  chunk_ = nullptr;
  release_slot();
  handle_blocks(std::move(blocks));
}

void RowRead::release_slot() {
  if (NodeReadQueue* const queue = std::exchange(active_queue_, nullptr)) {
    --queue->active_count;
    if (!queue->waiting_reads.empty()) {
      queue->scheduler.schedule_last(queue->start_callback);
    }
  }
}

NodeReadQueue::NodeReadQueue(RowReader& reader)
    : start_callback([this, &reader] { reader.start_waiting_reads(*this); }) {}

void RowReader::start_read(RowRead& read, Instant send_deadline) {
  NodeReadQueue& queue = get_queue(read.get_node());
  if (queue.active_count < kMaxReadsPerNode && queue.waiting_reads.empty()) {
    send_request(read, queue, send_deadline);
  } else {
    queue.waiting_reads.push_back(read);
  }
}

void RowReader::start_waiting_reads(NodeReadQueue& queue) {
  while (queue.active_count < kMaxReadsPerNode && !queue.waiting_reads.empty()) {
    RowRead& read = queue.waiting_reads.front();
    queue.waiting_reads.pop_front();
    send_request(read, queue, kEndOfIteration);
  }
}

void RowReader::send_request(RowRead& read, NodeReadQueue& queue, Instant send_deadline) {
  // No read waits behind requests that have not been sent.
  if (++queue.active_count == kMaxReadsPerNode) {
    send_deadline = kEndOfIteration;
  }
  read.active_queue_ = &queue;
  const StripeRequest& request = read.request_;
  read.reader_ = this;
  read.send_time_ = read.wait_start_time_ = std::max(get_cached_time(), send_deadline);
  if (!queue.channel || !read.is_inside_chunk_ ||
      stripes_.find_avoided_fragments(request, to_fragment_mask(read.fragment_index_)) != 0) {
    read.fallback_.spawn(read.run_fallback(/*is_hedge=*/false));
    return;
  }
  const SingleRangeRead message{{request.get_fragment_id(read.fragment_index_), read.get_node()},
                                request.ranges.front()};
  const std::string long_body =
      request.ranges.size() == 1
          ? std::string()
          : encode_read_message(message.header, {request.ranges.data(), request.ranges.size()});
  queue.channel->start_call(
      read, methods::kRead,
      {.body = long_body.empty() ? std::as_bytes(std::span(&message, 1)) : to_bytes(long_body),
       .send_deadline = send_deadline},
      kForegroundReadTimeout);
  stripes_.record_request(request);
  unhedged_reads_.push_back(read);
  hedge_timer_.set_deadline(std::min(hedge_timer_.get_deadline(), get_hedge_time(read)));
}

NodeReadQueue& RowReader::get_queue(NodeId node) {
  std::unique_ptr<NodeReadQueue>& queue = queues_[node];
  if (!queue) {
    queue = std::make_unique<NodeReadQueue>(*this);
  }
  if (std::exchange(queue->view_count, cluster_.get_view_count()) != cluster_.get_view_count()) {
    queue->channel.reset();
    if (const StorageNode* const storage_node = cluster_.find_storage_node(node)) {
      queue->channel.emplace(cluster_.get_rpc(), storage_node->address);
    }
  }
  return *queue;
}

Instant RowReader::get_hedge_time(const RowRead& read) {
  return read.wait_start_time_ + stripes_.get_hedge_delay(read.request_);
}

void RowReader::hedge_late_reads() {
  const Instant now = get_cached_time();
  HashSet<NodeId> late_nodes;
  for (const RowRead& read : unhedged_reads_) {
    if (now >= read.send_time_ + stripes_.get_hedge_delay(read.request_)) {
      late_nodes.insert(read.get_node());
    }
  }
  // A reconstruction that needs a late node would only lengthen the queues.
  const auto has_timely_sources = [&](const RowRead& read) {
    return std::ranges::count_if(read.chunk_->placement, [&](NodeId node) {
             return late_nodes.contains(node);
           }) <= kParityFragmentCount;
  };
  IntrusiveList<RowRead> reads;
  reads.swap(unhedged_reads_);
  while (!reads.empty()) {
    RowRead& read = reads.front();
    reads.pop_front();
    if (now >= get_hedge_time(read)) {
      if (has_timely_sources(read) &&
          stripes_.try_hedge(read.request_, to_fragment_mask(read.fragment_index_))) {
        read.fallback_.spawn(read.run_fallback(/*is_hedge=*/true));
        continue;
      }
      read.wait_start_time_ = now;
    }
    unhedged_reads_.push_back(read);
    hedge_timer_.set_deadline(std::min(
        hedge_timer_.get_deadline(), std::max(get_hedge_time(read), now + kHedgeTimerResolution)));
  }
}

}  // namespace caldera
