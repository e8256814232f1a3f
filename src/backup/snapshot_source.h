#pragma once

#include <string>
#include <vector>

#include "backup/repository.pb.h"
#include "blockmap/map_difference.h"
#include "blockmap/overlay.h"

namespace caldera::backup {

// The snapshot that a backup copies.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // Has the volume, the names, the time and the size.
  virtual const format::Backup& get_description() const = 0;

  // Makes compare_blocks() compare with the snapshot of `base` instead of zeros, and returns true,
  // if that still exists. Null restores the zeros.
  virtual Task<Result<bool>> select_base(const format::Backup* base) = 0;

  // See compare_views(). `blocks` are within one region.
  virtual Task<Result<std::vector<ComparedExtent>>> compare_blocks(BlockInterval blocks) = 0;

  // Returns the concatenated data of `extents`, which ascend within one region.
  virtual Task<Result<std::string>> read_blocks(std::vector<BlockInterval> extents) = 0;

  // Fails if the snapshot or the base was deleted. All earlier results are right if it succeeds.
  virtual Task<Status> check_snapshots_exist() = 0;
};

// A snapshot that is re-created under its name has another time.
inline bool is_same_snapshot(const format::Backup& left, const format::Backup& right) {
  return left.volume_id() == right.volume_id() && left.snapshot_name() == right.snapshot_name() &&
         left.created_at_ms() == right.created_at_ms() && left.size_bytes() == right.size_bytes();
}

}  // namespace caldera::backup
