// Whole-fragment operations for repair and for consistency checks. They read with background
// priority.
#pragma once

#include "chunk/object_io.h"

namespace caldera {

// `chunk.has_lost_rows` tells whether a target had a row with a lasting error.
struct RebuiltChunk : WrittenChunk {
  FragmentMask rebuilt_fragments = 0;
  Status status;  // Why the other targets were not rebuilt. kDataLost takes precedence.
};

// Copies or reconstructs the fragments `targets` of `chunk`, which belongs to the shard of
// `session`, row by row. Stores them, and fails, as ChunkWriter::replace_fragments() does. A target
// with a row that cannot be reconstructed keeps its fragment, whose disk may still deliver that
// row.
//
// A `destination` moves the only target to that node, unless it does not accept writes.
Task<Result<RebuiltChunk>> rebuild_fragments(
    ObjectIo& io, Session& session, Chunk chunk, FragmentMask targets,
    proto::SpaceClass space_class = proto::SPACE_CLASS_REPAIR, NodeId destination = NodeId());

// Copies the fragments `targets` of `chunk` to confirmed disks, and makes the shard retain the
// copies as a source of `chunk`. The chunk itself does not change.
Task<Status> add_source_fragments(ObjectIo& io, Session& session, Chunk chunk,
                                  FragmentMask targets);

struct RepairPlan {
  FragmentMask targets = 0;
  NodeId destination;
};

// Returns `requested`, or a NodeSelector::find_enabling_move() if no target has a working node.
RepairPlan plan_repair(NodeSelector& nodes, const Placement& placement, RepairPlan requested,
                       proto::SpaceClass space_class);

struct ParityReport {
  FragmentMask lost_fragments = 0;  // Absent, or with a row whose checksum does not match.
  FragmentMask unreachable_fragments = 0;
  bool is_consistent = true;         // Whether the intact cells of each row form a codeword.
  FragmentMask wrong_fragments = 0;  // Those that cause the inconsistency, as far as that is known.
};

// Reads every row of every fragment of `chunk`.
Task<ParityReport> verify_parity(ObjectIo& io, ShardId shard, Chunk chunk);

}  // namespace caldera
