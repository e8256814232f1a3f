#pragma once

#include "management/health.h"

namespace caldera::management {

// Reports the metadata nodes that cannot lead, because they repeatedly fail to reach the storage
// nodes while another metadata node succeeds. Takes at most `context.query_timeout`.
Task<> assess_witness_links(Context context, const ClusterReports& reports, ClusterStatus& status);

}  // namespace caldera::management
