#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <ranges>

#include "base/assert.h"
#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace caldera::storage {

// Fragments by name. A lookup is one hash probe, and only scans use the order of the names. A
// rehash stalls the loop, so it is limited to one of `kPartitionCount` hash tables.
template <typename Fragment, size_t kPartitionCount>
class FragmentTable {
 public:
  size_t size() const { return ids_.size(); }
  bool empty() const { return ids_.empty(); }

  auto* find_fragment(this auto& self, const FragmentId& id) {
    auto& fragments = self.get_partition(id);
    const auto position = fragments.find(id);
    return position == fragments.end() ? nullptr : &position->second;
  }

  // Returns the names and fragments after `cursor`, or all without one, in ascending order.
  auto list_after(std::optional<FragmentId> cursor = std::nullopt) const {
    return std::ranges::subrange(cursor ? ids_.upper_bound(*cursor) : ids_.begin(), ids_.end()) |
           std::views::transform(
               [this](const FragmentId& id) -> const auto& { return *get_partition(id).find(id); });
  }

  void insert_fragment(const FragmentId& id, Fragment fragment) {
    const bool is_new = get_partition(id).emplace(id, std::move(fragment)).second;
    CALDERA_ASSERT(is_new);
    ids_.insert(id);
  }

  std::optional<Fragment> extract_fragment(const FragmentId& id) {
    Fragment* const found = find_fragment(id);
    if (found == nullptr) {
      return std::nullopt;
    }
    Fragment fragment = std::move(*found);
    const size_t erased_count = ids_.erase(id);
    CALDERA_ASSERT(erased_count == 1);
    get_partition(id).erase(id);
    return fragment;
  }

 private:
  auto& get_partition(this auto& self, const FragmentId& id) {
    return self.partitions_[(id.object.session.value + id.object.sequence) % kPartitionCount];
  }

  std::array<HashMap<FragmentId, Fragment>, kPartitionCount> partitions_;
  absl::btree_set<FragmentId> ids_;
};

}  // namespace caldera::storage
