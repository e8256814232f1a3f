#include "chunk/copysets.h"

#include <algorithm>
#include <bit>
#include <set>
#include <tuple>

#include "base/hash_map.h"
#include "base/units.h"

namespace caldera {
namespace {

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

Copyset take_copyset(std::set<QueueEntry>& queue, size_t rack_count) {
  SpreadSelection selection(kCopysetSize);
  std::vector<QueueEntry> entries;
  for (size_t rack_limit = 1; rack_limit <= kCopysetSize; ++rack_limit) {
    // A pass ends once every rack is at the limit, so it rarely reads far into the queue.
    const size_t max_size = std::min(kCopysetSize, rack_limit * rack_count);
    for (auto entry = queue.begin(); entry != queue.end() && entries.size() < max_size; ++entry) {
      selection.try_add(entry->location, rack_limit);
      if (selection.get_nodes().size() > entries.size()) {
        entries.push_back(*entry);
      }
    }
  }
  Copyset copyset;
  for (QueueEntry& entry : entries) {
    copyset.push_back(entry.location.node);
    queue.erase(entry);
    ++entry.membership_count;
    queue.insert(entry);
  }
  return copyset;
}

}  // namespace

uint64_t compute_shuffle_key(NodeId node, uint32_t round) {
  uint64_t key = (uint64_t{round} << 32 | node.value) + 0x9e3779b97f4a7c15;
  key = (key ^ key >> 30) * 0xbf58476d1ce4e5b9;
  key = (key ^ key >> 27) * 0x94d049bb133111eb;
  return key ^ key >> 31;
}

std::vector<Copyset> derive_copysets(std::span<const CopysetMember> members) {
  std::set<QueueEntry> queue;
  HashSet<uint32_t> racks;
  for (const CopysetMember& member : members) {
    queue.insert({member.location, compute_stride(member.capacity_bytes)});
    racks.insert(member.location.rack_index);
  }
  std::vector<Copyset> copysets(divide_round_up(members.size() * kCopysetsPerNode, kCopysetSize));
  std::ranges::generate(copysets, [&] { return take_copyset(queue, racks.size()); });
  return copysets;
}

}  // namespace caldera
