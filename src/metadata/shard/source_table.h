#pragma once

#include <map>
#include <ranges>

#include "metadata/shard/copy_on_write_table.h"
#include "protocol/map_types.h"
#include "protocol/sources.pb.h"

namespace caldera {

struct ShardState;

// The sources of chunks on unconfirmed disks. Their fragments are not garbage.
class SourceTable {
 public:
  using Key = std::pair<ShardId, ObjectId>;  // Of a chunk, which may be in another shard.

  const CopyOnWriteTable<Key, proto::ChunkSources>& get_records() const { return records_; }
  size_t get_byte_count() const { return byte_count_; }
  bool is_retained(const FragmentId& fragment) const { return source_counts_.contains(fragment); }

  // The nodes that have a retained fragment.
  auto get_nodes() const { return std::views::keys(source_counts_by_node_); }

  // Both are idempotent. They read `state`, and report released fragments to its observer.
  Status retain_sources(const ShardState& state, const proto::ChunkSources& request);
  void release_sources(const ShardState& state, const proto::ReleaseSources& request);

  // Adds an element of get_records() of the table of `shard`.
  Status restore_record(ShardId shard, const proto::ChunkSources& record);

 private:
  void add_sources(ShardId shard, const proto::ChunkSources& addition);

  CopyOnWriteTable<Key, proto::ChunkSources> records_;
  CopyOnWriteTable<FragmentId, uint32_t> source_counts_;
  std::map<NodeId, uint64_t> source_counts_by_node_;
  size_t byte_count_ = 0;
};

// Whether an edit can still reference a fragment of `chunk` that is not referenced yet.
bool has_pending_edit(const ShardState& state, const Chunk& chunk);

// Returns the names and the nodes of the fragments of `source`, which is a segment or a chunk.
Result<Chunk> parse_stripe(const proto::Source& source);

// Returns the segment or chunk of `source`, if that is an object of `shard`.
std::optional<ObjectId> find_source_object(const proto::Source& source, ShardId shard);

}  // namespace caldera
