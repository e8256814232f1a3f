#include "chunk/copysets.h"

#include <algorithm>
#include <bit>
#include <tuple>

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

Copyset take_copyset(std::vector<QueueEntry>& queue) {
  SpreadSelection selection(kCopysetSize);
  selection.fill(queue, 1, kCopysetSize);
  Copyset copyset;
  for (const NodeLocation& location : selection.get_nodes()) {
    copyset.push_back(location.node);
    const auto position = std::ranges::find(queue, location, &QueueEntry::location);
    ++position->membership_count;
    std::rotate(position, position + 1, std::upper_bound(position + 1, queue.end(), *position));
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
  std::vector<QueueEntry> queue;
  queue.reserve(members.size());
  for (const CopysetMember& member : members) {
    queue.push_back({member.location, compute_stride(member.capacity_bytes)});
  }
  std::sort(queue.begin(), queue.end());
  std::vector<Copyset> copysets(divide_round_up(members.size() * kCopysetsPerNode, kCopysetSize));
  std::ranges::generate(copysets, [&] { return take_copyset(queue); });
  return copysets;
}

}  // namespace caldera
