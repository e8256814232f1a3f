#pragma once

#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace caldera {

// A lock that the kernel holds for as long as the process exists, even while it is paused. Its
// holder therefore knows that every earlier process with the same `id` has exited.
struct ProcessLock {
  // Fails if another process in this network namespace holds the lock `name`.
  static Result<ProcessLock> acquire(std::string_view name);

  std::string id;  // Identifies `name`, the network namespace and the boot of the kernel.
  FileDescriptor socket;
};

}  // namespace caldera
