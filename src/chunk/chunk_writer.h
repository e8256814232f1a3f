#pragma once

#include <span>
#include <vector>

#include "chunk/node_selector.h"
#include "protocol/session.h"

namespace caldera {

// A chunk whose 11 fragments are durable, and that no map references yet.
struct WrittenChunk {
  Chunk chunk;
  std::vector<ObjectReservation> reservations;
};

class ChunkWriter {
 public:
  ChunkWriter(ClusterClient& cluster, NodeSelector& nodes);
  ~ChunkWriter();

  // Codes and stores 1 to kMaxChunkBlockCount blocks. Each Buffer holds whole blocks. A fragment
  // whose node fails or is late goes to another node under a new name. The chunk's
  // `live_block_count` is its `block_count`. Fails with kNoSpace, or with kUnavailable if 11 hosts
  // cannot be reached; the caller may retry.
  Task<Result<WrittenChunk>> write_chunk(Session& session, std::vector<Buffer> blocks,
                                         proto::SpaceClass space_class);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace caldera
