#include "runtime/identity.h"

#include <algorithm>
#include <array>

namespace caldera {
namespace {

constexpr std::array kRoleNames{"none", "admin", "metadata", "storage", "gateway", "worker"};

}  // namespace

std::string_view format_role(Role role) { return kRoleNames.at(std::to_underlying(role)); }

Result<Role> parse_role(std::string_view text) {
  const auto* const position = std::find(kRoleNames.begin() + 1, kRoleNames.end(), text);
  if (position == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "role is {:?}, expected one of {}", text,
                      fmt::join(kRoleNames.begin() + 1, kRoleNames.end(), ", "));
  }
  return static_cast<Role>(position - kRoleNames.begin());
}

bool Revocations::contains(Identity identity) const {
  return serial_numbers.contains(identity.serial_number) ||
         (requires_role && identity.role == Role::kNone);
}

bool Revocations::includes(const Revocations& other) const {
  return std::ranges::includes(serial_numbers, other.serial_numbers) &&
         (requires_role || !other.requires_role);
}

void Revocations::merge(const Revocations& other) {
  serial_numbers.insert(other.serial_numbers.begin(), other.serial_numbers.end());
  requires_role |= other.requires_role;
}

}  // namespace caldera
