#include "chunk/source_list.h"

#include <set>

namespace caldera {
namespace {

constexpr Duration kRetentionTimeout = 30s;
constexpr Duration kQueryTimeout = 2s;
constexpr size_t kMaxRequestSize = 512 * kKiB;
constexpr size_t kMaxContentBlockCount = 16;  // A read of one block transfers its whole source.

// Extends the last extent of `source` if possible.
void append_extent(proto::Source& source, SourceExtent extent) {
  std::string& extents = *source.mutable_extents();
  if (!extents.empty() && !source.has_segment()) {
    auto last = load_record<SourceExtent>(to_bytes(extents).last(sizeof(SourceExtent)));
    if (last.chunk_offset + last.block_count == extent.chunk_offset &&
        last.source_offset + last.block_count == extent.source_offset) {
      last.block_count += extent.block_count;
      extent = last;
      extents.resize(extents.size() - sizeof(SourceExtent));
    }
  }
  append_record(extents, extent);
}

}  // namespace

Task<Result<proto::FindSourcesResponse>> find_sources(ClusterClient& cluster, ShardId shard,
                                                      ObjectId chunk, uint32_t first_block,
                                                      uint32_t end_block) {
  proto::FindSourcesRequest request;
  *request.mutable_chunk() = to_proto(chunk);
  request.set_first_block(first_block);
  request.set_end_block(end_block);
  auto response = co_await cluster.call_shard(shard, methods::kFindSources, std::move(request),
                                              {.deadline = get_time() + kQueryTimeout});
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable,
                         "cannot load the sources of chunk {} of shard {}: {}", chunk, shard,
                         response.error());
  }
  co_return response;
}

void SourceList::add_blocks(ShardId shard, const Chunk& chunk, const MapEntry& entry) {
  proto::Source& source = get_source(shard, chunk.id);
  if (!source.has_chunk()) {
    *source.mutable_chunk() = to_proto(chunk);
  }
  add_extent(source, entry);
}

void SourceList::add_blocks(ShardId shard, const Segment& segment, const MapEntry& entry) {
  proto::Source& source = get_source(shard, segment.id);
  if (!source.has_segment()) {
    *source.mutable_segment() = to_proto(segment);
  }
  add_extent(source, entry);
}

void SourceList::add_content(std::span<const Buffer> blocks) {
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const uint32_t offset = index % kMaxContentBlockCount;
    if (offset == 0) {
      sources_.emplace_back().set_shard(chunk_shard_.value);
    }
    CALDERA_ASSERT(blocks[index].size() == kBlockSize);
    sources_.back().mutable_content()->append(to_string_view(blocks[index].get_bytes()));
    add_extent(sources_.back(), {.object_offset = offset, .block_count = 1});
  }
}

proto::Source& SourceList::get_source(ShardId shard, ObjectId object) {
  const auto [position, is_new] = source_indexes_.try_emplace({shard, object}, sources_.size());
  if (is_new) {
    sources_.emplace_back().set_shard(shard.value);
  }
  return sources_[position->second];
}

void SourceList::add_extent(proto::Source& source, const MapEntry& entry) {
  append_extent(source, {block_count_, entry.object_offset, entry.block_count, entry.checksum});
  block_count_ += entry.block_count;
}

Task<Status> SourceList::retain_sources(ClusterClient& cluster, const Chunk& chunk) {
  CALDERA_ASSERT(block_count_ == chunk.block_count);
  for (const auto& [object, index] : source_indexes_) {
    // A repaired chunk is its own source, and keeps the sources that it has.
    if (sources_[index].has_chunk() && object != std::pair(chunk_shard_, chunk.id)) {
      CO_RETURN_IF_ERROR(co_await add_inherited_sources(cluster, index));
    }
  }
  // The other shards retain their sources only while the chunk's shard has any.
  CO_RETURN_IF_ERROR(co_await send_sources(cluster, chunk_shard_, chunk));
  std::set<ShardId> shards{chunk_shard_};
  for (const proto::Source& source : sources_) {
    if (const ShardId shard(source.shard()); shards.insert(shard).second) {
      CO_RETURN_IF_ERROR(co_await send_sources(cluster, shard, chunk));
    }
  }
  co_return Status();
}

Task<Status> SourceList::add_inherited_sources(ClusterClient& cluster, size_t source_index) {
  const proto::Source direct = sources_[source_index];
  CO_ASSIGN_OR_RETURN(auto response, co_await find_sources(cluster, ShardId(direct.shard()),
                                                           from_proto(direct.chunk().id()), 0,
                                                           direct.chunk().block_count()));
  HashMap<uint32_t, uint32_t> chunk_offsets;  // By the offset in `direct`.
  CO_ASSIGN_OR_RETURN(const auto direct_extents, parse_extents(direct));
  for (const SourceExtent& extent : direct_extents) {
    for (uint32_t index = 0; index < extent.block_count; ++index) {
      chunk_offsets[extent.source_offset + index] = extent.chunk_offset + index;
    }
  }
  for (proto::Source& source : *response.mutable_sources()) {
    CO_ASSIGN_OR_RETURN(const auto extents, parse_extents(source));
    source.clear_extents();
    source.set_is_inherited(true);
    for (const SourceExtent& extent : extents) {
      for (uint32_t index = 0; index < extent.block_count; ++index) {
        if (const auto offset = chunk_offsets.find(extent.chunk_offset + index);
            offset != chunk_offsets.end()) {
          append_extent(source, {offset->second, extent.source_offset + index, 1, extent.checksum});
        }
      }
    }
    if (!source.extents().empty()) {
      sources_.push_back(std::move(source));
    }
  }
  co_return Status();
}

Task<Status> SourceList::send_sources(ClusterClient& cluster, ShardId shard,
                                      const Chunk& chunk) const {
  proto::ChunkSources request;
  request.set_chunk_shard(chunk_shard_.value);
  *request.mutable_chunk() = to_proto(chunk);
  for (auto source = sources_.begin(); source != sources_.end(); request.clear_sources()) {
    for (size_t size = 0; source != sources_.end() && size < kMaxRequestSize; ++source) {
      if (shard == chunk_shard_ || source->shard() == shard.value) {
        size += source->ByteSizeLong();
        *request.add_sources() = *source;
      }
    }
    CO_RETURN_IF_ERROR(co_await cluster.call_shard(shard, methods::kRetainSources, request,
                                                   {.deadline = get_time() + kRetentionTimeout}));
  }
  co_return Status();
}

}  // namespace caldera
