#pragma once

#include <optional>
#include <vector>

#include "blockmap/overlay.h"
#include "chunk/object_io.h"
#include "worker/compaction_options.h"

namespace caldera {

struct InheritedRunMerge {
  proto::CompactRequest edit;
  std::vector<WrittenChunk> page_chunks;  // They must stay reserved until `edit` is answered.
};

// Merges the run of `addition`, which a step of a flattening has written, with the oldest run of
// its range, which holds the earlier steps or an earlier partial flattening. Returns nullopt if it
// holds neither. The edit also adds the data chunks of `addition`. `mapped_blocks` contains all
// entries of the range. Fails with kConflict if the flattening has ended.
Task<Result<std::optional<InheritedRunMerge>>> merge_inherited_run(
    ObjectIo& io, Session& session, MapId map, BlockInterval mapped_blocks,
    const proto::Range& addition, const CompactionOptions& options);

}  // namespace caldera
