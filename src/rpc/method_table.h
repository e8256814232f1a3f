// Which roles may call and serve each method.
#pragma once

#include <span>

#include "runtime/identity.h"

namespace caldera::rpc {

struct MethodRule {
  uint16_t id = 0;
  std::string_view name;
  RoleSet other_callers = 0;  // Besides kPrivilegedRoles.
  RoleSet other_servers = 0;  // Likewise.
};

std::span<const MethodRule> list_method_rules();

// Empty for a method without a rule.
RoleSet get_caller_roles(uint16_t method_id);

// A client sends the request to no other role, because it may hold data or secrets.
RoleSet get_server_roles(uint16_t method_id);

// Returns the kPermissionDenied error for a `role` that is not among get_caller_roles().
Error make_denial_error(uint16_t method_id, Role role);

}  // namespace caldera::rpc
