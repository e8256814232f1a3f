#pragma once

#include <boost/container_hash/hash.hpp>
#include <cstdint>

#include "base/strong_id.h"

namespace caldera {

// A Raft group that owns volumes. Shards are numbered from 1.
using ShardId = StrongId<struct ShardTag, uint32_t>;
inline constexpr uint32_t kMaxShardCount = 1024;

// The position, in its shard's history, of the command that opened the session.
using SessionId = StrongId<struct SessionTag, uint64_t>;

// Assigned by the cluster group; never 0 and never reused.
using VolumeId = StrongId<struct VolumeTag, uint64_t>;

// Unique within a shard, and never reused.
using MapId = StrongId<struct MapTag, uint64_t>;
using AttachmentId = StrongId<struct AttachmentTag, uint64_t>;

// The number of entries that were ever committed to a map. Entry N has version N, from 1.
using Version = StrongId<struct VersionTag, uint64_t>;

// Incremented whenever the right to write a map changes owner.
using Epoch = StrongId<struct EpochTag, uint64_t>;

// One formatted disk; never 0 and never reused. The upper bits identify its host, so any process
// can check a placement for distinct hosts without a node table.
using NodeId = StrongId<struct NodeTag, uint32_t>;
using HostId = StrongId<struct HostTag, uint32_t>;

inline constexpr uint32_t kDiskSerialBits = 14;

constexpr NodeId make_node_id(HostId host, uint32_t disk_serial) {
  return NodeId(host.value << kDiskSerialBits | disk_serial);
}

constexpr HostId get_host_id(NodeId node) { return HostId(node.value >> kDiskSerialBits); }

// Names a segment, a chunk or a replacement fragment within a shard. Never reused.
struct ObjectId {
  SessionId session;
  uint64_t sequence = 0;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;
  friend size_t hash_value(const ObjectId& id) {
    size_t hash = id.session.value;
    boost::hash_combine(hash, id.sequence);
    return hash;
  }
};

// Names one fragment in the cluster. A name is only ever sent to one node.
struct FragmentId {
  ObjectId object;
  ShardId shard;
  uint32_t index = 0;  // 0 to 7 hold data, 8 to 10 parity.

  friend auto operator<=>(const FragmentId&, const FragmentId&) = default;
  friend size_t hash_value(const FragmentId& id) {
    size_t hash = hash_value(id.object);
    boost::hash_combine(hash, uint64_t{id.shard.value} << 32 | id.index);
    return hash;
  }
};
static_assert(sizeof(FragmentId) == 24);

}  // namespace caldera

template <>
struct fmt::formatter<caldera::ObjectId> : fmt::formatter<std::string_view> {
  auto format(const caldera::ObjectId& id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{}.{}", id.session, id.sequence);
  }
};

template <>
struct fmt::formatter<caldera::FragmentId> : fmt::formatter<std::string_view> {
  auto format(const caldera::FragmentId& id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{}.{}.{}", id.shard, id.object, id.index);
  }
};
