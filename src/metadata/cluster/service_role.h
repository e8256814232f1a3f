#pragma once

#include "base/result.h"
#include "protocol/cluster.pb.h"
#include "runtime/identity.h"

namespace caldera {

// Fails with kPermissionDenied unless `caller_role` may register the node of `request`.
inline Status check_service_role(const proto::ServiceHeartbeatRequest& request, Role caller_role) {
  using Service = proto::ServiceHeartbeatRequest;
  const Role role = request.role() == Service::ROLE_GATEWAY  ? Role::kGateway
                    : request.role() == Service::ROLE_WORKER ? Role::kWorker
                                                             : Role::kMetadata;
  if (!can_act_as(caller_role, role)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "credentials with the role {} cannot register the {} node '{}'",
                      format_role(caller_role), format_role(role), request.name());
  }
  return {};
}

}  // namespace caldera
