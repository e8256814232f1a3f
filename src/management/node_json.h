// The JSON objects of drains, maintenance and rebalances, for the CLI and the API.
#pragma once

#include "management/drain.h"
#include "management/json.h"
#include "management/maintenance.h"
#include "management/rebalance.h"

namespace caldera::management {

Json make_drain_json(const DrainProgress& drain);
Json make_rebalance_json(const RebalanceStatus& status);
Json make_stop_assessment_json(const StopAssessment& assessment);

}  // namespace caldera::management
