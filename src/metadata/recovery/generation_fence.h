#pragma once

#include <functional>

#include "protocol/cluster_client.h"
#include "raft/group.h"

namespace caldera {

// Decides whether each new generation that this node leads takes effect. Runs until cancelled.
//
// The generation stores its first position on as many witnesses as a confirmation needs, after
// which the earlier generation can acknowledge no write. If a witness has a position that the
// recovery has not given up, the earlier generation has served again, and the new one is superseded
// instead. `find_group` returns nullptr unless the group is open.
Task<> fence_earlier_generations(ClusterClient& cluster,
                                 std::function<raft::Group*(ShardId)> find_group,
                                 bool requires_witnesses);

}  // namespace caldera
