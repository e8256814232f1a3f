#pragma once

#include <cstdint>
#include <set>

namespace caldera::raft {

// A recovery election that has its quorum, and waits only for members that are silent, blank or
// damaged. See Group::permit_recovery().
struct Candidacy {
  bool operator==(const Candidacy&) const = default;

  // The end of the candidate's log.
  uint64_t last_index = 0;
  uint64_t last_term = 0;
  std::set<uint64_t> boot_nonces;  // Of the members that have answered from their own disks.
};

}  // namespace caldera::raft
