#pragma once

#include "chunk/block_reader.h"
#include "chunk/chunk_writer.h"

namespace caldera {

// One thread's access to coded objects.
struct ObjectIo {
  explicit ObjectIo(ClusterClient& cluster_client)
      : cluster(cluster_client), nodes(cluster), reader(cluster, nodes), writer(cluster, nodes) {}

  ClusterClient& cluster;
  NodeSelector nodes;
  BlockReader reader;
  ChunkWriter writer;
};

}  // namespace caldera
