#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

struct CheckOptions {
  bool is_deep = false;  // Also verifies every checksum, and the parity of every chunk.
  // Garbage that its shard's push deletes within this time is not an orphan.
  Duration orphan_delay = 1s;
  size_t max_range_count = 100'000;  // Of all unreadable disks together. Volumes come first.
};

struct DiskRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// A volume or a snapshot with blocks that are lost, or that need an unreachable node.
struct UnreadableDisk {
  std::string volume;
  std::optional<std::string> snapshot;
  std::vector<DiskRange> ranges;  // Ascending.
  uint64_t unlisted_bytes = 0;    // Unreadable after `ranges`, which `max_range_count` has cut off.

  std::string get_name() const;  // VOLUME or VOLUME@SNAPSHOT.
  uint64_t get_unreadable_bytes() const;
};

struct CheckReport {
  uint64_t referenced_fragment_count = 0;
  // Referenced, and absent, too short, or on a node that is unreachable or retired.
  uint64_t missing_fragment_count = 0;
  uint64_t corrupt_fragment_count = 0;  // Without `is_deep`: those that their nodes know of.
  uint64_t orphan_fragment_count = 0;   // Stored, and garbage.
  std::vector<std::string> problems;    // Sentences about missing and corrupt fragments.
  std::vector<UnreadableDisk> unreadable_disks;  // Sorted by name.
};

// Compares the references of all shards with the inventories of all storage nodes. Concurrent
// writes, compaction and repair cause no false report.
Task<Result<CheckReport>> check_cluster(Context context, CheckOptions options);

}  // namespace caldera::management
