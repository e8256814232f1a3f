// Queries on the member list of a group. Each address occurs at most once in it.
#pragma once

#include <algorithm>
#include <string_view>

#include "raft/raft.pb.h"

namespace caldera::raft {

inline bool is_voter(const proto::Member& member) { return member.role() == proto::ROLE_VOTER; }

inline size_t count_voters(const proto::Configuration& configuration) {
  return std::ranges::count_if(configuration.members(), is_voter);
}

inline size_t count_replacements(const proto::Configuration& configuration) {
  return std::ranges::count(configuration.members(), proto::ROLE_REPLACEMENT, &proto::Member::role);
}

// How many voters an election or a commit needs. A vacancy does not lower it, so the voters that
// fill a vacancy always outnumber the old disks that the group tolerates.
inline size_t get_quorum_size(const proto::Configuration& configuration) {
  return (count_voters(configuration) + count_replacements(configuration)) / 2 + 1;
}

// Whether any `voter_count` voters include two of each quorum, one of which may have an old disk.
inline bool has_spare_voter(const proto::Configuration& configuration, size_t voter_count) {
  return voter_count + count_replacements(configuration) > get_quorum_size(configuration) &&
         voter_count >= get_quorum_size(configuration);
}

// Returns nullptr if no member has `address`.
inline const proto::Member* find_member(const proto::Configuration& configuration,
                                        std::string_view address) {
  const auto member = std::ranges::find(configuration.members(), address, &proto::Member::address);
  return member == configuration.members().end() ? nullptr : &*member;
}

inline bool has_replica(const proto::Configuration& configuration, uint64_t replica_id) {
  return replica_id != 0 &&
         std::ranges::count(configuration.members(), replica_id, &proto::Member::replica_id) != 0;
}

inline proto::Member make_member(const std::string& address, uint64_t replica_id,
                                 proto::Role role) {
  proto::Member member;
  member.set_address(address);
  member.set_replica_id(replica_id);
  member.set_role(role);
  return member;
}

}  // namespace caldera::raft
