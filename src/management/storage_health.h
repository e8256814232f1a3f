// The parts of the health that concern disks and failure domains.
#pragma once

#include "management/health.h"

namespace caldera::management {

// Reports exposed stripes, and layouts that cannot avoid them or may be misconfigured.
void assess_failure_domains(const ClusterReports& reports, ClusterStatus& status);

// Reports the replaced disks that are running, or that maps still reference, and their successors.
void assess_replaced_disks(const ClusterReports& reports, ClusterStatus& status);

// Reports the drains that wait for retained sources or for space.
void assess_drains(const ClusterReports& reports, ClusterStatus& status);

}  // namespace caldera::management
