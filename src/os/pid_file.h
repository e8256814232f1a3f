// A process keeps a record lock on its pid file. The kernel names the holder and releases the lock
// on exit, so a stale file, a reused pid or a zombie is never taken for a running process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace caldera {

// Locks `path` for the lifetime of the result, and writes the pid to it. The process must not open
// the file again, because closing it would drop the lock. Fails with kConflict if it is locked.
Result<FileDescriptor> acquire_pid_file(const std::filesystem::path& path);

// Returns the other process that holds `path`.
std::optional<pid_t> find_pid_file_holder(const std::filesystem::path& path);

}  // namespace caldera
