// Queries on the layout of a metadata group.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/cluster.pb.h"
#include "runtime/network.h"

namespace caldera {

// Returns the voters that the group is to have. The first is its preferred leader.
inline std::vector<std::string> get_voter_addresses(const proto::GroupLayout& layout) {
  const auto& addresses = layout.replica_addresses();
  return {addresses.begin(), addresses.end() - static_cast<int>(layout.leaving_count())};
}

// Whether the node at `address` is, or is about to be, a member.
inline bool has_replica_at(const proto::GroupLayout& layout, const std::string& address) {
  return std::ranges::count(layout.replica_addresses(), address) != 0;
}

// Whether the group is known to have a log, so that empty replicas must not form it again.
inline bool is_formed(const proto::GroupLayout& layout) {
  return layout.is_converged() || layout.layout_version() > 1;
}

template <typename Texts>
Result<std::vector<Address>> parse_addresses(const Texts& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(addresses.emplace_back(), parse_address(text));
  }
  return addresses;
}

}  // namespace caldera
