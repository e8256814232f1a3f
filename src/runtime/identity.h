// What a Network has authenticated about a peer. See docs/security.md.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>

#include "base/result.h"

namespace caldera {

// kNone is for the certificates of release 0.1.0.
enum class Role : uint8_t { kNone, kAdmin, kMetadata, kStorage, kGateway, kWorker };

using RoleSet = uint32_t;

constexpr RoleSet to_role_set(Role role) { return RoleSet{1} << std::to_underlying(role); }

inline constexpr RoleSet kAnyRole = ~RoleSet{0};

// These may call and serve every method. Metadata nodes hold all secrets, and serve the API.
inline constexpr RoleSet kPrivilegedRoles =
    to_role_set(Role::kNone) | to_role_set(Role::kAdmin) | to_role_set(Role::kMetadata);

constexpr bool can_act_as(Role role, Role required_role) {
  return (to_role_set(role) & (kPrivilegedRoles | to_role_set(required_role))) != 0;
}

// "none", "admin", and so on.
std::string_view format_role(Role role);

// Fails with kInvalidArgument, also for "none".
Result<Role> parse_role(std::string_view text);

struct Identity {
  uint64_t serial_number = 0;
  Role role = Role::kNone;
};

// A set of credentials that only grows, so copies can be merged in any order.
struct Revocations {
  std::set<uint64_t> serial_numbers;
  bool requires_role = false;  // Whether it contains every credential with Role::kNone.

  bool contains(Identity identity) const;
  bool includes(const Revocations& other) const;
  void merge(const Revocations& other);
};

}  // namespace caldera
