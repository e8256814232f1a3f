#include "metadata/jobs/source_repair_planner.h"

#include <algorithm>
#include <bit>

#include "chunk/fragment_mask.h"
#include "metadata/shard/newer_sources.h"

namespace caldera {
namespace {

// With this many old copies, 4 can lack a source while the originals of the others return.
constexpr uint32_t kMinCriticalOldCopyCount = 2 * (kParityFragmentCount + 1);

// Returns the substitutes that have replaced no other disk, and so are old copies of themselves.
HashSet<NodeId> find_old_copies(const HashMap<NodeId, StorageNode>& nodes) {
  HashMap<std::string_view, uint32_t> disk_counts;
  for (const auto& [id, node] : nodes) {
    ++disk_counts[node.info.name()];
  }
  HashSet<NodeId> old_copies;
  for (const auto& [id, node] : nodes) {
    if (is_substitute(node.info) && disk_counts.at(node.info.name()) == 1) {
      old_copies.insert(id);
    }
  }
  return old_copies;
}

// Decides which fragments of one chunk need a copy.
class SourceDiagnosis {
 public:
  SourceDiagnosis(const HashMap<NodeId, StorageNode>& nodes, const HashSet<NodeId>& old_copies,
                  const ClusterConditions& cluster, Instant failure_time, ShardId shard,
                  const Chunk& chunk)
      : nodes_(nodes),
        old_copies_(old_copies),
        cluster_(cluster),
        failure_time_(failure_time),
        shard_(shard),
        chunk_(chunk) {}

  // Returns the fewest fragments whose copies leave 8 after the return of any original disks.
  // `is_newer(source)` tells whether it was written after the first retention in its map.
  FragmentMask select_targets(const proto::ChunkSources& record, const auto& is_newer) const {
    // A copy would hold space that SourceRetainer can reclaim from a source that protects nothing.
    const auto is_protective = [&](const proto::Source& source) {
      return !shares_all_substitutes(source, chunk_, on_substitutes_) || !is_newer(source);
    };
    FragmentMask exposed = lost_ | on_substitutes_;
    bool has_other_object = false;
    bool has_degraded_object = false;
    bool has_protective_placement = false;
    for (const proto::Source& source : record.sources()) {
      if (source.has_content()) {
        has_other_object = true;
      } else if (const Chunk stripe = parse_stripe(source).value();
                 source.shard() == shard_.value && stripe.id == chunk_.id) {
        exposed &= ~(find_alternatives(stripe) & source.retained_fragments());
        has_protective_placement = has_protective_placement || is_protective(source);
      } else {
        has_other_object = true;
        has_degraded_object |= is_degraded(stripe) && is_protective(source);
      }
    }
    if (!(has_other_object ? has_degraded_object : has_protective_placement) ||
        chunk_.has_lost_rows || count_fragments(lost_) > kParityFragmentCount) {
      return 0;
    }
    FragmentMask targets = 0;
    while (count_fragments(exposed & ~targets) > kParityFragmentCount) {
      targets |= std::bit_floor(static_cast<FragmentMask>(exposed & ~lost_ & ~targets));
    }
    return targets;
  }

 private:
  const proto::StorageNodeInfo& get_info(NodeId node) const {
    const auto entry = nodes_.find(node);
    return entry == nodes_.end() ? proto::StorageNodeInfo::default_instance() : entry->second.info;
  }

  FragmentMask find_lost_fragments(const Chunk& stripe) const {
    return stripe.missing_fragments | select_fragments([&](uint32_t index) {
             const ClusterConditions::Node node = cluster_.get_node(stripe.placement[index]);
             return node.state == proto::NODE_STATE_RETIRED ||
                    (node.down_time && *node.down_time <= failure_time_ && !node.is_in_maintenance);
           });
  }

  FragmentMask find_fragments_on_substitutes(const Chunk& stripe) const {
    return select_fragments(
        [&](uint32_t index) { return is_substitute(get_info(stripe.placement[index])); });
  }

  // Whether `node` returns if the disk of the chunk's fragment `index` leaves.
  bool is_original_of(NodeId node, uint32_t index) const {
    return has_fragment(on_substitutes_ & ~lost_, index) &&
           get_info(node).name() == get_info(chunk_.placement[index]).name();
  }

  // Returns the fragments that `stripe`, another placement of the chunk, can supply in its stead.
  FragmentMask find_alternatives(const Chunk& stripe) const {
    const FragmentMask unreliable =
        find_lost_fragments(stripe) | find_fragments_on_substitutes(stripe);
    return select_fragments([&](uint32_t index) {
      return stripe.get_fragment_id(shard_, index) != chunk_.get_fragment_id(shard_, index) &&
             (!has_fragment(unreliable, index) || is_original_of(stripe.placement[index], index));
    });
  }

  // Whether `stripe` might tolerate at most one failure when the chunk needs it. The chunk needs it
  // only after 4 original disks have returned.
  bool is_degraded(const Chunk& stripe) const {
    FragmentMask lost = find_lost_fragments(stripe);
    // An old copy reports no fragment of a source. Copies for a few of them would cost too much.
    const uint32_t old_copy_count = std::ranges::count_if(
        stripe.placement, [&](NodeId node) { return old_copies_.contains(node); });
    if (lost != 0 || old_copy_count >= kMinCriticalOldCopyCount) {
      lost |= find_fragments_on_substitutes(stripe);
    }
    uint32_t original_count = 0;
    for (const uint32_t index : list_fragments(lost)) {
      original_count += select_fragments([&](uint32_t chunk_index) {
                          return is_original_of(stripe.placement[index], chunk_index);
                        }) != 0;
    }
    return count_fragments(lost) - std::min(original_count, kParityFragmentCount + 1) >=
           kParityFragmentCount - 1;
  }

  const HashMap<NodeId, StorageNode>& nodes_;
  const HashSet<NodeId>& old_copies_;
  const ClusterConditions& cluster_;
  Instant failure_time_;  // A node that has been down since then has failed.
  ShardId shard_;
  const Chunk& chunk_;
  FragmentMask lost_ = find_lost_fragments(chunk_);
  FragmentMask on_substitutes_ = find_fragments_on_substitutes(chunk_);
};

bool has_confirmed_destination(const HashMap<NodeId, StorageNode>& nodes) {
  return std::ranges::any_of(nodes, [](const auto& entry) {
    return entry.second.info.substitution_time() == 0 && is_move_destination(entry.second.info);
  });
}

}  // namespace

void SourceRepairPlanner::advance_sweep(const HashMap<NodeId, StorageNode>& nodes) {
  const auto& records = state_.sources.get_records();
  if (!queue_.empty() || get_time() < next_sweep_time_) {
    return;
  }
  // Workers of earlier releases reject these jobs.
  if (records.empty() || state_.format_version < kFormatVersion5 ||
      !has_confirmed_destination(nodes)) {
    sweep_.reset();
    return;
  }
  std::optional<HashMap<uint64_t, uint64_t>> first_versions;  // Takes a scan of all records.
  const auto is_newer = [&](const proto::Source& source) {
    if (!find_source_object(source, state_.shard)) {
      return false;
    }
    if (!first_versions) {
      first_versions = find_first_retention_versions(state_);
    }
    return source.version() > first_versions->at(source.map());
  };
  const HashSet<NodeId> old_copies = find_old_copies(nodes);
  auto position = records.lower_bound({state_.shard, sweep_.value_or(ObjectId())});
  for (size_t source_count = 0; position != records.end() && position->first.first == state_.shard;
       ++position) {
    const ObjectId id = position->first.second;
    if (source_count >= options_.max_examined_chunk_count) {
      sweep_ = id;
      return;
    }
    source_count += position->second->sources().size();
    if (const std::optional<Chunk> chunk = state_.find_chunk(id);
        chunk && !claimed_chunks_.contains(id)) {
      const SourceDiagnosis diagnosis(nodes, old_copies, cluster_,
                                      get_time() - options_.repair_delay, state_.shard, *chunk);
      if (const FragmentMask targets = diagnosis.select_targets(*position->second, is_newer);
          targets != 0) {
        queue_.emplace(id, targets);
      }
    }
  }
  sweep_.reset();
  next_sweep_time_ = get_time() + options_.repair_sweep_interval;
}

std::optional<proto::RepairJob> SourceRepairPlanner::claim_job() {
  while (!queue_.empty() && claimed_chunks_.size() < options_.max_repair_job_count) {
    const auto [id, targets] = *queue_.begin();
    queue_.erase(queue_.begin());
    if (const std::optional<Chunk> chunk = state_.find_chunk(id)) {
      claimed_chunks_.insert(id);
      proto::RepairJob job;
      job.set_map(state_.references.find_owner(id)->map.value);
      *job.mutable_chunk() = to_proto(*chunk);
      job.set_fragments(targets);
      job.set_space_class(proto::SPACE_CLASS_MOVE);
      job.set_adds_source(true);
      return job;
    }
  }
  return std::nullopt;
}

void SourceRepairPlanner::release_job(const proto::RepairJob& job, bool has_failed) {
  claimed_chunks_.erase(from_proto(job.chunk().id()));
  if (has_failed) {
    next_sweep_time_ = get_time() + options_.repair_delay;
  }
}

}  // namespace caldera
