#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "protocol/geometry.h"

namespace caldera {

// A set of storage hosts by rack, and whether a stripe fits on them.
class RackSpread {
 public:
  // With this many racks, a stripe has at most kParityFragmentCount fragments in each.
  static constexpr size_t kMinRackCount = 4;

  void add_host(const std::string& rack, const std::string& host);

  size_t get_host_count() const { return hosts_.size(); }
  bool is_rack_limited() const { return hosts_by_rack_.size() >= kMinRackCount; }

  // Fails with kConflict unless a stripe fits on distinct hosts and, if `is_rack_limited`, survives
  // the failure of any rack.
  Status check_placement(bool is_rack_limited) const;
  bool can_survive_rack_failure() const { return check_placement(true).has_value(); }

 private:
  std::set<std::string> hosts_;
  std::map<std::string, std::set<std::string>> hosts_by_rack_;
};

}  // namespace caldera
