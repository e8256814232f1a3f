#pragma once

#include <optional>

#include "runtime/disk.h"
#include "wal/extent_allocator.h"
#include "wal/superblock.h"

namespace caldera::wal {

// Locates a zone whose announcement is lost, by reading the whole disk for its batch headers.
// Returns nullopt if there is none, or if they show that the zone is not one extent.
Task<Result<std::optional<Extent>>> search_for_zone(Disk& disk, const Superblock& superblock,
                                                    uint64_t zone_index);

}  // namespace caldera::wal
