// The part of BlockReader that reads blocks from the retained sources of their chunk.
#include <algorithm>

#include "base/counters.h"
#include "chunk/block_reader.h"
#include "chunk/source_list.h"

namespace caldera {
namespace {

const Counter kSourceReads("retained_source_reads");

Result<std::vector<Buffer>> copy_content(std::string_view content,
                                         std::span<const JournalBlock> blocks) {
  std::vector<Buffer> copies;
  for (const JournalBlock& block : blocks) {
    if (block.index >= content.size() / kBlockSize) {
      return make_error(ErrorCode::kCorrupt, "a source of {} bytes has no block {}", content.size(),
                        block.index);
    }
    copies.push_back(
        Buffer::copy_from(to_bytes(content.substr(size_t{block.index} * kBlockSize, kBlockSize))));
  }
  return copies;
}

// Takes each fragment from the one of `sources` that can supply it. They are placements of one
// chunk, of which a later one is preferred.
Task<Result<Chunk>> combine_placements(StripeReader& stripes, ReadPriority priority,
                                       std::span<const proto::Source> sources) {
  CO_ASSIGN_OR_RETURN(Chunk combined, from_proto(sources.back().chunk()));
  FragmentMask received = 0;
  for (const proto::Source& source : sources) {
    CO_ASSIGN_OR_RETURN(const Chunk chunk, from_proto(source.chunk()));
    StripeRequest request{.shard = ShardId(source.shard()),
                          .chunk = &chunk,
                          .priority = priority,
                          .skipped_blocks = SkippedBlocks::kLostOrUnavailable};
    request.add_range(0, kRowSize);
    const StripeData data = co_await stripes.read_all(request);
    received |= data.intact;
    // An unreachable fragment may return, and so keeps a block from counting as lost.
    for (const uint32_t index : list_fragments(data.intact | (data.unreachable & ~received))) {
      combined.replace_fragment(index, chunk.placement[index],
                                request.get_fragment_id(index).object);
    }
  }
  co_return combined;
}

// A source never changes. So the placements of a chunk among its sources may have 8 fragments
// together, although none has them alone. Returns a source for each such combination.
Task<Result<std::vector<proto::Source>>> combine_sources(
    StripeReader& stripes, ReadPriority priority, const proto::FindSourcesResponse& response) {
  std::map<std::tuple<uint32_t, ObjectId, std::string>, std::vector<proto::Source>> groups;
  for (const proto::Source& source : response.sources()) {
    if (source.has_chunk()) {
      groups[{source.shard(), from_proto(source.chunk().id()), source.extents()}].push_back(source);
    }
  }
  std::vector<proto::Source> combinations;
  for (const auto& [key, sources] : groups) {
    if (sources.size() > 1) {
      CO_ASSIGN_OR_RETURN(const Chunk chunk,
                          co_await combine_placements(stripes, priority, sources));
      *combinations.emplace_back(sources.back()).mutable_chunk() = to_proto(chunk);
    }
  }
  co_return combinations;
}

}  // namespace

Task<Status> BlockReader::recover_blocks(const ChunkRead& read, Status status,
                                         std::span<Buffer> output) {
  AbsentBlocks absent;
  for (auto block = output.begin(); const BlockSpan& span : read.spans) {
    for (uint32_t index = 0; index < span.block_count; ++index, ++block) {
      if (block->empty()) {
        absent[span.first_block + index] = &*block;
      }
    }
  }
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await find_sources(cluster_, read.shard, read.chunk.id,
                                            absent.begin()->first, absent.rbegin()->first + 1));
  if (response.sources().empty()) {
    co_return status;
  }
  kSourceReads.add(1);
  // A failed read has left out the chunk's readable blocks too.
  proto::Source& chunk = *response.add_sources();
  chunk.set_shard(read.shard.value);
  *chunk.mutable_chunk() = to_proto(read.chunk);
  append_record(*chunk.mutable_extents(), SourceExtent{.block_count = read.chunk.block_count});

  // The second pass finds the errors of the remaining blocks. They are lost only if every copy is.
  status = {};
  bool has_combinations = false;
  for (const SkippedBlocks skipped : {SkippedBlocks::kLostOrUnavailable, read.skipped_blocks}) {
    for (int index = 0; index < response.sources_size() && !absent.empty(); ++index) {
      Status result = co_await read_source(response.sources(index), read.priority, skipped, absent);
      if (!result && !has_error(status, ErrorCode::kUnavailable)) {
        status = std::move(result);
      }
      if (index + 1 == response.sources_size() && !absent.empty() &&
          !std::exchange(has_combinations, true)) {
        CO_ASSIGN_OR_RETURN(const auto combinations,
                            co_await combine_sources(stripes_, read.priority, response));
        response.mutable_sources()->Add(combinations.begin(), combinations.end());
      }
    }
  }
  co_return absent.empty() ? Status() : status;
}

Task<Status> BlockReader::read_source(const proto::Source& source, ReadPriority priority,
                                      SkippedBlocks skipped_blocks, AbsentBlocks& absent) {
  CO_ASSIGN_OR_RETURN(auto extents, parse_extents(source));
  std::ranges::sort(extents, {}, &SourceExtent::source_offset);
  std::vector<JournalBlock> locations;
  std::vector<uint32_t> chunk_offsets;
  for (const SourceExtent& extent : extents) {
    for (auto block = absent.lower_bound(extent.chunk_offset);
         block != absent.end() && block->first < extent.chunk_offset + extent.block_count;
         ++block) {
      locations.push_back(
          {extent.source_offset + (block->first - extent.chunk_offset), extent.checksum});
      chunk_offsets.push_back(block->first);
    }
  }
  if (locations.empty()) {
    co_return Status();
  }
  const ShardId shard(source.shard());
  std::vector<Buffer> blocks(locations.size());
  if (source.has_segment()) {
    CO_ASSIGN_OR_RETURN(const Segment segment, from_proto(source.segment()));
    CO_ASSIGN_OR_RETURN(blocks,
                        co_await read_segment(shard, segment, locations, priority, skipped_blocks));
  } else if (source.has_chunk()) {
    CO_ASSIGN_OR_RETURN(const Chunk chunk, from_proto(source.chunk()));
    std::vector<BlockSpan> spans(locations.size());
    std::ranges::transform(locations, spans.begin(),
                           [](JournalBlock block) { return BlockSpan{block.index, 1}; });
    const ChunkRead read{shard, chunk, spans, priority, skipped_blocks};
    CO_ASSIGN_OR_RETURN(blocks, co_await read_spans(read, /*uses_sources=*/false));
  } else {
    CO_ASSIGN_OR_RETURN(blocks, copy_content(source.content(), locations));
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!blocks[index].empty()) {
      *absent.extract(chunk_offsets[index]).mapped() = std::move(blocks[index]);
    }
  }
  co_return Status();
}

}  // namespace caldera
