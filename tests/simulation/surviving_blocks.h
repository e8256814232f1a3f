#pragma once

#include <functional>

#include "nbd/uri.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// Returns an error unless a read of `range` may return `values` now.
using ContentCheck = std::function<Status(CellRange range, const CellValues& values)>;

// Reads each block of an export after the faults have destroyed rows. A block must have the content
// that `check_content` accepts. Its read may fail or wait only if one of those rows held such a
// content, or a page of a block map.
Task<Status> verify_surviving_blocks(WorkloadContext& context, nbd::Uri uri, uint32_t cell_count,
                                     ContentCheck check_content);

}  // namespace caldera::simulation
