// Copies a snapshot out of the cluster, from the storage nodes: it needs no gateway and no
// attachment. The deadline of the Context limits each metadata step, and each stall of the
// transfer.
#pragma once

#include "management/names.h"
#include "management/transfer.h"

namespace caldera::management {

// Tells a snapshot from a later one of the same name, and from those of other clusters.
struct SnapshotIdentity {
  uint64_t volume_id = 0;
  uint64_t map_id = 0;
  uint64_t map_version = 0;
  int64_t created_at_ms = 0;

  friend bool operator==(const SnapshotIdentity&, const SnapshotIdentity&) = default;
};

struct ExportedSnapshot {
  SnapshotName name;
  SnapshotIdentity identity;
  uint64_t size_bytes = 0;
};

// It gets begin(), and then disjoint ranges. Those of write() ascend.
class ImageSink {
 public:
  virtual ~ImageSink() = default;

  virtual Status begin(const ExportedSnapshot& snapshot) = 0;
  virtual Status write(uint64_t offset, ByteSpan data) = 0;

  // Only an export with a base calls it.
  virtual Status write_zeroes(uint64_t offset, uint64_t length) = 0;
};

struct ExportOptions {
  // Only the ranges that differ from this snapshot are written. Absent: from an empty volume.
  std::optional<ExportedSnapshot> base;
  std::function<void(uint64_t copied_bytes, uint64_t total_bytes)> report_progress;
  Interruption interruption;
};

// Writes `source`, a VOLUME or VOLUME@SNAPSHOT, to `image`. A volume is read through a temporary
// snapshot. Returns the bytes of data written. Fails if the snapshot or the base is deleted or
// replaced before the end.
Task<Result<uint64_t>> export_image(Context context, std::string source, ImageSink& image,
                                    ExportOptions options);

}  // namespace caldera::management
