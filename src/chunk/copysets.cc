#include "chunk/copysets.h"

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/assert.h"
#include "base/bytes.h"
#include "base/hash_map.h"
#include "base/units.h"

namespace caldera {
namespace {

// Both bound the work of adapt_copysets() if hosts or racks keep a node from its share.
constexpr size_t kMaxCandidateCount = 64;
constexpr int kMaxBalancePassCount = 8;

using EncodedCopyset = std::array<NodeId, kCopysetSize>;

// Stride scheduling: the nodes with the fewest memberships per byte of capacity come first.
struct QueueEntry {
  NodeLocation location;
  uint64_t stride = 0;
  uint32_t membership_count = 0;

  auto get_priority() const {
    return std::tuple(stride * membership_count,
                      compute_shuffle_key(location.node, membership_count));
  }
  bool operator<(const QueueEntry& other) const { return get_priority() < other.get_priority(); }
};

// Rounds to 4 significant bits, so that disks of about the same size are shuffled together.
uint64_t compute_stride(uint64_t capacity_bytes) {
  constexpr uint64_t kStrideScale = uint64_t{1} << 32;
  const uint64_t capacity_mib = std::max<uint64_t>(capacity_bytes / kMiB, 16);
  return kStrideScale / round_down(capacity_mib, std::bit_floor(capacity_mib) / 8);
}

size_t get_copyset_count(size_t member_count) {
  return divide_round_up(member_count * kCopysetsPerNode, kCopysetSize);
}

class CopysetBuilder {
 public:
  // Adopts the nodes of `copysets` that are members, and on distinct hosts.
  CopysetBuilder(std::span<const CopysetMember> members, std::vector<Copyset> copysets)
      : copysets_(std::move(copysets)) {
    HashMap<uint32_t, HashSet<HostDomain>> hosts_by_rack;
    for (const CopysetMember& member : members) {
      entries_[member.location.node] = {member.location, compute_stride(member.capacity_bytes)};
      hosts_by_rack[member.location.rack_index].insert(member.location.host);
    }
    for (const auto& [rack_index, hosts] : hosts_by_rack) {
      host_counts_[rack_index] = hosts.size();
    }
    for (Copyset& copyset : copysets_) {
      const SpreadSelection selection = make_selection(copyset);
      copyset.clear();
      for (const NodeLocation& location : selection.get_nodes()) {
        copyset.push_back(location.node);
        ++entries_.at(location.node).membership_count;
      }
    }
    for (const auto& [node, entry] : entries_) {
      queue_.insert(entry);
    }
  }

  // An uneven copyset also has vacancies: racks may have been added or renamed since it was filled.
  void fill_vacancies() {
    for (Copyset& copyset : copysets_) {
      if (copyset.size() < kCopysetSize || !is_evenly_spread(copyset)) {
        for (const NodeId node : std::exchange(copyset, select_nodes(copyset))) {
          add_memberships(node, -1);
        }
        for (const NodeId node : copyset) {
          add_memberships(node, 1);
        }
      }
    }
  }

  // Returns whether it has replaced a node.
  bool balance_memberships() {
    bool has_changed = false;
    // One position at a time spreads new nodes over the copysets, and so over their peers.
    for (size_t index = 0; index < kCopysetSize; ++index) {
      for (Copyset& copyset : copysets_) {
        has_changed |= index < copyset.size() && try_replace_node(copyset, index);
      }
    }
    return has_changed;
  }

  std::vector<Copyset> take_copysets() { return std::move(copysets_); }

 private:
  SpreadSelection make_selection(const Copyset& copyset, NodeId omitted_node = {}) const {
    SpreadSelection selection(kCopysetSize);
    for (const NodeId node : copyset) {
      if (const auto entry = entries_.find(node); entry != entries_.end() && node != omitted_node) {
        selection.try_add(entry->second.location, kCopysetSize);
      }
    }
    return selection;
  }

  // Whether no rack with an unused host has two members fewer than another rack.
  bool is_evenly_spread(const Copyset& copyset) const {
    HashMap<uint32_t, size_t> member_counts;
    size_t max_count = 0;
    for (const NodeId node : copyset) {
      max_count = std::max(max_count, ++member_counts[entries_.at(node).location.rack_index]);
    }
    return max_count < 2 ||
           std::ranges::all_of(
               host_counts_,
               [&](const auto& entry) {
                 return member_counts[entry.first] >= std::min(entry.second, max_count - 1);
               });
  }

  void add_memberships(NodeId node, int count) {
    QueueEntry& entry = entries_.at(node);
    queue_.erase(entry);
    entry.membership_count += count;
    queue_.insert(entry);
  }

  Copyset select_nodes(const Copyset& preferred_nodes) const {
    SpreadSelection selection(kCopysetSize);
    for (size_t rack_limit = 1; rack_limit <= kCopysetSize; ++rack_limit) {
      for (const NodeId node : preferred_nodes) {
        selection.try_add(entries_.at(node).location, rack_limit);
      }
      // A pass ends once every rack is at the limit, so it rarely reads far into the queue.
      const size_t max_size = std::min(kCopysetSize, rack_limit * host_counts_.size());
      for (auto entry = queue_.begin();
           entry != queue_.end() && selection.get_nodes().size() < max_size; ++entry) {
        selection.try_add(entry->location, rack_limit);
      }
    }
    Copyset copyset;
    for (const NodeLocation& location : selection.get_nodes()) {
      copyset.push_back(location.node);
    }
    return copyset;
  }

  // A replacement leaves both nodes below the load that the replaced one had, so they end. It never
  // makes the spread over racks less even.
  bool try_replace_node(Copyset& copyset, size_t index) {
    const QueueEntry current = entries_.at(copyset[index]);
    const uint64_t load = current.stride * current.membership_count;
    const auto is_less_loaded = [&](const QueueEntry& entry) {
      return entry.stride * (entry.membership_count + 1) < load;
    };
    auto candidates =
        queue_ | std::views::take(kMaxCandidateCount) | std::views::take_while(is_less_loaded);
    if (candidates.begin() == candidates.end()) {
      return false;
    }
    SpreadSelection selection = make_selection(copyset, current.location.node);
    const size_t rack_limit =
        1 + std::ranges::count(selection.get_nodes(), current.location.rack_index,
                               &NodeLocation::rack_index);
    for (const QueueEntry& candidate : candidates) {
      selection.try_add(candidate.location, rack_limit);
      if (selection.get_nodes().size() == copyset.size()) {
        copyset[index] = candidate.location.node;
        add_memberships(copyset[index], 1);
        add_memberships(current.location.node, -1);
        return true;
      }
    }
    return false;
  }

  std::vector<Copyset> copysets_;
  HashMap<NodeId, QueueEntry> entries_;
  std::set<QueueEntry> queue_;
  HashMap<uint32_t, size_t> host_counts_;  // By rack index.
};

}  // namespace

uint64_t compute_shuffle_key(NodeId node, uint32_t round) {
  uint64_t key = (uint64_t{round} << 32 | node.value) + 0x9e3779b97f4a7c15;
  key = (key ^ key >> 30) * 0xbf58476d1ce4e5b9;
  key = (key ^ key >> 27) * 0x94d049bb133111eb;
  return key ^ key >> 31;
}

std::vector<Copyset> derive_copysets(std::span<const CopysetMember> members) {
  CopysetBuilder builder(members, std::vector<Copyset>(get_copyset_count(members.size())));
  builder.fill_vacancies();
  return builder.take_copysets();
}

std::vector<Copyset> adapt_copysets(std::span<const Copyset> stored,
                                    std::span<const CopysetMember> members) {
  if (stored.empty() || members.size() <= kMaxNodeCountWithoutStoredCopysets) {
    return derive_copysets(members);
  }
  // The slack keeps the copysets while hosts are exchanged.
  const size_t count = get_copyset_count(members.size());
  std::vector<Copyset> copysets(stored.begin(), stored.end());
  copysets.resize(std::clamp(copysets.size(), count, count + count / 8));
  CopysetBuilder builder(members, std::move(copysets));
  builder.fill_vacancies();
  for (int pass = 0; pass < kMaxBalancePassCount && builder.balance_memberships(); ++pass) {
  }
  return builder.take_copysets();
}

std::string encode_copysets(std::span<const Copyset> copysets) {
  std::vector<EncodedCopyset> records(copysets.size());
  for (size_t index = 0; index < copysets.size(); ++index) {
    CALDERA_ASSERT(copysets[index].size() <= kCopysetSize);
    std::ranges::copy(copysets[index], records[index].begin());
  }
  return encode_records(records);
}

Result<std::vector<Copyset>> decode_copysets(std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto records, parse_records<EncodedCopyset>(bytes));
  std::vector<Copyset> copysets;
  copysets.reserve(records.size());
  for (const EncodedCopyset& record : records) {
    copysets.emplace_back(record.begin(), std::ranges::find(record, NodeId()));
  }
  return copysets;
}

}  // namespace caldera
