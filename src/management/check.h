#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

struct CheckOptions {
  bool is_deep = false;  // Also verifies every checksum, and the parity of every chunk.
  // Garbage that its shard's push deletes within this time is not an orphan.
  Duration orphan_delay = 1s;
};

struct CheckReport {
  uint64_t referenced_fragment_count = 0;
  // Referenced, and absent, too short, or on a node that is unreachable or retired.
  uint64_t missing_fragment_count = 0;
  uint64_t corrupt_fragment_count = 0;
  uint64_t orphan_fragment_count = 0;  // Stored, and garbage.
  std::vector<std::string> problems;   // Sentences about missing and corrupt fragments.
};

// Compares the references of all shards with the inventories of all storage nodes. Concurrent
// writes, compaction and repair cause no false report.
Task<Result<CheckReport>> check_cluster(Context context, CheckOptions options);

}  // namespace caldera::management
