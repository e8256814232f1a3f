#pragma once

#include <functional>

#include "chunk/object_io.h"

namespace caldera {

// Work that may run on another thread than its caller, with the ObjectIo of that thread. It may
// read the bytes of its caller's Buffers, but must not copy or destroy those Buffers. Of a Session,
// it may use only get_shard() and reserve_object().
using IoJob = std::function<Task<Status>(ObjectIo&)>;

// Runs a job, and resumes on the calling thread.
using IoJobRunner = std::function<Task<Status>(IoJob)>;

// Runs `job` on the calling thread.
inline Task<Status> run_io_job(ObjectIo& io, IoJob job) { co_return co_await job(io); }

}  // namespace caldera
