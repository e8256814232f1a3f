#include "gateway/direct_writer.h"

#include "base/duration_histogram.h"
#include "chunk/fragment_verification.h"
#include "gateway/shard_session.h"

namespace caldera {
namespace {

const StageHistogram kDirectWriteStage("direct_write");

constexpr size_t kMaxActiveChunksPerQueue = 2;
constexpr uint32_t kTargetChunkBlockCount = 8 * kMiB / kBlockSize;
constexpr Duration kNextSliceTimeout = 5ms;
constexpr Duration kRetryDelay = 100ms;

Task<Status> write_user_chunk(ObjectIo& io, Session& session, std::span<const ByteSpan> blocks,
                              WrittenChunk& output) {
  const Instant start_time = get_time();
  CO_ASSIGN_OR_RETURN(
      output, co_await io.writer.write_borrowed_blocks(session, blocks, proto::SPACE_CLASS_USER));
  if (get_time() - start_time > kMaxUnverifiedAge) {
    NewFragments added{output.chunk};
    CO_RETURN_IF_ERROR(co_await restore_fragments(io, session, {&added, 1}, output.reservations));
    output.chunk = std::move(added.chunk);
  }
  co_return Status();
}

}  // namespace

DirectWriter::DirectWriter(IoJobRunner run_job, NodeSelector& nodes, Committer& committer,
                           SpaceThrottle& throttle)
    : run_job_(std::move(run_job)), nodes_(nodes), committer_(committer), throttle_(throttle) {}

void DirectWriter::submit(BlockWrite& write) {
  const AttachmentLease& lease = *write.lease;
  const QueueKey key{lease.session->get_session().get_shard(), lease.view->get_map(), lease.epoch,
                     write.first_block / lease.view->get_range_block_count()};
  Queue& queue = queues_[key];
  queue.waiting.push_back(&write);
  queue.waiting_block_count += write.block_count;
  queue.start_time =
      write.operation.has_successor() ? get_time() + kNextSliceTimeout : Instant::min();
  start_callback_.schedule_last();
}

void DirectWriter::start_chunks() {
  Instant next_start_time = Instant::max();
  for (auto& [key, queue] : queues_) {
    while (!queue.waiting.empty() && queue.active_chunk_count < kMaxActiveChunksPerQueue) {
      if (queue.waiting_block_count < kTargetChunkBlockCount && get_time() < queue.start_time) {
        next_start_time = std::min(next_start_time, queue.start_time);
        start_callback_.schedule_at(next_start_time);
        break;
      }
      chunks_.spawn(write_chunk(queue));
    }
  }
  std::erase_if(queues_, [](const auto& element) {
    return element.second.active_chunk_count == 0 && element.second.waiting.empty();
  });
}

Task<> DirectWriter::write_chunk(Queue& queue) {
  ++queue.active_chunk_count;
  WriteGroup group{.lease = queue.waiting.front()->lease.get()};
  std::vector<ByteSpan> blocks;
  uint32_t block_count = 0;
  do {
    group.add_write(*queue.waiting.front());
    queue.waiting.pop_front();
    blocks.push_back(group.writes.back().data.get_bytes());
    block_count += group.writes.back().block_count;
  } while (!queue.waiting.empty() &&
           block_count + queue.waiting.front()->block_count <= kTargetChunkBlockCount);
  queue.waiting_block_count -= block_count;

  bool is_stored = false;
  while (true) {
    if (group.lease->is_ended) {
      group.finish_writes(BlockWrite::Outcome::kNotApplied);
      break;
    }
    const Status status = co_await store_blocks(blocks, group);
    is_stored = status.has_value();
    if (is_stored) {
      committer_.submit(std::move(group));
      break;
    }
    if (has_error(status, ErrorCode::kNoSpace)) {
      group.finish_writes(BlockWrite::Outcome::kNoSpace);
      break;
    }
    co_await sleep_for(kRetryDelay);
  }
  throttle_.record_end(block_count, is_stored);
  --queue.active_chunk_count;
  start_callback_.schedule_last();
}

Task<Status> DirectWriter::store_blocks(std::span<const ByteSpan> blocks, WriteGroup& group) {
  Session& session = group.lease->session->get_session();
  auto written = std::make_unique<WrittenChunk>();
  const IoJob job = [&](ObjectIo& io) { return write_user_chunk(io, session, blocks, *written); };
  const Instant start_time = get_time();
  CO_RETURN_IF_ERROR(co_await run_job_(job));
  // This thread throttles writes by the space that it knows of.
  for (const auto& [node, space] : written->node_spaces) {
    nodes_.record_space(node, space);
  }
  group.chunk = std::move(written);
  group.store_time = start_time;
  group.store_duration = get_time() - start_time;
  kDirectWriteStage.add(group.store_duration);
  co_return Status();
}

}  // namespace caldera
