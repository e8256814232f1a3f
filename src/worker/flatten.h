#pragma once

#include "blockmap/overlay.h"
#include "chunk/object_io.h"
#include "protocol/job.pb.h"
#include "worker/compaction_options.h"

namespace caldera {

// Copies the blocks that a map inherits into runs below all of its own, and then removes its
// parent. It publishes an edit for each bounded step, or for each range unless the job allows
// steps. A later job continues after the last edit. Fails with kNoSpace, before it writes to a
// range, if the rest of that range exceeds the job's available space.
//
// A failed read sets `unreadable_blocks`. A job that is given that interval reads it before it
// copies anything of its range, so the retries before a lost block write nothing.
Task<Status> run_flatten_job(ObjectIo& io, Session& session, const proto::FlattenJob& job,
                             const CompactionOptions& options, BlockInterval& unreadable_blocks);

}  // namespace caldera
