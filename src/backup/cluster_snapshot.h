// Reads snapshots from the storage nodes, with background priority.
#pragma once

#include <memory>
#include <set>

#include "backup/region_index.h"
#include "backup/snapshot_source.h"
#include "protocol/volume.pb.h"

namespace caldera::backup {

// What the backups of one thread share. It must outlive them.
struct SnapshotReaders {
  // `step_timeout` limits each lookup and each read.
  SnapshotReaders(ObjectIo& io, Duration step_timeout)
      : maps(io, 64 * kMiB, 0), timeout(step_timeout) {}

  MapContext maps;
  Duration timeout;
  Semaphore lookup_window{4 * uint64_t{kRegionBlockCount}};  // Bounds the map entries in memory.
  // Whether a lookup fails before `timeout` if the shard of one of the map's ancestors is down.
  bool probes_ancestors = false;
  std::set<ShardId> unavailable_shards;  // Those whose last probe has failed.
};

// Fails with kNotFound if `snapshot` does not exist.
Task<Result<std::unique_ptr<SnapshotSource>>> open_cluster_snapshot(SnapshotReaders& readers,
                                                                    ShardId shard,
                                                                    proto::Target snapshot);

}  // namespace caldera::backup
