#pragma once

#include <deque>
#include <map>

#include "chunk/chunk_writer.h"
#include "gateway/commit_pipeline.h"

namespace caldera {

// Stores large writes in chunks, so that their data is written once, and passes them to the
// CommitPipeline. Writes of one lease that wait together share a chunk.
class DirectWriter {
 public:
  DirectWriter(ChunkWriter& writer, CommitPipeline& pipeline);

  // `write` lies within one range, and fits in one chunk.
  void submit(PendingWrite& write);

 private:
  struct Queue {
    std::deque<PendingWrite*> waiting;
    size_t active_chunk_count = 0;
  };
  using QueueKey =
      std::tuple<ShardId, MapId, Epoch, uint64_t>;  // An attachment lease and a range index.

  void start_chunks();
  Task<> write_chunk(Queue& queue);

  ChunkWriter& writer_;
  CommitPipeline& pipeline_;
  std::map<QueueKey, Queue> queues_;
  Callback start_callback_{[this] { start_chunks(); }};
  TaskScope chunks_;
};

}  // namespace caldera
