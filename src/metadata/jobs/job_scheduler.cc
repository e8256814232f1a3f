#include "metadata/jobs/job_scheduler.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/mutations.h"

namespace caldera {
namespace {

// A job's identifier is its term followed by this many bits of a counter.
constexpr uint32_t kJobCounterBits = 40;

// A job may have failed because of its worker's links, so other workers go first for this long.
constexpr Duration kFailurePenaltyPeriod = 1min;

// Whether `map` has a tail and no gateway to destage it.
bool needs_destage(const MapState& map) { return map.holder == SessionId() && !map.tail.empty(); }

bool needs_flattening(const MapState& map) { return map.flattening.has_value(); }

proto::FlattenJob make_flatten_job(const MapState& map, const ClusterConditions& cluster,
                                   uint64_t dead_block_count) {
  proto::FlattenJob job;
  job.set_map(map.id.value);
  job.set_version(map.flattening.value().version.value);
  job.set_first_range_index(map.flattening.value().next_range_index);
  job.set_first_block_offset(map.flattening.value().next_block_offset);
  if (const std::optional<MapReference>& base = map.flattening.value().base) {
    *job.mutable_base() = to_proto(*base);
  }
  job.set_may_advance_version(can_advance_flattening_version(map));
  job.set_map_block_count(map.block_count);
  job.set_available_block_count(cluster.get_space().get_writable_bytes() / kBlockSize +
                                dead_block_count);
  return job;
}

}  // namespace

JobScheduler::JobScheduler(const ShardState& state, uint64_t term, const JobOptions& options)
    : state_(state),
      term_(term),
      options_(options),
      destages_(state, {needs_destage, options.destage_delay, options.retry_delay}),
      flattenings_(state, {needs_flattening, Duration::zero(), options.retry_delay}) {
  for (const auto& [id, map] : state.maps) {
    record_map_changes({&id, 1});
  }
  // A worker that runs one of these polls within this time.
  flattenings_.postpone_queued_maps(get_time() + options.claim_timeout);
}

void JobScheduler::record_map_changes(std::span<const MapId> maps) {
  for (const MapId map : maps) {
    compactions_.record_map_change(map);
    destages_.record_map_change(map);
    flattenings_.record_map_change(map);
    measurements_.record_map_change(map);
  }
}

void JobScheduler::refresh_conditions(const HashMap<NodeId, StorageNode>& nodes, size_t shard_count,
                                      uint64_t live_bytes, std::optional<uint64_t> change_count) {
  if (get_time() < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = get_time() + options_.refresh_interval;
  const bool has_changed =
      !change_count || std::exchange(sampled_change_count_, change_count) != change_count;
  if (has_changed) {
    cluster_.record_sample(nodes, live_bytes);
  }
  for (const auto& [id, fragment_count] : state_.references.get_fragment_counts()) {
    if (!nodes.empty() && !nodes.contains(id)) {
      cluster_.record_unknown_node(id);
    }
  }
  compactions_.record_space_sample(shard_count);
  remove_silent_workers();
  repairs_.advance_sweep();
  source_repairs_.advance_sweep(nodes);
  spreads_.advance_sweep(nodes);
  moves_.record_sample(nodes, shard_count, compactions_.has_recent_cleaning(), has_changed);
}

std::vector<uint64_t> JobScheduler::record_poll(const proto::PollJobRequest& request) {
  Worker& worker = workers_[SessionId(request.session())];
  if (request.sequence() < worker.poll_sequence) {
    return {};
  }
  const bool is_retry =
      std::exchange(worker.poll_sequence, request.sequence()) == request.sequence();
  worker.poll_time = get_time();
  worker.failure_time = request.failed_jobs().empty() ? worker.failure_time : get_time();
  worker.accepts_repair = request.accepts_repair();
  worker.accepts_map_job = request.accepts_map_job();
  std::erase_if(worker.claims, [&](const proto::Job& job) {
    const bool is_running = std::ranges::count(request.running_jobs(), job.id()) > 0;
    if (!is_running) {
      // After a retry, the response with this claim has not arrived in time.
      worker.failure_time = is_retry && request.sequence() != 0 ? get_time() : worker.failure_time;
      release_job(job, std::ranges::count(request.failed_jobs(), job.id()) > 0);
    }
    return !is_running;
  });
  std::vector<uint64_t> cancelled_jobs;
  for (const proto::Job& job : request.adoptable_jobs()) {
    if (std::ranges::count(worker.claims, job.id(), &proto::Job::id) != 0) {
      continue;
    }
    if (try_adopt_job(job)) {
      worker.claims.push_back(job);
    } else {
      cancelled_jobs.push_back(job.id());
    }
  }
  return cancelled_jobs;
}

bool JobScheduler::try_adopt_job(const proto::Job& job) {
  if (!job.has_flatten()) {
    return job.has_compaction() && compactions_.try_adopt_job(job.compaction());
  }
  const MapId map(job.flatten().map());
  const bool is_adopted = flattenings_.try_adopt_map(map);
  if (is_adopted) {
    copying_maps_.insert(map);  // It may have told the previous leader.
  }
  return is_adopted;
}

bool JobScheduler::is_superseded(const proto::PollJobRequest& request) const {
  const auto worker = workers_.find(SessionId(request.session()));
  return worker == workers_.end() || worker->second.poll_sequence != request.sequence();
}

bool JobScheduler::is_standby(SessionId session) const {
  const auto has_claims = [](const auto& entry) { return !entry.second.claims.empty(); };
  const auto has_no_recent_failure = [](const auto& entry) {
    return entry.second.failure_time < get_time() - kFailurePenaltyPeriod;
  };
  return is_idle() && std::ranges::none_of(workers_, has_claims) &&
         std::cmp_greater_equal(
             std::count_if(workers_.begin(), workers_.lower_bound(session), has_no_recent_failure),
             options_.idle_poller_count);
}

std::optional<proto::Job> JobScheduler::claim_job(const proto::PollJobRequest& request) {
  std::optional<proto::Job> job = find_job(request);
  if (job) {
    job->set_id((term_ << kJobCounterBits) + ++job_count_);
    workers_.at(SessionId(request.session())).claims.push_back(*job);
  }
  return job;
}

proto::ListFlattenJobsResponse JobScheduler::list_flatten_jobs(MapId copying_map) {
  proto::ListFlattenJobsResponse response;
  for (const auto& [session, worker] : workers_) {
    for (const proto::Job& job : worker.claims) {
      const MapState* const map =
          job.has_flatten() ? state_.maps.find(MapId(job.flatten().map())) : nullptr;
      if (map != nullptr && map->id == copying_map) {
        copying_maps_.insert(copying_map);
      }
      if (map != nullptr && map->flattening && copying_maps_.contains(map->id)) {
        auto& item = *response.add_items();
        item.set_map(map->id.value);
        item.set_max_block_count(
            find_copied_block_count(*map, map->flattening->base).value_or(map->block_count));
      }
    }
  }
  return response;
}

bool JobScheduler::has_preferred_worker(const Worker& worker, bool Worker::* accepts) const {
  return worker.failure_time >= get_time() - kFailurePenaltyPeriod &&
         std::ranges::any_of(std::views::values(workers_), [&](const Worker& other) {
           return other.*accepts && other.failure_time < worker.failure_time &&
                  get_time() <= other.poll_time + options_.poll_delay + options_.refresh_interval;
         });
}

std::optional<proto::Job> JobScheduler::find_job(const proto::PollJobRequest& request) {
  const Worker& worker = workers_.at(SessionId(request.session()));
  const bool may_repair =
      request.accepts_repair() && !has_preferred_worker(worker, &Worker::accepts_repair);
  if (auto repair = may_repair ? find_repair_job() : std::nullopt) {
    proto::Job job;
    *job.mutable_repair() = *std::move(repair);
    return job;
  }
  return request.accepts_map_job() && !has_preferred_worker(worker, &Worker::accepts_map_job)
             ? find_map_job()
             : std::nullopt;
}

std::optional<proto::RepairJob> JobScheduler::find_repair_job() {
  std::optional<proto::RepairJob> job = repairs_.claim_job(!compactions_.is_idle());
  job = job || repairs_.has_jobs() ? job : source_repairs_.claim_job();
  job = job ? job : spreads_.claim_job();
  // Repair fills the emptiest nodes, so only writes without space justify moves beside it.
  const bool may_rebalance = !state_.history.is_reclamation_suspended() &&
                             (!repairs_.has_jobs() || is_critical(cluster_.get_space()));
  return job || !may_rebalance ? job : moves_.claim_job();
}

std::optional<proto::Job> JobScheduler::find_map_job() {
  const bool may_flatten = flattenings_.get_claim_count() < options_.max_flatten_job_count;
  // Without reclamation, a compaction would only consume space.
  const bool may_compact = !state_.history.is_reclamation_suspended();
  proto::Job job;
  if (const MapState* const detached = destages_.claim_map()) {
    job.mutable_destage()->set_map(detached->id.value);
  } else if (const MapState* const child = may_flatten ? flattenings_.claim_map() : nullptr) {
    *job.mutable_flatten() =
        make_flatten_job(*child, cluster_, compactions_.get_dead_block_count());
    job.mutable_flatten()->set_allows_steps(state_.format_version >= kFormatVersion3);
  } else if (auto measure = measurements_.claim_job()) {
    *job.mutable_measure() = *std::move(measure);
  } else if (auto compaction = may_compact ? compactions_.claim_job() : std::nullopt) {
    *job.mutable_compaction() = *std::move(compaction);
  } else {
    return std::nullopt;
  }
  return job;
}

void JobScheduler::release_job(const proto::Job& job, bool has_failed) {
  if (job.repair().destination() != 0) {
    spreads_.release_job(job.repair());
    moves_.release_job(job.repair());
  } else if (job.repair().adds_source()) {
    source_repairs_.release_job(job.repair(), has_failed);
  } else if (job.has_repair()) {
    repairs_.release_job(job.repair(), has_failed);
  } else if (job.has_destage()) {
    destages_.release_map(MapId(job.destage().map()), has_failed);
  } else if (job.has_measure()) {
    measurements_.release_job(MapId(job.measure().map()), has_failed);
  } else if (job.has_flatten()) {
    copying_maps_.erase(MapId(job.flatten().map()));
    flattenings_.release_map(MapId(job.flatten().map()), has_failed);
  } else {
    compactions_.release_job(job.compaction(), has_failed);
  }
}

void JobScheduler::remove_silent_workers() {
  std::erase_if(workers_, [&](const auto& entry) {
    const auto& [session, worker] = entry;
    if (state_.sessions.contains(session) &&
        get_time() - worker.poll_time < options_.claim_timeout) {
      return false;
    }
    for (const proto::Job& job : worker.claims) {
      release_job(job, false);
    }
    return true;
  });
}

}  // namespace caldera
