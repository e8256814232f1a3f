#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <ranges>

#include "base/assert.h"
#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace caldera::storage {

// Fragments by name. A lookup is one hash probe, and only scans use the order of the names.
template <typename Fragment>
class FragmentTable {
 public:
  size_t size() const { return fragments_.size(); }
  bool empty() const { return fragments_.empty(); }

  auto* find_fragment(this auto& self, const FragmentId& id) {
    const auto position = self.fragments_.find(id);
    return position == self.fragments_.end() ? nullptr : &position->second;
  }

  // Returns the names and fragments after `cursor`, or all without one, in ascending order.
  auto list_after(std::optional<FragmentId> cursor = std::nullopt) const {
    return std::ranges::subrange(cursor ? ids_.upper_bound(*cursor) : ids_.begin(), ids_.end()) |
           std::views::transform(
               [this](const FragmentId& id) -> const auto& { return *fragments_.find(id); });
  }

  void insert_fragment(const FragmentId& id, Fragment fragment) {
    const bool is_new = fragments_.emplace(id, std::move(fragment)).second;
    CALDERA_ASSERT(is_new);
    ids_.insert(id);
  }

  std::optional<Fragment> extract_fragment(const FragmentId& id) {
    const auto position = fragments_.find(id);
    if (position == fragments_.end()) {
      return std::nullopt;
    }
    Fragment fragment = std::move(position->second);
    fragments_.erase(position);
    ids_.erase(id);
    CALDERA_ASSERT(ids_.size() == fragments_.size());
    return fragment;
  }

 private:
  HashMap<FragmentId, Fragment> fragments_;
  absl::btree_set<FragmentId> ids_;
};

}  // namespace caldera::storage
