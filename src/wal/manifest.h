// A manifest describes a checkpoint and the zones of the log. It is stored in the superblock, or in
// blob parts if it is too large.
#pragma once

#include "wal/disk_space.h"
#include "wal/manifest.pb.h"
#include "wal/superblock.h"
#include "wal/zone_table.h"

namespace caldera::wal {

// Sets the root of `superblock` to `manifest`. Returns the blob parts that the root refers to.
Task<Result<Blob>> store_manifest(DiskSpace& space, const proto::Manifest& manifest,
                                  Superblock& superblock);

// Reads the manifest of `superblock`, and adds the blob parts that hold it to `manifest_parts`.
Task<Result<proto::Manifest>> load_manifest(DiskSpace& space, const Superblock& superblock,
                                            Blob& manifest_parts);

proto::Blob encode_blob(const Blob& blob);
proto::Zone encode_zone(uint64_t index, const ExtentAllocation& allocation);

// Take ownership of the extents that a recovered message names. Fail with kCorrupt.
Result<Blob> claim_blob(DiskSpace& space, const proto::Blob& message);
Status claim_zone(DiskSpace& space, const proto::Zone& message, ZoneTable& zones);

}  // namespace caldera::wal
