// What the leader of the cluster group does for the requests about API tokens. Both functions
// require a state that includes all committed changes.
#pragma once

#include "metadata/cluster/cluster_context.h"
#include "protocol/api_token.pb.h"

namespace caldera {

Task<Result<proto::ClusterCommand>> make_token_command(ClusterContext context,
                                                       proto::CreateApiTokenRequest request);

Task<Result<proto::ApiTokenList>> list_unexpired_tokens(ClusterContext context,
                                                        proto::ListApiTokensRequest request);

}  // namespace caldera
