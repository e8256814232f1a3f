#pragma once

#include "chunk/object_io.h"
#include "protocol/job.pb.h"
#include "worker/compaction_options.h"

namespace caldera {

// Copies the blocks that a map inherits into runs below all of its own, with one edit for each
// range, and then removes its parent. A later job continues after the last published range. Fails
// with kNoSpace, before it writes a range, if that range exceeds the job's available space.
Task<Status> run_flatten_job(ObjectIo& io, Session& session, const proto::FlattenJob& job,
                             const CompactionOptions& options);

}  // namespace caldera
