#pragma once

#include <deque>
#include <map>

#include "chunk/io_job.h"
#include "gateway/committer.h"
#include "gateway/space_throttle.h"

namespace caldera {

// Stores large writes in chunks, so that their data is written once, and passes them to the
// Committer. Writes of one lease that wait together share a chunk, as do the slices of one request.
class DirectWriter {
 public:
  DirectWriter(IoJobRunner run_job, NodeSelector& nodes, Committer& committer,
               SpaceThrottle& throttle);

  // `write` lies within one range, and fits in one chunk.
  void submit(BlockWrite& write);

 private:
  struct Queue {
    std::deque<BlockWrite*> waiting;
    size_t active_chunk_count = 0;
    uint32_t waiting_block_count = 0;
    Instant start_time;  // Until then, only a full chunk starts.
  };
  using QueueKey = std::tuple<ShardId, MapId, Epoch, uint64_t>;  // A lease and a range index.

  void start_chunks();
  Task<> write_chunk(Queue& queue);
  Task<Status> store_blocks(std::span<const ByteSpan> blocks, WriteGroup& group);

  IoJobRunner run_job_;
  NodeSelector& nodes_;
  Committer& committer_;
  SpaceThrottle& throttle_;
  std::map<QueueKey, Queue> queues_;
  Callback start_callback_{[this] { start_chunks(); }};
  TaskScope chunks_;
};

}  // namespace caldera
