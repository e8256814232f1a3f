// A simulated client process with an ObjectIo and a Session, in front of in-memory servers.
//
//   FakeCluster cluster;
//   auto written = cluster.run(cluster.io.writer.write_chunk(cluster.session, blocks,
//   space_class)); cluster.get_node(written->chunk.placement[0]).process.crash();
#pragma once

#include <deque>

#include "chunk/object_io.h"
#include "support/fake_metadata.h"
#include "support/fake_storage_node.h"

namespace caldera {

struct FakeClusterOptions {
  uint64_t seed = 1;
  uint32_t node_count = 14;  // Each is on its own host.
  uint32_t rack_count = 1;   // Node I is in rack I % rack_count.
  uint64_t node_capacity_bytes = kGiB;
};

class FakeCluster {
 public:
  static constexpr ShardId kShard = FakeMetadata::kShard;

  explicit FakeCluster(FakeClusterOptions options = {});

  // Runs `task` on the client process, and returns its result.
  template <typename T>
  T run(Task<T> task) {
    return client.run(std::move(task));
  }

  FakeStorageNode& get_node(NodeId node) { return nodes.at(get_host_id(node).value - 1); }

  // The entry of `node` in the view. A crash does not change it. Call refresh_view() after an edit.
  proto::StorageNodeInfo& get_node_info(NodeId node);
  void refresh_view();

  // Stores `blocks` as a new segment, directly in the nodes' memory.
  Segment create_segment(std::span<const Buffer> blocks);

  uint64_t get_read_count() const;

  Simulator simulator;
  FakeMetadata metadata;
  std::deque<FakeStorageNode> nodes;
  Process& client;
  ClusterClient& cluster_client;
  ObjectIo& io;
  Session& session;
};

}  // namespace caldera
