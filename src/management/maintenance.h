// Stops and restarts nodes without stalling I/O.
#pragma once

#include "management/node_selection.h"

namespace caldera::management {

inline constexpr Duration kMaxMaintenanceDuration = std::chrono::days(7);

struct StopAssessment {
  std::vector<std::string> names;
  std::vector<std::string> problems;  // Sentences. Each is a reason why I/O would stall or fail.
  std::vector<std::string> warnings;  // Sentences about effects that the operator may accept.
  std::vector<std::string> reserved_names;  // Those of `names` that reserve_stop() has reserved.
  uint64_t permit_id = 0;  // See protocol/stop_permit.h. 0 for a permit without a holder.
  std::vector<std::string> previously_reserved_names;  // Those that were in maintenance before.

  bool is_safe() const { return problems.empty(); }
};

// Predicts the effect of stopping the selected nodes, in addition to the nodes that are down or in
// maintenance. It is safe if all data stays readable, writes find 11 hosts, and every metadata
// group keeps its quorum.
Task<Result<StopAssessment>> assess_stop(Context context, NodeSelection selection);

// Repeats assess_stop() until it is safe, or until shortly before the deadline.
Task<Result<StopAssessment>> wait_until_safe_to_stop(Context context, NodeSelection selection);

// Returns the selected names once each of these nodes answers, and the cluster counts it as up. The
// latter alone still holds for a few seconds after a node has stopped.
Task<Result<std::vector<std::string>>> wait_until_up(Context context, NodeSelection selection);

// For `duration` from now, the fragments of the selected storage nodes are not rebuilt while those
// are down. They, and from format version 4 on the selected metadata nodes, count as stopped in
// every assessment. kConflict: the selected nodes, of any role, are not safe to stop.
Task<Result<std::vector<std::string>>> start_maintenance(Context context, NodeSelection selection,
                                                         Duration duration);

// From format version 5 on, it keeps the permits of other holders than `selection.permit_holder`.
Task<Result<std::vector<std::string>>> end_maintenance(Context context, NodeSelection selection);

// As assess_stop(), but a safe stop also starts the maintenance of its nodes. The cluster group
// logs it only if no other has started since the assessment, so two callers never share spare
// redundancy.
Task<Result<StopAssessment>> reserve_stop(Context context, NodeSelection selection,
                                          Duration duration);

// Repeats reserve_stop() until it is safe, or until shortly before the deadline.
Task<Result<StopAssessment>> wait_and_reserve_stop(Context context, NodeSelection selection,
                                                   Duration duration);

// As wait_and_reserve_stop(), but with the permit `permit_id`, a result of derive_permit_id().
// From format version 5 on, it is independent of the nodes' other permits.
Task<Result<StopAssessment>> acquire_stop_permit(Context context, NodeSelection selection,
                                                 Duration duration, uint64_t permit_id);

// Ends the permit for which acquire_stop_permit() has returned `assessment`. `ends_other_permits`
// includes the abandoned permits of its nodes and, before format version 5, all their permits.
Task<Status> release_stop_permit(Context context, StopAssessment assessment,
                                 bool ends_other_permits);

// Keeps that permit, but lets a later release_stop_permit() with `ends_other_permits` end it.
Task<Status> abandon_stop_permit(Context context, StopAssessment assessment);

}  // namespace caldera::management
