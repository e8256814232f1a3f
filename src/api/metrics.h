// The metrics of docs/monitoring.md.
#pragma once

#include <optional>
#include <string>

#include "management/context.h"

namespace caldera::api {

// Returns the metrics of the cluster and of its nodes, or only of those with the role `role`, in
// the Prometheus text format. An unavailable cluster or node is reported in the metrics: the only
// error is kInvalidArgument.
Task<Result<std::string>> collect_metrics(management::Context context,
                                          std::optional<std::string> role);

}  // namespace caldera::api
