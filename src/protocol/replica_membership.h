#pragma once

#include "protocol/cluster_management.pb.h"
#include "protocol/group_layout.h"

namespace caldera {

inline bool has_any_replica(const proto::Membership& membership, const std::string& address) {
  return std::ranges::any_of(membership.groups(), [&](const proto::GroupLayout& layout) {
    return has_replica_at(layout, address);
  });
}

}  // namespace caldera
