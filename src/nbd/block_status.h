#pragma once

#include "nbd/block_device.h"
#include "nbd/request_validation.h"

namespace caldera::nbd {

inline constexpr size_t kMaxExtentCount = 16384;  // For each of the two contexts.
inline constexpr uint32_t kMaxBlockStatusReplySize =
    2 * (sizeof(ChunkHeader) + sizeof(BigUint32) + kMaxExtentCount * sizeof(ExtentDescriptor));

// Returns the reply to the block status `request`, with one chunk for each context in `extensions`.
// The length that it queries from `device` is proportional to the length that the reply describes.
Task<Result<Buffer>> build_block_status_reply(BlockDevice& device, Extensions extensions,
                                              const Request& request);

}  // namespace caldera::nbd
