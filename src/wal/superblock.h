// The root of a disk, stored in each of its first two pages.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/format_version.h"
#include "runtime/disk.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {

inline constexpr uint64_t kSuperblockAreaSize = 2 * kPageSize;
inline constexpr size_t kMaxSuperblockRootSize = 3072;

// The role that formatted a disk. The values are part of the disk format.
enum class Owner : uint32_t { kStorageNode = 1, kMetadataServer = 2 };

using Uuid = std::array<std::byte, 16>;

struct Superblock {
  FormatVersion format_version = kFormatVersion1;
  Owner owner = Owner::kStorageNode;
  Uuid uuid{};
  uint64_t nonce = 0;  // Marks the batches of the log.
  uint32_t zone_size = 0;
  uint32_t root_depth = 0;  // The number of indirections between `root` and the manifest.
  std::string root;
};

// Whether `page` may be what an interrupted write of a superblock leaves on a blank disk.
bool is_torn_first_superblock(ByteSpan page);

// Returns one page.
Buffer encode_superblock(const Superblock& superblock);

// Returns the newest intact copy, or nullopt if there is no trace of one. Fails as Log::open().
// For `salvages`, see LogOptions.
Task<Result<std::optional<Superblock>>> load_superblock(Disk& disk, Owner owner,
                                                        bool salvages = false);

// Rewrites each copy that is unreadable or differs from the loaded `superblock`.
Task<Status> repair_superblocks(Disk& disk, const Superblock& superblock);

// Durably writes one copy after the other, so that a power loss leaves at least one intact.
Task<Status> store_superblock(Disk& disk, const Superblock& superblock);

}  // namespace caldera::wal
