#pragma once

#include "protocol/forwarding.pb.h"
#include "protocol/history_methods.h"
#include "protocol/identifiers.h"
#include "rpc/method.h"
#include "rpc/method_table.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::ForwardRequest, proto::ForwardResponse> kForwardRequest{410};

// True for the methods of the leader of `group`, except for those of Raft and of recoveries.
inline bool is_forwardable(ShardId group, uint32_t method_id) {
  const uint32_t family = method_id / 100;
  return family == 3 || method_id == kGetHistoryStatus.id ||
         (group != ShardId() && (family == 2 || family == 5 || family == 6));
}

// True for those methods of shard_methods.h that gateways call.
inline bool is_on_data_path(uint32_t method_id) {
  return method_id / 100 == 2 &&
         (rpc::get_caller_roles(method_id) & to_role_set(Role::kGateway)) != 0;
}

}  // namespace caldera::methods
