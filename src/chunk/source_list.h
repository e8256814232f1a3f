#pragma once

#include <map>
#include <span>

#include "protocol/cluster_client.h"
#include "protocol/sources.h"

namespace caldera {

// Returns the retained sources of the blocks [first_block, end_block) of `chunk`. Fails with
// kUnavailable if the shard does not answer soon.
Task<Result<proto::FindSourcesResponse>> find_sources(ClusterClient& cluster, ShardId shard,
                                                      ObjectId chunk, uint32_t first_block,
                                                      uint32_t end_block);

// Records where the blocks of a new chunk were copied from. Each call describes the next blocks.
class SourceList {
 public:
  explicit SourceList(ShardId chunk_shard) : chunk_shard_(chunk_shard) {}

  // `entry` locates the blocks in the object, which belongs to `shard`.
  void add_blocks(ShardId shard, const Chunk& chunk, const MapEntry& entry);
  void add_blocks(ShardId shard, const Segment& segment, const MapEntry& entry);

  // For blocks that were computed, and not copied. The shard stores them.
  void add_content(std::span<const Buffer> blocks);

  // Makes the shards retain these sources of `chunk`, and the sources that those have in turn.
  Task<Status> retain_sources(ClusterClient& cluster, const Chunk& chunk);

 private:
  // Returns the source of `object`, which is created if it is new.
  proto::Source& get_source(ShardId shard, ObjectId object);
  void add_extent(proto::Source& source, const MapEntry& entry);
  Task<Status> add_inherited_sources(ClusterClient& cluster, size_t source_index);
  Task<Status> send_sources(ClusterClient& cluster, ShardId shard, const Chunk& chunk) const;

  ShardId chunk_shard_;
  uint32_t block_count_ = 0;
  std::vector<proto::Source> sources_;
  std::map<std::pair<ShardId, ObjectId>, size_t> source_indexes_;
};

}  // namespace caldera
