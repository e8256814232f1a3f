#include "gateway/direct_writer.h"

#include "gateway/shard_session.h"

namespace caldera {
namespace {

constexpr size_t kMaxActiveChunksPerQueue = 2;
constexpr uint32_t kTargetChunkBlockCount = 8 * kMiB / kBlockSize;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

DirectWriter::DirectWriter(ChunkWriter& writer, CommitPipeline& pipeline)
    : writer_(writer), pipeline_(pipeline) {}

void DirectWriter::submit(PendingWrite& write) {
  const AttachmentLease& lease = *write.lease;
  const QueueKey key{lease.session->get_session().get_shard(), lease.view->get_map(), lease.epoch,
                     write.first_block / lease.view->get_range_block_count()};
  queues_[key].waiting.push_back(&write);
  start_callback_.schedule_last();
}

void DirectWriter::start_chunks() {
  for (auto& [key, queue] : queues_) {
    while (!queue.waiting.empty() && queue.active_chunk_count < kMaxActiveChunksPerQueue) {
      chunks_.spawn(write_chunk(queue));
    }
  }
  std::erase_if(queues_,
                [](const auto& element) { return element.second.active_chunk_count == 0; });
}

Task<> DirectWriter::write_chunk(Queue& queue) {
  ++queue.active_chunk_count;
  StoredWrites stored;
  std::vector<Buffer> blocks;
  uint32_t block_count = 0;
  do {
    stored.writes.push_back(queue.waiting.front());
    queue.waiting.pop_front();
    blocks.push_back(stored.writes.back()->data);
    block_count += stored.writes.back()->block_count;
  } while (!queue.waiting.empty() &&
           block_count + queue.waiting.front()->block_count <= kTargetChunkBlockCount);

  while (true) {
    if (stored.get_lease().is_ended) {
      finish_writes(stored.writes, PendingWrite::Outcome::kNotApplied);
      break;
    }
    auto written = co_await writer_.write_chunk(stored.get_lease().session->get_session(), blocks,
                                                proto::SPACE_CLASS_USER);
    if (written) {
      stored.chunk = *std::move(written);
      pipeline_.commit_writes(std::move(stored));
      break;
    }
    if (written.error().code == ErrorCode::kNoSpace) {
      finish_writes(stored.writes, PendingWrite::Outcome::kNoSpace);
      break;
    }
    co_await sleep_for(kRetryDelay);
  }
  --queue.active_chunk_count;
  start_callback_.schedule_last();
}

}  // namespace caldera
