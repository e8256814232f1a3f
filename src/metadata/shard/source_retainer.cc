#include "metadata/shard/source_retainer.h"

#include <algorithm>

#include "base/log.h"
#include "chunk/failure_domain_map.h"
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
  HostSpaces hosts;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (is_in_service(node.info)) {
      hosts.add_node(get_host_domain(id, node.info), node.info.space());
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

// Whether an edit can still reference a fragment of `chunk` that is not referenced yet.
bool has_pending_edit(const ShardState& state, const Chunk& chunk) {
  return select_fragments([&](uint32_t index) {
           const FragmentId fragment = chunk.get_fragment_id(state.shard, index);
           return !state.references.find_object(fragment) &&
                  !state.is_past_watermark(fragment.object);
         }) != 0;
}

}  // namespace

SourceRetainer::SourceRetainer(ShardReplica& replica, ClusterClient& cluster,
                               const ShardOptions& options)
    : replica_(replica), cluster_(cluster), options_(options) {
  tasks_.spawn(run_release_loop());
}

Task<Result<proto::Empty>> SourceRetainer::retain_sources(proto::ChunkSources request) {
  // A refusal would stop destaging, and then writes.
  if (state_.sources.get_byte_count() >= options_.max_source_table_bytes) {
    log_warning("sources not retained",
                {{"shard", state_.shard}, {"chunk", from_proto(request.chunk().id())}});
    co_return proto::Empty();
  }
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
    co_await release_sources(select_sources_for_space());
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
  proto::ReleaseSources request;
  for (const auto& [key, record] : state_.sources.get_records()) {
    if (key.first != state_.shard ||
        has_pending_edit(state_, from_proto(record->chunk()).value())) {
      continue;
    }
    const std::optional<Chunk> chunk = state_.find_chunk(key.second);
    bool is_needed = chunk.has_value();
    if (chunk && has_current_view && is_confirmed(*chunk)) {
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

bool SourceRetainer::is_confirmed(const Chunk& chunk) const {
  const FragmentMask unconfirmed = select_fragments([&](uint32_t index) {
    const StorageNode* const node = cluster_.find_storage_node(chunk.placement[index]);
    return node == nullptr || !node->info.is_up() || is_unconfirmed(node->info);
  });
  return !chunk.has_lost_rows &&
         count_fragments(unconfirmed | chunk.missing_fragments) <= kParityFragmentCount;
}

// An object that is newer than the first retention in its map was probably written to the same
// disks as its copy. Those go first, and the others only if writes are about to fail.
proto::ReleaseSources SourceRetainer::select_sources_for_space() const {
  const ClusterSpace space = measure_space(cluster_);
  proto::ReleaseSources request;
  if (is_above_high_watermark(space) &&
      state_.sources.get_byte_count() < options_.max_source_table_bytes / 2) {
    return request;
  }
  using Candidate = std::pair<SourceTable::Key, const proto::Source*>;
  std::vector<Candidate> candidates;
  HashMap<uint64_t, uint64_t> first_versions;  // By map.
  for (const auto& [key, record] : state_.sources.get_records()) {
    for (const proto::Source& source : record->sources()) {
      if (find_source_object(source, state_.shard)) {
        candidates.emplace_back(key, &source);
        uint64_t& version = first_versions.try_emplace(source.map(), UINT64_MAX).first->second;
        version = std::min(version, source.map_version());
      }
    }
  }
  const auto older = std::ranges::partition(candidates, [&](const Candidate& candidate) {
    return candidate.second->version() > first_versions.at(candidate.second->map());
  });
  size_t release_count = candidates.size() - older.size();
  if (release_count == 0 && !older.empty() && is_critical(space)) {
    // An object frees its space only when no chunk retains it.
    std::ranges::sort(older, {}, [&](const Candidate& candidate) {
      return find_source_object(*candidate.second, state_.shard);
    });
    release_count = divide_round_up(older.size(), kStepsToReleaseAll);
    log_warning("releasing sources for space",
                {{"shard", state_.shard}, {"source_count", release_count}});
  }
  for (const auto& [key, source] :
       std::span(candidates).first(std::min(release_count, kMaxReleaseCount))) {
    *add_item(request, key).add_objects() =
        to_proto(find_source_object(*source, state_.shard).value());
  }
  return request;
}

}  // namespace caldera
