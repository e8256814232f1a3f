#include "metadata/jobs/repair_planner.h"

#include <algorithm>
#include <bit>

#include "chunk/fragment_mask.h"

namespace caldera {
namespace {

// A chunk that cannot be repaired must not keep the head of the queue from the others.
constexpr int kRetryDelayFactor = 5;

// A shard may save its share of the budget for this long, because workers poll at intervals.
constexpr Duration kBudgetBurstTime = 1s;
constexpr double kMinBudgetShare = 1.0 / 1024;

// Beside writes, repair may use up the available space in no less than this many lags of the view.
constexpr int kSpaceBudgetLagCount = 4;

// Returns when `cost` will have been paid for, if earlier costs are at `budget_time`. Urgent jobs
// do not wait for a budget, so their costs overlap instead of accumulating.
Instant add_cost(Instant budget_time, std::chrono::duration<double> cost) {
  const Instant now = get_time();
  const Instant start_time = std::clamp(budget_time, now - kBudgetBurstTime, now);
  return std::max(budget_time, start_time + std::chrono::ceil<Duration>(cost));
}

}  // namespace

void RepairPlanner::advance_sweep() {
  if (!sweep_ && get_time() < next_sweep_time_) {
    return;
  }
  const HashSet<NodeId> unhealthy_nodes = find_unhealthy_nodes();
  if (!sweep_) {
    boost::unordered::erase_if(
        retry_times_, [now = get_time()](const auto& entry) { return entry.second <= now; });
    if (unhealthy_nodes.empty() && state_.references.get_incomplete_object_count() == 0) {
      return;
    }
    next_sweep_time_ = get_time() + options_.repair_sweep_interval;
    sweep_.emplace();
    swept_block_count_ = 0;
  }
  const ChunkTable::NodeFilter filter(unhealthy_nodes);
  sweep_ = scan_tables(state_, *sweep_, options_.max_examined_chunk_count,
                       [&](auto /*segments*/, const ChunkTable& chunks) {
                         swept_block_count_ += chunks.get_stored_block_count();
                         enqueue_chunks(chunks.find_affected(filter));
                       });
  stored_block_count_ =
      sweep_ ? std::max(stored_block_count_, swept_block_count_) : swept_block_count_;
}

std::optional<proto::RepairJob> RepairPlanner::claim_job(bool has_writes) {
  if (claimed_chunks_.size() >= options_.max_repair_job_count || get_time() < resume_time_) {
    return std::nullopt;
  }
  const bool is_throttled = get_time() < budget_time_ || (has_writes && !claimed_chunks_.empty() &&
                                                          is_critical(cluster_.get_space()));
  const bool lacks_space = has_writes && get_time() < space_budget_time_;
  uint32_t max_fragment_count = is_throttled ? kFragmentCount - 2 : kFragmentCount;
  if (lacks_space && !claimed_chunks_.empty()) {
    max_fragment_count = kDataFragmentCount;
  }
  while (!queue_.empty() && queue_.begin()->first <= max_fragment_count) {
    const ObjectId id = queue_.extract(queue_.begin()).value().second;
    const std::optional<Chunk> chunk = state_.find_chunk(id);
    const Diagnosis diagnosis = chunk ? diagnose_chunk(*chunk, lacks_space) : Diagnosis();
    if (diagnosis.targets != 0 && !retry_times_.contains(id) && claimed_chunks_.insert(id).second) {
      charge_budget(*chunk, diagnosis);
      proto::RepairJob job;
      job.set_map(state_.references.find_owner(id)->map.value);
      *job.mutable_chunk() = to_proto(*chunk);
      job.set_fragments(diagnosis.targets);
      job.set_space_class(diagnosis.space_class);
      return job;
    }
  }
  return std::nullopt;
}

void RepairPlanner::release_job(const proto::RepairJob& job, bool has_failed) {
  const ObjectId id = from_proto(job.chunk().id());
  CALDERA_ASSERT(claimed_chunks_.contains(id));
  claimed_chunks_.erase(id);
  // Compaction removes chunks during their repair, which is no reason to slow down.
  const std::optional<Chunk> chunk = state_.find_chunk(id);
  if (!chunk) {
    return;
  }
  if (has_failed) {
    retry_times_[id] = get_time() + options_.retry_delay * kRetryDelayFactor;
    if (!chunk->has_lost_rows) {
      resume_time_ = get_time() + options_.refresh_interval;
    }
  } else if (const Diagnosis diagnosis = diagnose_chunk(*chunk); diagnosis.targets != 0) {
    // Usually the worker has abandoned the poll that claimed the job.
    queue_.emplace(diagnosis.available_fragment_count, id);
  }
}

// A shard's share is its share of the stored data, so all shards finish at about the same time.
void RepairPlanner::charge_budget(const Chunk& chunk, const Diagnosis& diagnosis) {
  const double share =
      std::clamp(static_cast<double>(to_raw_bytes(stored_block_count_ * kBlockSize)) /
                     static_cast<double>(std::max<uint64_t>(cluster_.get_used_bytes(), 1)),
                 kMinBudgetShare, 1.0);
  const double byte_count = static_cast<double>(get_row_count(chunk.block_count)) * kRowSize *
                            count_fragments(diagnosis.targets) / share;
  budget_time_ =
      add_cost(budget_time_,
               1s * byte_count / static_cast<double>(options_.cluster_repair_bytes_per_second));
  if (diagnosis.space_class == proto::SPACE_CLASS_MOVE) {
    const auto available_bytes = static_cast<double>(cluster_.get_space().available_bytes);
    space_budget_time_ =
        add_cost(space_budget_time_,
                 kSpaceBudgetLagCount * options_.get_space_report_delay(cluster_.get_node_count()) *
                     (byte_count / std::max(available_bytes, byte_count)));
  }
}

HashSet<NodeId> RepairPlanner::find_unhealthy_nodes() const {
  HashSet<NodeId> nodes;
  for (const auto& [id, fragment_count] : state_.references.get_fragment_counts()) {
    const ClusterConditions::Node node = cluster_.get_node(id);
    if (node.state != proto::NODE_STATE_ACTIVE || (node.down_time && !node.is_in_maintenance) ||
        state_.retired_nodes.contains(id)) {
      nodes.insert(id);
    }
  }
  return nodes;
}

Duration RepairPlanner::get_repair_delay(const ClusterConditions::Node& node,
                                         uint32_t unavailable_count) const {
  if (unavailable_count > 1) {
    return options_.repair_delay / (unavailable_count * unavailable_count);
  }
  const auto second_count = static_cast<int64_t>(
      std::min<uint64_t>(node.failed_host_bytes / options_.host_bytes_per_delay_second,
                         options_.max_reboot_delay / 1s));
  return std::max<Duration>(options_.repair_delay, second_count * 1s);
}

void RepairPlanner::enqueue_chunks(const std::vector<Chunk>& chunks) {
  for (const Chunk& chunk : chunks) {
    const Diagnosis diagnosis = diagnose_chunk(chunk);
    if (diagnosis.targets != 0 && !retry_times_.contains(chunk.id)) {
      queue_.emplace(diagnosis.available_fragment_count, chunk.id);
      if (queue_.size() > options_.max_queued_repair_count) {
        queue_.erase(std::prev(queue_.end()));
      }
    }
  }
}

RepairPlanner::Diagnosis RepairPlanner::diagnose_chunk(const Chunk& chunk, bool lacks_space) const {
  FragmentMask lost = chunk.missing_fragments;
  FragmentMask draining = 0;
  FragmentMask down = 0;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const ClusterConditions::Node node = cluster_.get_node(chunk.placement[index]);
    const bool is_retired = node.state == proto::NODE_STATE_RETIRED ||
                            state_.retired_nodes.contains(chunk.placement[index]);
    lost |= (is_retired ? 1U : 0U) << index;
    draining |= (node.state == proto::NODE_STATE_DRAINING ? 1U : 0U) << index;
    down |= (node.down_time && !is_retired ? 1U : 0U) << index;
  }
  const FragmentMask unavailable = lost | down;
  const uint32_t unavailable_count = count_fragments(unavailable);
  FragmentMask targets = lost | draining;
  for (const uint32_t index : list_fragments(down)) {
    const ClusterConditions::Node node = cluster_.get_node(chunk.placement[index]);
    if (!node.is_in_maintenance &&
        get_time() - *node.down_time >= get_repair_delay(node, unavailable_count)) {
      targets |= to_fragment_mask(index);
    }
  }
  // A fragment that is marked missing or retired may be readable in part, so only the worker can
  // tell that such a chunk is lost.
  const bool is_repairable =
      targets != 0 && (count_fragments(down) <= kParityFragmentCount ||
                       state_.sources.get_records().contains({state_.shard, chunk.id}));
  Diagnosis diagnosis =
      is_repairable ? limit_to_space(chunk, unavailable, targets, lacks_space) : Diagnosis();
  // A chunk with lost rows goes last, because its repair is likely to fail again.
  diagnosis.available_fragment_count =
      chunk.has_lost_rows ? kFragmentCount : kFragmentCount - unavailable_count;
  return diagnosis;
}

// Takes the first rule that has a target and a host with space for it.
RepairPlanner::Diagnosis RepairPlanner::limit_to_space(const Chunk& chunk, FragmentMask unavailable,
                                                       FragmentMask targets,
                                                       bool lacks_space) const {
  FragmentMask displaced = 0;  // The other targets only take the space that they had before.
  for (const uint32_t index : list_fragments(targets)) {
    displaced |= cluster_.get_node(chunk.placement[index]).is_absent ? to_fragment_mask(index) : 0;
  }
  const FragmentMask critical =
      count_fragments(unavailable) >= kParityFragmentCount ? targets & unavailable : 0;
  const FragmentMask affordable = lacks_space && critical != 0 ? std::bit_floor(critical) : targets;
  const std::initializer_list<std::pair<FragmentMask, proto::SpaceClass>> rules = {
      {cluster_.can_hold_all_data() && displaced != 0 ? affordable : 0, proto::SPACE_CLASS_MOVE},
      {targets & ~displaced, proto::SPACE_CLASS_REPAIR},
      {std::bit_floor(critical), proto::SPACE_CLASS_REPAIR}};
  for (const auto& [fragments, space_class] : rules) {
    if (const FragmentMask feasible =
            fragments == 0 ? 0 : limit_to_spare_hosts(chunk, unavailable, fragments, space_class)) {
      return {.targets = feasible, .space_class = space_class};
    }
  }
  return {};
}

// A target on a healthy host can stay there. Any other needs a healthy host without a fragment.
FragmentMask RepairPlanner::limit_to_spare_hosts(const Chunk& chunk, FragmentMask unavailable,
                                                 FragmentMask targets,
                                                 proto::SpaceClass space_class) const {
  const HashSet<HostDomain>& hosts = cluster_.get_hosts_with_space(space_class);
  FragmentMask on_healthy_hosts = 0;
  size_t spare_count = hosts.size();
  std::array<HostDomain, kFragmentCount> used_hosts;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (const HostDomain host = cluster_.get_node(chunk.placement[index]).host;
        hosts.contains(host)) {
      on_healthy_hosts |= to_fragment_mask(index);
      spare_count -= std::ranges::count(used_hosts, host) == 0 ? 1 : 0;
      used_hosts[index] = host;
    }
  }
  FragmentMask feasible = targets & on_healthy_hosts;
  for (const FragmentMask group : {FragmentMask(targets & unavailable), targets}) {
    for (const uint32_t index : list_fragments(group & ~feasible)) {
      if (spare_count > 0) {
        feasible |= to_fragment_mask(index);
        --spare_count;
      }
    }
  }
  CALDERA_ASSERT((feasible & ~targets) == 0);
  return feasible;
}

}  // namespace caldera
