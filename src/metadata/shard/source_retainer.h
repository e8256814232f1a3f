#pragma once

#include <memory>
#include <set>

#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Serves the methods of protocol/sources.h on a shard's leader, and releases the sources that are
// no longer needed, or whose space is.
class SourceRetainer {
 public:
  SourceRetainer(ShardReplica& replica, ClusterClient& cluster, const ShardOptions& options);

  Task<Result<proto::Empty>> retain_sources(proto::ChunkSources request);
  proto::FindSourcesResponse find_sources(const proto::FindSourcesRequest& request) const;
  proto::ChunkList find_chunks_without_sources(const proto::ChunkList& request) const;

 private:
  Task<> run_release_loop();
  Task<> release_sources(proto::ReleaseSources request);
  Task<> release_for_other_shards();
  proto::ReleaseSources select_unneeded_sources(bool has_current_view);
  proto::ReleaseSources select_sources_for_space() const;
  proto::ReleaseSources select_newer_sources() const;
  bool is_table_full() const;
  bool is_releasable(SourceTable::Key key, const proto::ChunkSources& record) const;

  ShardReplica& replica_;
  const ShardState& state_ = replica_.get_state();
  ClusterClient& cluster_;
  const ShardOptions& options_;
  HashMap<ObjectId, Instant> confirmation_times_;  // Since when it has 8 confirmed disks.
  // Their retentions are not applied yet. A proposal may outlive this leader.
  std::shared_ptr<std::multiset<ObjectId>> proposed_chunks_ =
      std::make_shared<std::multiset<ObjectId>>();
  TaskScope tasks_;
};

}  // namespace caldera
