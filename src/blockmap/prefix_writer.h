#pragma once

#include <vector>

#include "blockmap/tail_prefix.h"
#include "chunk/object_io.h"
#include "protocol/shard.pb.h"

namespace caldera {

// The edit of a destage, and the names of its new objects.
struct DestageEdit {
  proto::DestageRequest request;
  std::vector<ObjectReservation> reservations;
};

// Writes the journal blocks of `prefix` that a version in the assumptions of `edit` shows to
// chunks, writes one run for each range, and adds them to `edit`. With SkippedBlocks::kLost, a lost
// block keeps its entry and pins its segment. It keeps the rules of an IoJob.
Task<Status> write_prefix(ObjectIo& io, Session& session, const TailPrefix& prefix,
                          SkippedBlocks skipped_blocks, DestageEdit& edit);

}  // namespace caldera
