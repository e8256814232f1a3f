// Why metadata groups have no leader, and the operator's order that ends a wait for lost replicas.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"
#include "management/recovery/replica_survey.h"

namespace caldera::management {

// Asks every replica, and returns sentences that name each cause and the next command. They omit
// the groups that have a leader or can elect one, and are empty if no metadata node answers.
Task<std::vector<std::string>> diagnose_metadata_groups(Context context);

// Returns those sentences for the reports in `survey`.
std::vector<std::string> diagnose_replica_survey(const ReplicaSurvey& survey);

// Appends those sentences to the message of `error`. Works also after the deadline of `context`.
Task<Error> add_quorum_diagnosis(Context context, Error error);

// Returns those sentences once all members of a group answer, and still only an operator can give
// it a leader.
Task<Error> wait_for_blocked_group(Context context);

// Lets the groups that wait only for the metadata nodes at `addresses` elect a leader without them,
// and returns once they have. An entry that only those nodes hold is lost. kConflict: no such group
// waits for one of `addresses`.
Task<Status> declare_replicas_lost(Context context, std::vector<std::string> addresses);

}  // namespace caldera::management
