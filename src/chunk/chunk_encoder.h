#pragma once

#include <span>
#include <vector>

#include "chunk/erasure_code.h"
#include "runtime/task.h"

namespace caldera {

// Returns the 11 fragments of the chunk `id`, with row checksums. `blocks` holds whole blocks, at
// least one. The Task yields to the event loop at intervals.
Task<FragmentBuffers> encode_chunk(ShardId shard, ObjectId id, std::span<const ByteSpan> blocks);

std::vector<ByteSpan> list_byte_spans(std::span<const Buffer> buffers);

}  // namespace caldera
