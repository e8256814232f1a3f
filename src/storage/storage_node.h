#pragma once

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "storage/options.h"

namespace caldera {

// Recovers or formats `disk`, registers with the cluster, and serves until cancelled. A registered
// disk serves even while the metadata service is down. Only a blank disk is formatted.
//
// Returns only on a fatal error: a failed write or sync, an unusable address, or a disk that holds
// other data (kInvalidArgument), a newer format (kUnsupported), no intact superblock or manifest
// (kCorrupt) or a node of another cluster (kPermissionDenied).
Task<Status> run_storage_node(Runtime runtime, Disk& disk, StorageOptions options);

}  // namespace caldera
