#pragma once

#include "management/health.h"

namespace caldera::management {

// Reports the metadata nodes that work, but are slow or lossy, or that a gateway cannot reach.
void assess_metadata_links(const ClusterReports& reports, ClusterStatus& status);

}  // namespace caldera::management
