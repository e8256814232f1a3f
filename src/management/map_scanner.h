// Reads block maps directly, without a gateway or an attachment.
#pragma once

#include <functional>
#include <memory>

#include "blockmap/movable_snapshot.h"
#include "management/context.h"
#include "management/names.h"
#include "management/targets.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// A snapshot. It must not outlive the MapScanner that loaded it.
struct MappedDisk {
  std::shared_ptr<MovableSnapshot> snapshot;
  uint64_t size_bytes = 0;
};

struct ComparedRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_changed = false;
  bool is_zero = false;  // In the target.
};

// Each lookup of a name has the timeout that `context` had left at construction. Reads of maps wait
// through faults.
class MapScanner {
 public:
  explicit MapScanner(Context context);

  Task<Result<MappedDisk>> load_snapshot(SnapshotName name);
  Task<Result<MappedDisk>> load_target(Target target);

  // Passes ascending ranges that cover `target` to `visit_range`. An empty `base` stands for zeros.
  static Task<Status> compare_disks(MappedDisk base, MappedDisk target,
                                    std::function<void(const ComparedRange&)> visit_range);

 private:
  // Fails with kNotFound unless `target` is still the snapshot that `expected` describes.
  Task<Result<MapReference>> load_reference(const Targets& target, proto::SnapshotInfo expected);

  RenewableContext context_;
  ObjectIo io_;
  MapContext maps_;
};

}  // namespace caldera::management
