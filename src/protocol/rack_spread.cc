#include "protocol/rack_spread.h"

#include <algorithm>

namespace caldera {

void RackSpread::add_host(const std::string& rack, const std::string& host) {
  hosts_.insert(host);
  hosts_by_rack_[rack].insert(host);
}

Status RackSpread::check_placement(bool is_rack_limited) const {
  if (hosts_.size() < kFragmentCount) {
    return make_error(ErrorCode::kConflict, "{} storage hosts are too few: writes need {}",
                      hosts_.size(), kFragmentCount);
  }
  size_t fragment_count = 0;
  for (const auto& [rack, hosts] : hosts_by_rack_) {
    fragment_count += std::min<size_t>(hosts.size(), kParityFragmentCount);
  }
  if (is_rack_limited && fragment_count < kFragmentCount) {
    return make_error(ErrorCode::kConflict,
                      "the storage hosts of {} racks hold only {} of a stripe's {} fragments with "
                      "at most {} in a rack, so a rack failure would lose data",
                      hosts_by_rack_.size(), fragment_count, kFragmentCount, kParityFragmentCount);
  }
  return {};
}

}  // namespace caldera
