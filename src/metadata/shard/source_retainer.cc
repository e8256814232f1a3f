#include "metadata/shard/source_retainer.h"

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "chunk/failure_domain_map.h"
#include "metadata/shard/newer_sources.h"
#include "protocol/cluster_space.h"
#include "protocol/sources.h"

namespace caldera {
namespace {

constexpr Duration kRequestTimeout = 1s;

// The view shows the space that one step has freed before the next step.
constexpr Duration kReleaseInterval = 2s;
constexpr size_t kStepsToReleaseAll = 4;
constexpr size_t kMaxReleaseCount = 64 * 1024;  // Bounds a command.

ClusterSpace measure_space(const ClusterClient& cluster) {
  HostSpaces hosts(cluster.get_min_live_bytes());
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (is_in_service(node.info)) {
      hosts.add_node(node.info);
    }
  }
  // Without 11 hosts, more space would not let writes continue.
  return hosts.get_host_count() < kFragmentCount ? ClusterSpace() : hosts.measure_space();
}

proto::ReleaseSources::Item& add_item(proto::ReleaseSources& request, SourceTable::Key key) {
  proto::ReleaseSources::Item& item = *request.add_items();
  item.set_chunk_shard(key.first.value);
  *item.mutable_chunk() = to_proto(key.second);
  return item;
}

bool is_up(const proto::StorageNodeInfo& info) { return info.is_up(); }

bool is_confirmed(const proto::StorageNodeInfo& info) {
  return info.is_up() && !is_unconfirmed(info);
}

bool is_confirmed_or_accepted(const proto::StorageNodeInfo& info) {
  return is_confirmed(info) || (info.is_up() && info.accepts_data_loss());
}

using NodePredicate = bool (*)(const proto::StorageNodeInfo&);

FragmentMask find_fragments(const ClusterClient& cluster, const Placement& placement,
                            NodePredicate predicate) {
  return select_fragments([&](uint32_t index) {
    const StorageNode* const node = cluster.find_storage_node(placement[index]);
    return node != nullptr && predicate(node->info);
  });
}

// Whether `chunk` is readable from the nodes that satisfy `predicate`.
bool has_enough_fragments(const ClusterClient& cluster, const Chunk& chunk,
                          NodePredicate predicate) {
  return !chunk.has_lost_rows &&
         count_fragments(find_fragments(cluster, chunk.placement, predicate) &
                         ~chunk.missing_fragments) >= kDataFragmentCount;
}

Placement get_placement(const proto::Source& source) {
  return source.has_chunk() ? from_proto(source.chunk()).value().placement
                            : from_proto(source.segment()).value().placement;
}

// Returns the disks that a drain waits for. A replaced disk is also draining in the view.
HashSet<NodeId> find_drained_disks(const ClusterClient& cluster, const SourceTable& sources) {
  HashSet<std::string_view> active_names;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.state() == proto::NODE_STATE_ACTIVE) {
      active_names.insert(node.info.name());
    }
  }
  HashSet<NodeId> disks;
  for (const NodeId id : sources.get_nodes()) {
    if (const StorageNode* const node = cluster.find_storage_node(id);
        node != nullptr && !active_names.contains(node->info.name())) {
      disks.insert(id);
    }
  }
  return disks;
}

bool has_source_on(const proto::ChunkSources& record, const HashSet<NodeId>& disks) {
  return !disks.empty() && std::ranges::any_of(record.sources(), [&](const proto::Source& source) {
    return !source.has_content() && std::ranges::any_of(get_placement(source), [&](NodeId node) {
      return disks.contains(node);
    });
  });
}

}  // namespace

SourceRetainer::SourceRetainer(ShardReplica& replica, ClusterClient& cluster,
                               const ShardOptions& options)
    : replica_(replica), cluster_(cluster), options_(options) {
  tasks_.spawn(run_release_loop());
}

Task<Result<proto::Empty>> SourceRetainer::retain_sources(proto::ChunkSources request) {
  // A repair adds one placement to a chunk that the shard has anyway, and must not wait.
  const bool is_repair = request.chunk_shard() == state_.shard.value &&
                         state_.find_chunk(from_proto(request.chunk().id()));
  if (is_table_full() && !is_repair) {
    co_return make_error(ErrorCode::kNoSpace,
                         "the source table of shard {} has reached {} bytes: return the previous "
                         "disks of the storage nodes, or set accept_data_loss on their successors",
                         state_.shard, options_.max_source_table_bytes);
  }
  const auto position = proposed_chunks_->insert(from_proto(request.chunk().id()));
  const ScopeExit erase_chunk([chunks = proposed_chunks_, position] { chunks->erase(position); });
  co_return co_await replica_.propose(commands::kRetainSources, request);
}

proto::FindSourcesResponse SourceRetainer::find_sources(
    const proto::FindSourcesRequest& request) const {
  const auto is_requested = [&](const SourceExtent& extent) {
    return extent.chunk_offset < request.end_block() &&
           request.first_block() < extent.chunk_offset + extent.block_count;
  };
  proto::FindSourcesResponse response;
  if (const auto* const record =
          state_.sources.get_records().find({state_.shard, from_proto(request.chunk())})) {
    for (const proto::Source& source : record->sources()) {
      if (std::ranges::any_of(parse_extents(source).value(), is_requested)) {
        *response.add_sources() = source;
      }
    }
  }
  return response;
}

proto::ChunkList SourceRetainer::find_chunks_without_sources(
    const proto::ChunkList& request) const {
  proto::ChunkList response;
  for (const proto::ObjectId& chunk : request.chunks()) {
    if (!state_.sources.get_records().contains({state_.shard, from_proto(chunk)})) {
      *response.add_chunks() = chunk;
    }
  }
  return response;
}

Task<> SourceRetainer::run_release_loop() {
  while (true) {
    co_await sleep_for(kReleaseInterval);
    if (state_.sources.get_records().empty() || state_.history.is_reclamation_suspended()) {
      continue;
    }
    const Status view_status = co_await cluster_.refresh_view(get_time() + kRequestTimeout);
    co_await release_sources(select_unneeded_sources(view_status.has_value()));
    if (view_status) {
      co_await release_sources(select_sources_for_space());
    }
    co_await release_for_other_shards();
  }
}

// After a failure the next iteration selects the sources again.
Task<> SourceRetainer::release_sources(proto::ReleaseSources request) {
  if (!request.items().empty()) {
    (void)co_await replica_.propose(commands::kReleaseSources, request);
  }
}

Task<> SourceRetainer::release_for_other_shards() {
  std::map<ShardId, proto::ChunkList> queries;
  for (const auto& [key, record] : state_.sources.get_records()) {
    if (key.first != state_.shard &&
        std::cmp_less(queries[key.first].chunks_size(), kMaxReleaseCount)) {
      *queries[key.first].add_chunks() = to_proto(key.second);
    }
  }
  for (const auto& [shard, query] : queries) {
    if (const auto response =
            co_await cluster_.call_shard(shard, methods::kFindChunksWithoutSources, query,
                                         {.deadline = get_time() + kRequestTimeout})) {
      proto::ReleaseSources request;
      for (const proto::ObjectId& chunk : response->chunks()) {
        add_item(request, {shard, from_proto(chunk)});
      }
      co_await release_sources(std::move(request));
    }
  }
}

proto::ReleaseSources SourceRetainer::select_unneeded_sources(bool has_current_view) {
  const Instant now = get_time();
  auto previous_times = std::exchange(confirmation_times_, {});
  const HashSet<NodeId> drained_disks = find_drained_disks(cluster_, state_.sources);
  proto::ReleaseSources request;
  for (const auto& [key, record] : state_.sources.get_records()) {
    if (!is_releasable(key, *record)) {
      continue;
    }
    const std::optional<Chunk> chunk = state_.find_chunk(key.second);
    bool is_needed = chunk.has_value();
    const NodePredicate is_reliable =
        has_source_on(*record, drained_disks) ? is_confirmed_or_accepted : is_confirmed;
    if (chunk && has_current_view && has_enough_fragments(cluster_, *chunk, is_reliable)) {
      const Instant start_time = previous_times.try_emplace(chunk->id, now).first->second;
      confirmation_times_[chunk->id] = start_time;
      is_needed = now - start_time < options_.source_release_delay;
    }
    if (!is_needed && std::cmp_less(request.items_size(), kMaxReleaseCount)) {
      add_item(request, key);
    }
  }
  return request;
}

bool SourceRetainer::is_table_full() const {
  return state_.sources.get_byte_count() >= options_.max_source_table_bytes;
}

// The chunk's present placement says nothing about the sources of an edit that is in progress.
bool SourceRetainer::is_releasable(SourceTable::Key key, const proto::ChunkSources& record) const {
  return key.first == state_.shard && !proposed_chunks_->contains(key.second) &&
         !has_pending_edit(state_, from_proto(record.chunk()).value());
}

// Unless the operator has accepted the loss, writes fail before a source that protects data goes.
proto::ReleaseSources SourceRetainer::select_sources_for_space() const {
  const ClusterSpace space = measure_space(cluster_);
  if (is_above_high_watermark(space) &&
      state_.sources.get_byte_count() < options_.max_source_table_bytes / 2) {
    return {};
  }
  proto::ReleaseSources request = select_newer_sources();
  if (!request.items().empty() || (!is_critical(space) && !is_table_full())) {
    return request;
  }
  std::vector<SourceTable::Key> keys;
  for (const auto& [key, record] : state_.sources.get_records()) {
    if (const std::optional<Chunk> chunk = state_.find_chunk(key.second);
        chunk && is_releasable(key, *record) &&
        has_enough_fragments(cluster_, *chunk, is_confirmed_or_accepted)) {
      keys.push_back(key);
    }
  }
  // An object frees its space only when no chunk retains it. Consecutive chunks share sources.
  std::ranges::sort(keys);
  keys.resize(std::min(divide_round_up(keys.size(), kStepsToReleaseAll), kMaxReleaseCount));
  for (const SourceTable::Key& key : keys) {
    add_item(request, key);
  }
  if (!keys.empty()) {
    log_warning("releasing sources for space",
                {{"shard", state_.shard}, {"chunk_count", keys.size()}});
  }
  return request;
}

proto::ReleaseSources SourceRetainer::select_newer_sources() const {
  const HashMap<uint64_t, uint64_t> first_versions = find_first_retention_versions(state_);
  proto::ReleaseSources request;
  for (const auto& [key, record] : state_.sources.get_records()) {
    const std::optional<Chunk> chunk = state_.find_chunk(key.second);
    if (!chunk || !is_releasable(key, *record) || !has_enough_fragments(cluster_, *chunk, is_up)) {
      continue;
    }
    const bool is_loss_accepted = has_enough_fragments(cluster_, *chunk, is_confirmed_or_accepted);
    const FragmentMask on_substitutes = find_fragments(cluster_, chunk->placement, is_unconfirmed);
    std::map<ObjectId, bool> needed_objects;  // All placements of an object are released together.
    for (const proto::Source& source : record->sources()) {
      if (const std::optional<ObjectId> object = find_source_object(source, state_.shard)) {
        needed_objects[*object] |=
            source.version() <= first_versions.at(source.map()) ||
            (!is_loss_accepted && !shares_all_substitutes(source, *chunk, on_substitutes));
      }
    }
    for (const auto& [object, is_needed] : needed_objects) {
      if (!is_needed && std::cmp_less(request.items_size(), kMaxReleaseCount)) {
        *add_item(request, key).add_objects() = to_proto(object);
      }
    }
  }
  return request;
}

}  // namespace caldera
