#include "protocol/map_types.h"

#include <algorithm>

namespace caldera {
namespace {

using NodeList = google::protobuf::RepeatedField<uint32_t>;

void write_placement(const Placement& placement, NodeList& nodes) {
  for (const NodeId node : placement) {
    nodes.Add(node.value);
  }
}

Result<Placement> parse_placement(const NodeList& nodes) {
  if (nodes.size() != kFragmentCount) {
    return make_error(ErrorCode::kCorrupt, "placement has {} nodes, expected {}", nodes.size(),
                      kFragmentCount);
  }
  Placement placement;
  std::ranges::transform(nodes, placement.begin(), [](uint32_t node) { return NodeId(node); });
  return placement;
}

Result<ObjectLayout> parse_layout(proto::ObjectLayout layout) {
  if (!proto::ObjectLayout_IsValid(layout)) {
    return make_error(ErrorCode::kUnsupported, "object layout {} is from a newer release",
                      static_cast<int>(layout));
  }
  return static_cast<ObjectLayout>(layout);
}

}  // namespace

bool has_distinct_hosts(const Placement& placement) {
  std::array<HostId, kFragmentCount> hosts;
  std::ranges::transform(placement, hosts.begin(), get_host_id);
  std::ranges::sort(hosts);
  return std::ranges::adjacent_find(hosts) == hosts.end();
}

MapEntry MapEntry::get_overlap(uint64_t begin_block, uint64_t end_block) const {
  CALDERA_ASSERT(begin_block < get_end_block() && first_block < end_block);
  MapEntry overlap = *this;
  overlap.first_block = std::max(first_block, begin_block);
  overlap.block_count = std::min(get_end_block(), end_block) - overlap.first_block;
  if (kind != EntryKind::kZero) {
    overlap.object_offset += overlap.first_block - first_block;
  }
  return overlap;
}

FragmentId Chunk::get_fragment_id(ShardId shard, uint32_t index) const {
  const auto replacement = std::ranges::find(replacements, index, &Replacement::index);
  return {replacement == replacements.end() ? id : replacement->object, shard, index};
}

void Chunk::replace_fragment(uint32_t index, NodeId node, ObjectId object) {
  std::erase_if(replacements, [&](const Replacement& other) { return other.index == index; });
  replacements.push_back({index, object});
  placement[index] = node;
  missing_fragments &= ~(1U << index);
}

proto::ObjectId to_proto(ObjectId id) {
  proto::ObjectId message;
  message.set_session(id.session.value);
  message.set_sequence(id.sequence);
  return message;
}

proto::Segment to_proto(const Segment& segment) {
  proto::Segment message;
  *message.mutable_id() = to_proto(segment.id);
  write_placement(segment.placement, *message.mutable_nodes());
  message.set_block_count(segment.block_count);
  message.set_missing_fragments(segment.missing_fragments);
  message.set_layout(static_cast<proto::ObjectLayout>(segment.layout));
  return message;
}

proto::Chunk to_proto(const Chunk& chunk) {
  proto::Chunk message;
  *message.mutable_id() = to_proto(chunk.id);
  write_placement(chunk.placement, *message.mutable_nodes());
  message.set_block_count(chunk.block_count);
  for (const Chunk::Replacement& replacement : chunk.replacements) {
    proto::Chunk::Replacement& output = *message.add_replacements();
    output.set_index(replacement.index);
    *output.mutable_object() = to_proto(replacement.object);
  }
  message.set_version(chunk.version.value);
  message.set_live_block_count(chunk.live_block_count);
  message.set_relocation_count(chunk.relocation_count);
  message.set_missing_fragments(chunk.missing_fragments);
  message.set_has_lost_rows(chunk.has_lost_rows);
  message.set_layout(static_cast<proto::ObjectLayout>(chunk.layout));
  return message;
}

proto::Run to_proto(const Run& run) {
  proto::Run message;
  message.set_base_version(run.base_version.value);
  message.set_last_version(run.last_version.value);
  message.set_entry_count(run.entry_count);
  for (const ObjectId chunk : run.page_chunks) {
    *message.add_page_chunks() = to_proto(chunk);
  }
  message.set_root(run.root);
  return message;
}

proto::MapReference to_proto(const MapReference& reference) {
  proto::MapReference message;
  message.set_shard(reference.shard.value);
  message.set_map(reference.map.value);
  message.set_version(reference.version.value);
  return message;
}

ObjectId from_proto(const proto::ObjectId& message) {
  return {SessionId(message.session()), message.sequence()};
}

Result<Segment> from_proto(const proto::Segment& message) {
  ASSIGN_OR_RETURN(const Placement placement, parse_placement(message.nodes()));
  ASSIGN_OR_RETURN(const ObjectLayout layout, parse_layout(message.layout()));
  return Segment{.id = from_proto(message.id()),
                 .placement = placement,
                 .block_count = message.block_count(),
                 .missing_fragments = static_cast<FragmentMask>(message.missing_fragments()),
                 .layout = layout};
}

Result<Chunk> from_proto(const proto::Chunk& message) {
  if (message.block_count() == 0 || message.block_count() > kMaxChunkBlockCount) {
    return make_error(ErrorCode::kCorrupt, "chunk block_count={} is not in [1, {}]",
                      message.block_count(), kMaxChunkBlockCount);
  }
  ASSIGN_OR_RETURN(const Placement placement, parse_placement(message.nodes()));
  ASSIGN_OR_RETURN(const ObjectLayout layout, parse_layout(message.layout()));
  Chunk chunk{.id = from_proto(message.id()),
              .placement = placement,
              .block_count = message.block_count(),
              .version = Version(message.version()),
              .live_block_count = message.live_block_count(),
              .relocation_count = static_cast<uint8_t>(message.relocation_count()),
              .missing_fragments = static_cast<FragmentMask>(message.missing_fragments()),
              .layout = layout,
              .has_lost_rows = message.has_lost_rows()};
  for (const proto::Chunk::Replacement& replacement : message.replacements()) {
    if (replacement.index() >= kFragmentCount) {
      return make_error(ErrorCode::kCorrupt, "fragment index={} is not below {}",
                        replacement.index(), kFragmentCount);
    }
    chunk.replacements.push_back({replacement.index(), from_proto(replacement.object())});
  }
  return chunk;
}

Run from_proto(const proto::Run& message) {
  Run run{.base_version = Version(message.base_version()),
          .last_version = Version(message.last_version()),
          .entry_count = message.entry_count(),
          .root = message.root()};
  for (const proto::ObjectId& chunk : message.page_chunks()) {
    run.page_chunks.push_back(from_proto(chunk));
  }
  return run;
}

MapReference from_proto(const proto::MapReference& message) {
  return {ShardId(message.shard()), MapId(message.map()), Version(message.version())};
}

}  // namespace caldera
