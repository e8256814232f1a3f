// Copysets bound the combinations of nodes that share a stripe, so that most simultaneous failures
// of 4 nodes in a large cluster lose nothing.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "chunk/spread_selection.h"

namespace caldera {

// A stripe takes 11 of these nodes. The others leave room to balance space and to avoid failures.
inline constexpr size_t kCopysetSize = 16;

// The number of copysets that a node of average capacity belongs to.
inline constexpr size_t kCopysetsPerNode = 4;

using Copyset = std::vector<NodeId>;

struct CopysetMember {
  NodeLocation location;
  uint64_t capacity_bytes = 0;

  friend bool operator==(const CopysetMember&, const CopysetMember&) = default;
};

// The SplitMix64 output function of `round` << 32 | `node`, which shuffles nodes identically in
// every build.
uint64_t compute_shuffle_key(NodeId node, uint32_t round);

// Returns copysets of distinct hosts that are spread over racks as evenly as possible. Within those
// rules, a node's share of them follows its capacity. The order of `members` has no effect.
std::vector<Copyset> derive_copysets(std::span<const CopysetMember> members);

// A cluster with at most this many active nodes stores no copysets.
inline constexpr size_t kMaxNodeCountWithoutStoredCopysets = 64;

// Returns `stored` with as few changes as `members` require: it replaces the nodes that are gone
// or that make the spread over racks uneven, adds copysets for a cluster that has grown, and gives
// new nodes their share by single replacements. Without `stored`, or in a small cluster, it equals
// derive_copysets(). Repeated calls reach a fixed point, usually with the first.
std::vector<Copyset> adapt_copysets(std::span<const Copyset> stored,
                                    std::span<const CopysetMember> members);

// Each copyset has kCopysetSize identifiers of 4 bytes, padded with 0.
std::string encode_copysets(std::span<const Copyset> copysets);
Result<std::vector<Copyset>> decode_copysets(std::string_view bytes);

}  // namespace caldera
