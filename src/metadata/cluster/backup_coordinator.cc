#include "metadata/cluster/backup_coordinator.h"

#include <set>

#include "protocol/backup_job_methods.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;

// Finds what no run and no job announces, such as a deleted snapshot or a moved volume.
constexpr Duration kReloadInterval = 30s;
constexpr Duration kReloadRetryDelay = 1s;
constexpr Duration kLoadTimeout = 10s;

// The workers report their running jobs to a new leader within this time.
constexpr Duration kAdoptionDelay = 3s;

constexpr Backoff kJobBackoff{1s, 60s};
// The other workers poll within this time, and one of them may have what the failed one lacks.
constexpr Duration kFailedWorkerDelay = 3s;

// An unreachable bucket fails the jobs of all volumes.
constexpr size_t kMaxErrorLength = 1500;
constexpr size_t kMaxReportedErrorBytes = 256 * kKiB;

}  // namespace

BackupCoordinator::BackupCoordinator(ClusterContext context) : context_(context) {
  tasks_.spawn(maintain_queues());
}

proto::PollBackupsResponse BackupCoordinator::answer_poll(
    const proto::PollBackupsRequest& request) {
  proto::PollBackupsResponse response;
  synchronize_queues();
  Worker& worker = workers_[request.worker()];
  worker.poll_time = get_time();
  release_claims(request.worker(), worker);
  for (const auto& result : request.results()) {
    record_result(request.worker(), result);
  }
  for (const proto::BackupJob& job : request.running_jobs()) {
    if (claim_running_job(request.worker(), job)) {
      worker.jobs.push_back(job);
    } else {
      *response.add_cancelled_jobs() = job;
    }
  }
  if (get_time() >= start_time_ + kAdoptionDelay) {
    size_t job_count = 0;
    for (const auto& [key, queue] : queues_) {
      job_count += queue.is_unavailable ? 0 : queue.jobs.size();
    }
    // A few large volumes go to different workers.
    const size_t share = divide_round_up(job_count, workers_.size());
    assign_jobs(
        request,
        std::min<size_t>(request.free_slot_count(), subtract_saturating(share, worker.jobs.size())),
        response);
  }
  worker.jobs.insert(worker.jobs.end(), response.new_jobs().begin(), response.new_jobs().end());
  divide_bandwidth(worker, response);
  return response;
}

proto::BackupActivity BackupCoordinator::get_activity() const {
  proto::BackupActivity activity;
  activity.set_lacks_workers(workers_.empty() && get_time() >= start_time_ + kBackupClaimTimeout);
  size_t error_bytes = 0;
  for (const auto& [queue_key, queue] : queues_) {
    for (const auto& [key, job] : queue.jobs) {
      if (job.worker == 0 && job.failure_count == 0) {
        continue;
      }
      proto::BackupActivity::Job& output = *activity.add_jobs();
      output.set_schedule(queue_key.first);
      output.set_volume(key.first);
      output.set_is_running(job.worker != 0);
      error_bytes += job.error.size();
      output.set_error(job.error.empty() || error_bytes <= kMaxReportedErrorBytes
                           ? job.error
                           : "see the workers' logs");
    }
  }
  return activity;
}

Task<> BackupCoordinator::maintain_queues() {
  while (true) {
    synchronize_queues();
    for (auto& [key, queue] : queues_) {
      if (queue.loader.empty() && get_time() >= queue.reload_time) {
        queue.loader.spawn(load_queue(key.second, queue));
      }
    }
    for (auto worker = workers_.begin(); worker != workers_.end();) {
      const bool is_silent = get_time() >= worker->second.poll_time + kBackupClaimTimeout;
      if (is_silent) {
        release_claims(worker->first, worker->second);
      }
      worker = is_silent ? workers_.erase(worker) : std::next(worker);
    }
    if (queues_.empty()) {
      co_await context_.machine.wait_for_change();
    } else {
      co_await sleep_for(kMaintenanceInterval);
    }
  }
}

void BackupCoordinator::synchronize_queues() {
  const ClusterState& state = context_.get_state();
  std::set<QueueKey> keys;
  for (const auto& [name, schedule] : state.schedules.get_schedules()) {
    if (!schedule.settings().has_backup()) {
      continue;
    }
    const std::string text = schedule.SerializeAsString();
    for (const proto::GroupLayout& shard : state.shards) {
      Queue& queue = queues_[*keys.emplace(schedule.last_run().schedule(), shard.id()).first];
      if (queue.schedule.SerializeAsString() != text) {
        queue.schedule = schedule;
        queue.reload_time = Instant::min();
      }
    }
  }
  std::erase_if(queues_, [&](const auto& entry) { return !keys.contains(entry.first); });
}

Task<> BackupCoordinator::load_queue(ShardId shard, Queue& queue) {
  // A run announces its end only once every shard has answered.
  queue.reload_time = get_time() + (queue.schedule.is_running() ? kAdoptionDelay : kReloadInterval);
  proto::ListBackupStatesRequest request;
  request.set_schedule(queue.schedule.last_run().schedule());
  request.set_volume_prefix(queue.schedule.settings().volume_prefix());
  request.set_repository(get_repository_tag(queue.schedule.settings().backup().repository()));
  std::map<JobKey, Job> jobs;
  do {
    const auto page = co_await context_.cluster.call_shard(
        shard, methods::kListBackupStates, request, {.deadline = get_time() + kLoadTimeout});
    if (!page) {
      queue.is_unavailable = true;
      queue.reload_time = get_time() + kReloadRetryDelay;
      co_return;
    }
    for (const proto::BackupState& state : page->states()) {
      if (state.has_next()) {
        jobs[{state.volume(), state.next().name()}].has_successor = state.pending_count() > 1;
      }
    }
    request.set_start_after(page->next_start_after());
  } while (request.start_after() != 0);
  for (auto& [key, job] : jobs) {
    if (const auto known = queue.jobs.find(key); known != queue.jobs.end()) {
      known->second.has_successor = job.has_successor;
      job = std::move(known->second);
    }
  }
  queue.jobs = std::move(jobs);
  queue.is_loaded = true;
  queue.is_unavailable = false;
  for (const auto& [id, worker] : workers_) {
    for (const proto::BackupJob& job : worker.jobs) {
      claim_running_job(id, job);
    }
  }
}

BackupCoordinator::Queue* BackupCoordinator::find_queue(const proto::BackupJob& job) {
  const auto position = queues_.find({job.schedule(), ShardId(job.shard())});
  return position == queues_.end() ? nullptr : &position->second;
}

BackupCoordinator::Job* BackupCoordinator::find_job(const proto::BackupJob& job) {
  Queue* const queue = find_queue(job);
  if (queue == nullptr) {
    return nullptr;
  }
  const auto position = queue->jobs.find({job.volume(), job.snapshot()});
  return position == queue->jobs.end() ? nullptr : &position->second;
}

void BackupCoordinator::release_claims(uint64_t worker_id, Worker& worker) {
  for (const proto::BackupJob& claimed : std::exchange(worker.jobs, {})) {
    if (Job* const job = find_job(claimed); job != nullptr && job->worker == worker_id) {
      job->worker = 0;
    }
  }
}

void BackupCoordinator::record_result(uint64_t worker_id,
                                      const proto::PollBackupsRequest::Result& result) {
  Job* const job = find_job(result.job());
  if (job == nullptr) {
    return;
  }
  Queue& queue = *find_queue(result.job());
  if (result.error().empty()) {
    if (job->has_successor) {
      queue.reload_time = Instant::min();
    }
    queue.jobs.erase({result.job().volume(), result.job().snapshot()});
  } else {
    job->error = result.error().substr(0, kMaxErrorLength);
    job->failed_worker = worker_id;
    job->retry_time = get_time() + kJobBackoff.get_delay(++job->failure_count);
  }
}

// Returns false if the job is no longer needed, has old settings, or runs on another worker.
bool BackupCoordinator::claim_running_job(uint64_t worker_id, const proto::BackupJob& running) {
  const Queue* const queue = find_queue(running);
  if (queue == nullptr || queue->is_unavailable) {
    return false;
  }
  const auto& settings = queue->schedule.settings().backup();
  if (settings.repository() != running.repository() ||
      (running.keep_count() != 0 && (running.keep_count() < settings.keep_count() ||
                                     context_.get_state().history.is_reclamation_suspended()))) {
    return false;
  }
  Job* const job = find_job(running);
  if (job == nullptr) {
    return !queue->is_loaded;
  }
  if (job->worker == 0) {
    job->worker = worker_id;
  }
  return job->worker == worker_id;
}

auto BackupCoordinator::find_next_job(uint64_t worker_id, Queue& queue) const
    -> std::map<JobKey, Job>::iterator {
  const auto is_ready = [&, now = get_time()](const auto& entry) {
    const Job& job = entry.second;
    const bool prefers_other_worker = job.failed_worker == worker_id && workers_.size() > 1;
    return job.worker == 0 &&
           job.retry_time + (prefers_other_worker ? kFailedWorkerDelay : Duration()) <= now;
  };
  const auto start = queue.jobs.lower_bound({queue.next_volume, ""});
  if (const auto later = std::find_if(start, queue.jobs.end(), is_ready);
      later != queue.jobs.end()) {
    return later;
  }
  const auto earlier = std::find_if(queue.jobs.begin(), start, is_ready);
  return earlier == start ? queue.jobs.end() : earlier;
}

// A job keeps its slot while it waits for its schedule's bandwidth.
size_t BackupCoordinator::get_slot_limit(const proto::SnapshotSchedule& schedule,
                                         size_t slot_count) const {
  const size_t schedule_count =
      std::ranges::count_if(context_.get_state().schedules.get_schedules(),
                            [](const auto& entry) { return entry.second.settings().has_backup(); });
  return schedule.settings().backup().bytes_per_second() == 0
             ? slot_count
             : std::max<size_t>(slot_count / std::max<size_t>(schedule_count, 2), 1);
}

// Takes one job from each queue in turn.
void BackupCoordinator::assign_jobs(const proto::PollBackupsRequest& request, size_t count,
                                    proto::PollBackupsResponse& response) {
  std::vector<std::pair<ShardId, Queue*>> queues;
  for (auto& [key, queue] : queues_) {
    if (!queue.is_unavailable) {
      queues.emplace_back(key.second, &queue);
    }
  }
  std::map<uint64_t, size_t> job_counts;  // The worker's, by schedule.
  for (const proto::BackupJob& job : workers_.at(request.worker()).jobs) {
    ++job_counts[job.schedule()];
  }
  const size_t slot_count = request.free_slot_count() + request.running_jobs_size();
  // Recovered metadata may have a schedule that had been deleted, or a lower `keep_count`.
  const bool may_expire = !context_.get_state().history.is_reclamation_suspended();
  while (count > 0 && !queues.empty()) {
    const auto position = queues.begin() + next_queue_index_++ % queues.size();
    const auto [shard, queue] = *position;
    const proto::SnapshotSchedule& schedule = queue->schedule;
    size_t& job_count = job_counts[schedule.last_run().schedule()];
    const auto next = job_count < get_slot_limit(schedule, slot_count)
                          ? find_next_job(request.worker(), *queue)
                          : queue->jobs.end();
    if (next == queue->jobs.end()) {
      queues.erase(position);
      continue;
    }
    next->second.worker = request.worker();
    queue->next_volume = next->first.first + 1;
    ++job_count;
    proto::BackupJob& job = *response.add_new_jobs();
    job.set_schedule(schedule.last_run().schedule());
    job.set_shard(shard.value);
    job.set_volume(next->first.first);
    job.set_snapshot(next->first.second);
    job.set_repository(schedule.settings().backup().repository());
    job.set_keep_count(may_expire ? schedule.settings().backup().keep_count() : 0);
    --count;
  }
}

// Each running job has an equal part of its schedule's limit.
void BackupCoordinator::divide_bandwidth(const Worker& worker,
                                         proto::PollBackupsResponse& response) const {
  for (const auto& [name, schedule] : context_.get_state().schedules.get_schedules()) {
    const auto& settings = schedule.settings().backup();
    const auto count_jobs = [&](const Worker& owner) -> uint64_t {
      return std::ranges::count(owner.jobs, schedule.last_run().schedule(),
                                &proto::BackupJob::schedule);
    };
    const uint64_t own_count = settings.bytes_per_second() == 0 ? 0 : count_jobs(worker);
    if (own_count == 0) {
      continue;
    }
    uint64_t total_count = 0;
    for (const auto& [id, other] : workers_) {
      total_count += count_jobs(other);
    }
    (*response.mutable_bytes_per_second())[settings.repository()] =
        std::max<uint64_t>(settings.bytes_per_second() / total_count * own_count, 1);
  }
}

}  // namespace caldera
