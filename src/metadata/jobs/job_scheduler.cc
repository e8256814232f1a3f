#include "metadata/jobs/job_scheduler.h"

#include <algorithm>

namespace caldera {
namespace {

// A job's identifier is its term followed by this many bits of a counter.
constexpr uint32_t kJobCounterBits = 40;

}  // namespace

JobScheduler::JobScheduler(const ShardState& state, uint64_t term, const JobOptions& options)
    : state_(state), term_(term), options_(options) {
  for (const auto& [id, map] : state.maps) {
    record_map_changes({&id, 1});
  }
}

void JobScheduler::record_map_changes(std::span<const MapId> maps) {
  for (const MapId map : maps) {
    compactions_.record_map_change(map);
    destages_.record_map_change(map);
  }
}

void JobScheduler::refresh_conditions(const HashMap<NodeId, StorageNode>& nodes,
                                      size_t shard_count) {
  if (get_time() < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = get_time() + options_.refresh_interval;
  cluster_.record_sample(nodes, shard_count);
  remove_silent_workers();
  repairs_.advance_sweep();
}

void JobScheduler::record_poll(const proto::PollJobRequest& request) {
  Worker& worker = workers_[SessionId(request.session())];
  if (request.sequence() < worker.poll_sequence) {
    return;
  }
  worker.poll_sequence = request.sequence();
  worker.poll_time = get_time();
  std::erase_if(worker.claims, [&](const proto::Job& job) {
    const bool is_running = std::ranges::count(request.running_jobs(), job.id()) > 0;
    if (!is_running) {
      release_job(job, std::ranges::count(request.failed_jobs(), job.id()) > 0);
    }
    return !is_running;
  });
}

bool JobScheduler::is_superseded(const proto::PollJobRequest& request) const {
  const auto worker = workers_.find(SessionId(request.session()));
  return worker == workers_.end() || worker->second.poll_sequence != request.sequence();
}

std::optional<proto::Job> JobScheduler::claim_job(const proto::PollJobRequest& request) {
  std::optional<proto::Job> job = find_job(request);
  if (job) {
    job->set_id((term_ << kJobCounterBits) + ++job_count_);
    workers_.at(SessionId(request.session())).claims.push_back(*job);
  }
  return job;
}

std::optional<proto::Job> JobScheduler::find_job(const proto::PollJobRequest& request) {
  proto::Job job;
  if (auto repair = request.accepts_repair() ? repairs_.claim_job() : std::nullopt) {
    *job.mutable_repair() = *std::move(repair);
  } else if (auto destage = request.accepts_map_job() ? destages_.claim_job() : std::nullopt) {
    *job.mutable_destage() = *std::move(destage);
  } else if (auto compaction =
                 request.accepts_map_job() ? compactions_.claim_job() : std::nullopt) {
    *job.mutable_compaction() = *std::move(compaction);
  } else {
    return std::nullopt;
  }
  return job;
}

void JobScheduler::release_job(const proto::Job& job, bool has_failed) {
  if (job.has_repair()) {
    repairs_.release_job(job.repair(), has_failed);
  } else if (job.has_destage()) {
    destages_.release_job(job.destage(), has_failed);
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
