// How snapshots differ, computed from their maps alone.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"
#include "management/names.h"

namespace caldera::management {

struct ChangedRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_zero = false;  // The range was discarded or zeroed.

  friend bool operator==(const ChangedRange&, const ChangedRange&) = default;
};

// Returns the ascending ranges of `target` that may differ from `base`. The snapshots may be in any
// order and of any volumes. `base` counts as zeros past its size.
Task<Result<std::vector<ChangedRange>>> list_changed_ranges(Context context, SnapshotName base,
                                                            SnapshotName target);

}  // namespace caldera::management
