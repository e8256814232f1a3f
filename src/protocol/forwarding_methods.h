#pragma once

#include "protocol/forwarding.pb.h"
#include "rpc/method.h"
#include "rpc/method_table.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::ForwardRequest, proto::ForwardResponse> kForwardRequest{410};

// True for those methods of shard_methods.h that gateways call. None depends on the caller's role.
inline bool is_forwardable(uint32_t method_id) {
  return method_id / 100 == 2 &&
         (rpc::get_caller_roles(method_id) & to_role_set(Role::kGateway)) != 0;
}

}  // namespace caldera::methods
