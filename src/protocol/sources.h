// The records and the methods of sources.proto.
#pragma once

#include <vector>

#include "protocol/map_types.h"
#include "protocol/sources.pb.h"
#include "rpc/method.h"

namespace caldera {

// Consecutive blocks of a chunk that are also consecutive in a source.
struct SourceExtent {
  uint32_t chunk_offset = 0;
  uint32_t source_offset = 0;
  uint32_t block_count = 0;
  uint32_t checksum = 0;  // In a segment, where `block_count` is 1: the CRC32C of the block.
};

// Fails with kCorrupt if an extent exceeds the largest chunk.
inline Result<std::vector<SourceExtent>> parse_extents(const proto::Source& source) {
  ASSIGN_OR_RETURN(auto extents, parse_records<SourceExtent>(source.extents()));
  for (const SourceExtent& extent : extents) {
    if (uint64_t{extent.chunk_offset} + extent.block_count > kMaxChunkBlockCount) {
      return make_error(ErrorCode::kCorrupt,
                        "source extent exceeds a chunk: chunk_offset={} block_count={}",
                        extent.chunk_offset, extent.block_count);
    }
  }
  return extents;
}

namespace methods {

inline constexpr rpc::Method<proto::ChunkSources, proto::Empty> kRetainSources{240};
inline constexpr rpc::Method<proto::FindSourcesRequest, proto::FindSourcesResponse> kFindSources{
    241};
inline constexpr rpc::Method<proto::ChunkList, proto::ChunkList> kFindChunksWithoutSources{242};

}  // namespace methods
}  // namespace caldera
