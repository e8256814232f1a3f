#pragma once

#include "chunk/block_reader.h"
#include "chunk/chunk_writer.h"
#include "runtime/semaphore.h"

namespace caldera {

// Bounds the bytes that a thread's repairs have in the nodes' read queues, which compaction shares.
inline constexpr uint64_t kRepairReadWindowBytes = 16 * kMiB;

// One thread's access to coded objects.
struct ObjectIo {
  explicit ObjectIo(ClusterClient& cluster_client)
      : cluster(cluster_client), nodes(cluster), reader(cluster, nodes), writer(cluster, nodes) {}

  ClusterClient& cluster;
  NodeSelector nodes;
  BlockReader reader;
  ChunkWriter writer;
  Semaphore repair_read_window{kRepairReadWindowBytes};
};

}  // namespace caldera
