// Stores a sequence of byte strings in a wal::Blob.
#pragma once

#include <string>
#include <vector>

#include "raft/state_machine.h"
#include "wal/disk_space.h"

namespace caldera::raft {

// Writes all pieces of `source`, and lets the event loop run between them.
Task<Result<wal::Blob>> write_blob(wal::DiskSpace& space, Checkpoint& source);

// Fails with kCorrupt.
Task<Result<std::vector<std::string>>> read_blob(wal::DiskSpace& space, const wal::Blob& blob);

}  // namespace caldera::raft
