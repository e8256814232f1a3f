// Whole-fragment operations for repair and for consistency checks. They read with background
// priority.
#pragma once

#include "chunk/object_io.h"

namespace caldera {

// Copies or reconstructs the fragments `targets` of `chunk`, which belongs to the shard of
// `session`, and stores them as ChunkWriter::replace_fragments() does. Returns the repaired chunk,
// whose other fields are unchanged. Fails as BlockReader and ChunkWriter do.
//
// A `destination` moves the only target to that node, unless it does not accept writes.
Task<Result<WrittenChunk>> rebuild_fragments(ObjectIo& io, Session& session, Chunk chunk,
                                             FragmentMask targets, NodeId destination = NodeId());

struct ParityReport {
  FragmentMask lost_fragments = 0;  // Absent, or with a row whose checksum does not match.
  FragmentMask unreachable_fragments = 0;
  bool is_consistent = true;  // Whether the other fragments are those of one codeword.
};

// Reads every row of every fragment of `chunk`. Fails as BlockReader does if fewer than 8 fragments
// are intact.
Task<Result<ParityReport>> verify_parity(ObjectIo& io, ShardId shard, Chunk chunk);

}  // namespace caldera
