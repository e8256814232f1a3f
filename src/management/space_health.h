// The part of the health that concerns free space.
#pragma once

#include "management/health.h"

namespace caldera::management {

// Sets the writable bytes, and reports a shortage. The other figures of `status` must be set.
void assess_space(const ClusterReports& reports, ClusterStatus& status);

}  // namespace caldera::management
