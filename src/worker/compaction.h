#pragma once

#include <functional>

#include "chunk/object_io.h"
#include "protocol/job.pb.h"
#include "worker/compaction_options.h"

namespace caldera {

// Sends an edit to its shard, and returns the answer.
using EditPublisher = std::function<Task<Status>(proto::CompactRequest)>;

// Compacts the runs of `loaded` that `job` names, and publishes at most one edit.
//
// A failure does not prevent the work that is still possible. If relocation fails, the runs are
// merged without it. If the merged run cannot be written, the chunks without live blocks are
// removed. The failure is returned afterwards.
Task<Status> compact_range(ObjectIo& io, Session& session, const proto::CompactionJob& job,
                           const proto::LoadRangeResponse& loaded, const CompactionOptions& options,
                           EditPublisher publish);

// Loads the range of `job` from the shard of `session`, compacts it, and publishes the edit there.
Task<Status> run_compaction_job(ObjectIo& io, Session& session, const proto::CompactionJob& job,
                                const CompactionOptions& options);

}  // namespace caldera
