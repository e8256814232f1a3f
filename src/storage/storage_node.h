#pragma once

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "storage/options.h"

namespace caldera {

// Recovers or formats `disk`, registers with the cluster, and serves until cancelled. A registered
// disk serves even while the metadata service is down. A disk whose checkpoint is damaged is
// formatted, and joins as a new node.
//
// Returns only on a fatal error: a failed write or sync, an unusable address, or a disk that holds
// other data (kInvalidArgument), another format version (kUnsupported) or a node of another cluster
// (kPermissionDenied).
Task<Status> run_storage_node(Runtime runtime, Disk& disk, StorageOptions options);

}  // namespace caldera
