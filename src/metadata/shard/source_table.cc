#include "metadata/shard/source_table.h"

#include "chunk/fragment_mask.h"
#include "metadata/shard/commands.h"
#include "protocol/sources.h"

namespace caldera {
namespace {

Status validate_record(const proto::ChunkSources& record) {
  RETURN_IF_ERROR(from_proto(record.chunk()));
  for (const proto::Source& source : record.sources()) {
    RETURN_IF_ERROR(parse_extents(source));
    if (!source.has_content()) {
      RETURN_IF_ERROR(parse_stripe(source));
    }
  }
  return {};
}

// Calls `function(node, fragment)` for each fragment that `shard` retains for a valid `source`.
void for_each_retained_fragment(ShardId shard, const proto::Source& source, const auto& function) {
  if (find_source_object(source, shard)) {
    const Chunk stripe = parse_stripe(source).value();
    for (const uint32_t index : list_fragments(source.retained_fragments())) {
      function(stripe.placement[index], stripe.get_fragment_id(shard, index));
    }
  }
}

// Sets the fields of `source` that only the shard of its `object` knows.
Status complete_source(const ShardState& state, ObjectId object, proto::Source& source) {
  const Chunk stripe = parse_stripe(source).value();
  // Garbage must stay garbage.
  source.set_retained_fragments(select_fragments([&](uint32_t index) {
    return !state.is_garbage(stripe.get_fragment_id(state.shard, index));
  }));
  if (!source.is_inherited() && count_fragments(source.retained_fragments()) < kDataFragmentCount) {
    return make_error(ErrorCode::kConflict, "source {} of shard {} is garbage", object,
                      state.shard);
  }
  if (const ObjectOwner* const owner = state.references.find_owner(object);
      owner != nullptr && source.map() == 0) {
    const MapState& map = state.maps.get(owner->map);
    const auto segment = std::ranges::find(
        map.segments, object, [](const TailSegment& entry) { return entry.segment.id; });
    source.set_map(map.id.value);
    source.set_map_version(map.version.value);
    source.set_version(segment != map.segments.end()
                           ? segment->last_version.value
                           : state.find_chunk(object).value().version.value);
  }
  return {};
}

// Equal for a repeated request.
std::string encode_identity(proto::Source source) {
  source.clear_retained_fragments();
  source.clear_map();
  source.clear_version();
  source.clear_map_version();
  return source.SerializeAsString();
}

}  // namespace

Result<Chunk> parse_stripe(const proto::Source& source) {
  if (source.has_chunk()) {
    return from_proto(source.chunk());
  }
  ASSIGN_OR_RETURN(const Segment segment, from_proto(source.segment()));
  return Chunk{.id = segment.id, .placement = segment.placement};
}

std::optional<ObjectId> find_source_object(const proto::Source& source, ShardId shard) {
  if (source.shard() != shard.value || source.has_content()) {
    return std::nullopt;
  }
  return from_proto(source.has_chunk() ? source.chunk().id() : source.segment().id());
}

bool has_pending_edit(const ShardState& state, const Chunk& chunk) {
  return select_fragments([&](uint32_t index) {
           const FragmentId fragment = chunk.get_fragment_id(state.shard, index);
           return !state.references.find_object(fragment) &&
                  !state.is_past_watermark(fragment.object);
         }) != 0;
}

Status SourceTable::retain_sources(const ShardState& state, const proto::ChunkSources& request) {
  RETURN_IF_ERROR(validate_record(request));
  proto::ChunkSources addition = request;
  for (proto::Source& source : *addition.mutable_sources()) {
    if (const std::optional<ObjectId> object = find_source_object(source, state.shard)) {
      RETURN_IF_ERROR(complete_source(state, *object, source));
    }
  }
  // A job that only adds a source names the present placement, and must not hide a repair's.
  if (const proto::ChunkSources* const record =
          records_.find({state.shard, from_proto(request.chunk().id())});
      record != nullptr && request.chunk_shard() == state.shard.value &&
      state.format_version >= kFormatVersion5 &&
      !has_pending_edit(state, from_proto(request.chunk()).value())) {
    *addition.mutable_chunk() = record->chunk();
  }
  add_sources(state.shard, addition);
  return {};
}

Status SourceTable::restore_record(ShardId shard, const proto::ChunkSources& record) {
  RETURN_IF_ERROR(validate_record(record));
  add_sources(shard, record);
  return {};
}

void SourceTable::add_sources(ShardId shard, const proto::ChunkSources& addition) {
  const Key key(ShardId(addition.chunk_shard()), from_proto(addition.chunk().id()));
  proto::ChunkSources& record =
      records_.contains(key) ? records_.get_mutable(key) : records_.insert(key, {});
  record.set_chunk_shard(addition.chunk_shard());
  *record.mutable_chunk() = addition.chunk();
  HashSet<std::string> identities;
  for (const proto::Source& source : record.sources()) {
    identities.insert(encode_identity(source));
  }
  for (const proto::Source& source : addition.sources()) {
    if (!identities.insert(encode_identity(source)).second) {
      continue;
    }
    *record.add_sources() = source;
    byte_count_ += source.ByteSizeLong();
    for_each_retained_fragment(shard, source, [&](NodeId node, const FragmentId& fragment) {
      ++source_counts_by_node_[node];
      ++(is_retained(fragment) ? source_counts_.get_mutable(fragment)
                               : source_counts_.insert(fragment, 0));
    });
  }
}

void SourceTable::release_sources(const ShardState& state, const proto::ReleaseSources& request) {
  const auto release_fragment = [&](NodeId node, const FragmentId& fragment) {
    if (--source_counts_by_node_.at(node) == 0) {
      source_counts_by_node_.erase(node);
    }
    if (--source_counts_.get_mutable(fragment) == 0) {
      source_counts_.erase(fragment);
      if (state.observer != nullptr) {
        state.observer->record_unreferenced_fragment(node, fragment);
      }
    }
  };
  for (const proto::ReleaseSources::Item& item : request.items()) {
    const Key key(ShardId(item.chunk_shard()), from_proto(item.chunk()));
    proto::ChunkSources* const record = records_.find_mutable(key);
    if (record == nullptr) {
      continue;
    }
    std::set<std::optional<ObjectId>> objects;
    for (const proto::ObjectId& object : item.objects()) {
      objects.insert(from_proto(object));
    }
    auto sources = std::exchange(*record->mutable_sources(), {});
    for (proto::Source& source : sources) {
      if (objects.empty() || objects.contains(find_source_object(source, state.shard))) {
        byte_count_ -= source.ByteSizeLong();
        for_each_retained_fragment(state.shard, source, release_fragment);
      } else {
        *record->add_sources() = std::move(source);
      }
    }
    if (record->sources().empty()) {
      records_.erase(key);
    }
  }
}

Result<proto::Empty> commands::retain_sources(ShardState& state,
                                              const proto::ChunkSources& request) {
  RETURN_IF_ERROR(state.sources.retain_sources(state, request));
  return proto::Empty();
}

Result<proto::Empty> commands::release_sources(ShardState& state,
                                               const proto::ReleaseSources& request) {
  state.sources.release_sources(state, request);
  return proto::Empty();
}

}  // namespace caldera
