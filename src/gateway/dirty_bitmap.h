#pragma once

#include <memory>
#include <string>
#include <vector>

#include "blockmap/movable_snapshot.h"
#include "gateway/volume.h"
#include "nbd/block_device.h"

namespace caldera {

// The blocks in which an attached snapshot differs from another snapshot of its volume.
class DirtyBitmap {
 public:
  // Fails with kNotFound if `volume` is not a snapshot, or there is no snapshot `base_snapshot`.
  static Task<Result<DirtyBitmap>> open(const Volume& volume, std::string base_snapshot);

  bool is_open() const { return base_ != nullptr; }

  // Has the contract of BlockDevice::get_dirty_extents().
  Task<Result<std::vector<nbd::DirtyExtent>>> get_extents(uint64_t offset, uint64_t length);

 private:
  std::shared_ptr<MovableSnapshot> base_;
  std::shared_ptr<MovableSnapshot> target_;
};

}  // namespace caldera
