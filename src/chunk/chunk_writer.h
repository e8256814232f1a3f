#pragma once

#include <functional>
#include <vector>

#include "chunk/erasure_code.h"
#include "chunk/hedging.h"
#include "chunk/node_selector.h"
#include "protocol/session.h"

namespace caldera {

// A chunk whose 11 fragments are durable, and that no map references yet.
struct WrittenChunk {
  Chunk chunk;
  std::vector<ObjectReservation> reservations;
  std::vector<std::pair<NodeId, proto::NodeSpace>> node_spaces;  // From the replies to its puts.
};

class SourceList;

// Describes where each block of a new chunk came from.
using SourceLister = std::function<void(SourceList&)>;

class ChunkWriter {
 public:
  ChunkWriter(ClusterClient& cluster, NodeSelector& nodes) : cluster_(cluster), nodes_(nodes) {}

  // Codes and stores 1 to kMaxChunkBlockCount blocks. Each Buffer holds whole blocks. A fragment
  // whose node fails or is late goes to another node under a new name. The chunk's
  // `live_block_count` is its `block_count`. Fails with kNoSpace, or with kUnavailable if 11 hosts
  // cannot be reached; the caller may retry.
  //
  // Whoever moves acknowledged data must pass `list_sources`. It is called only if more than 3
  // fragments are on unconfirmed disks, and the shards then retain those sources.
  Task<Result<WrittenChunk>> write_chunk(Session& session, std::vector<Buffer> blocks,
                                         proto::SpaceClass space_class,
                                         SourceLister list_sources = {});

  // As write_chunk(), for memory that the caller keeps valid, such as that of another thread.
  Task<Result<WrittenChunk>> write_borrowed_blocks(Session& session,
                                                   std::span<const ByteSpan> blocks,
                                                   proto::SpaceClass space_class,
                                                   SourceLister list_sources = {});

  // Stores the nonempty `fragments` of an existing chunk under new names, with `space_class`.
  // Each goes to `destination`, or by default to its present node, if that accepts writes, and
  // otherwise to another node. One for which there is no node stays as it is, unless that applies
  // to all, which is an error. The source of the result is `chunk`.
  Task<Result<WrittenChunk>> replace_fragments(Session& session, Chunk chunk,
                                               FragmentBuffers fragments,
                                               proto::SpaceClass space_class, NodeId destination);

  // See PutRequest::cleaning_reserve.
  void set_cleaning_reserve(double fraction) { cleaning_reserve_ = fraction; }

 private:
  class Upload;

  ClusterClient& cluster_;
  NodeSelector& nodes_;
  HedgeBudget redirect_budget_{0.25, 32};
  LatencyEstimator repair_latency_{1s};  // Of the puts that have too few siblings to compare with.
  double cleaning_reserve_ = 0;
};

}  // namespace caldera
