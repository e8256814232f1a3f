#include "management/node_json.h"

namespace caldera::management {

Json make_drain_json(const DrainProgress& drain) {
  return {{"name", drain.name},
          {"state", format_node_state(drain.state)},
          {"fragment_count", drain.fragment_count}};
}

Json make_rebalance_json(const RebalanceStatus& status) {
  return {{"running", status.is_running},
          {"imbalance_bytes", status.imbalance_bytes},
          {"exposed_chunk_count", status.exposed_chunk_count},
          {"min_used_fraction", status.min_used_fraction},
          {"max_used_fraction", status.max_used_fraction}};
}

Json make_stop_assessment_json(const StopAssessment& assessment) {
  return {{"safe", assessment.is_safe()},
          {"nodes", assessment.names},
          {"problems", assessment.problems},
          {"warnings", assessment.warnings}};
}

}  // namespace caldera::management
