#include "worker/job_poller.h"

#include <utility>

#include "base/log.h"
#include "protocol/job_methods.h"

namespace caldera {
namespace {

// Longer than the delay of a poll that finds no job.
constexpr Duration kPollTimeout = 2s;
constexpr Duration kRetryDelay = 500ms;
// Longer than an election, and than the time for which a leader keeps the claims of a silent
// worker.
constexpr Duration kShardTimeout = 10s;

// Returns the name of the kind of `job`, and the map that it edits.
std::pair<std::string_view, uint64_t> get_kind_and_map(const proto::Job& job) {
  switch (job.kind_case()) {
    case proto::Job::kCompaction:
      return {"compaction", job.compaction().map()};
    case proto::Job::kDestage:
      return {"destage", job.destage().map()};
    case proto::Job::kFlatten:
      return {"flatten", job.flatten().map()};
    case proto::Job::kMeasure:
      return {"measure", job.measure().map()};
    case proto::Job::kRepair:
      return {"repair", job.repair().map()};
    case proto::Job::KIND_NOT_SET:
      break;
  }
  return {"unknown", 0};
}

}  // namespace

Task<> JobPoller::run() {
  while (!session_.is_closed()) {
    const proto::PollJobRequest request = build_request();
    std::optional<Result<proto::PollJobResponse>> response;
    TaskScope poll;
    poll.spawn(send_poll(request, response));
    while (!response && !is_outdated(request)) {
      co_await executor_.get_events().wait();
    }
    // If an abandoned poll claimed a job, the next one does not list it, which ends the claim.
    if (!response) {
      continue;
    }
    if (has_error(*response, ErrorCode::kSessionClosed)) {
      co_return;
    }
    if (!*response) {
      log_warning("job poll failed",
                  {{"shard", session_.get_shard()}, {"error", response->error()}});
      co_await sleep_for(kRetryDelay);
      continue;
    }
    progress_time_ = get_time();
    CALDERA_ASSERT(std::cmp_less_equal(request.failed_jobs_size(), failed_jobs_.size()));
    failed_jobs_.erase(failed_jobs_.begin(), failed_jobs_.begin() + request.failed_jobs_size());
    for (const uint64_t id : (*response)->cancelled_jobs()) {
      cancel_job(id);
    }
    if (const proto::Job& job = (*response)->job();
        (*response)->has_job() && !running_jobs_.contains(job.id())) {
      RunningJob& running = running_jobs_[job.id()];
      running.job = job;
      jobs_.spawn(supervise_job(running));
    }
    if (const uint32_t delay_ms = (*response)->next_poll_delay_ms(); delay_ms != 0) {
      co_await sleep_for(delay_ms * 1ms);
    }
  }
}

void JobPoller::cancel_job(uint64_t id) {
  if (const auto position = running_jobs_.find(id); position != running_jobs_.end()) {
    position->second.is_cancelled = true;
    position->second.ended.notify_all();
  }
}

proto::PollJobRequest JobPoller::build_request() {
  proto::PollJobRequest request;
  request.set_sequence(++last_sequence_);
  for (const auto& [id, running] : running_jobs_) {
    request.add_running_jobs(id);
    if (running.job.has_compaction() || running.job.has_flatten()) {
      *request.add_adoptable_jobs() = running.job;
    }
  }
  request.mutable_failed_jobs()->Add(failed_jobs_.begin(), failed_jobs_.end());
  request.set_accepts_map_job(executor_.accepts_map_job());
  request.set_accepts_repair(executor_.accepts_repair());
  return request;
}

bool JobPoller::is_outdated(const proto::PollJobRequest& request) const {
  return std::cmp_not_equal(running_jobs_.size(), request.running_jobs_size()) ||
         (executor_.accepts_map_job() && !request.accepts_map_job()) ||
         (executor_.accepts_repair() && !request.accepts_repair());
}

Task<> JobPoller::send_poll(proto::PollJobRequest request,
                            std::optional<Result<proto::PollJobResponse>>& response) {
  response = co_await session_.call(methods::kPollJob, std::move(request),
                                    {.attempt_timeout = kPollTimeout});
  executor_.get_events().notify_all();
}

Task<> JobPoller::supervise_job(RunningJob& running) {
  TaskScope execution;
  execution.spawn(run_job(running));
  while (!execution.empty() && !running.is_cancelled) {
    if (get_time() >= progress_time_ + kShardTimeout) {
      log_warning("shard does not answer, job cancelled",
                  {{"shard", session_.get_shard()}, {"job", running.job.id()}});
      failed_jobs_.push_back(running.job.id());
      break;
    }
    co_await running.ended.wait_until(progress_time_ + kShardTimeout);
  }
  execution.cancel_all();
  running_jobs_.erase(running.job.id());
  executor_.get_events().notify_all();
}

Task<> JobPoller::run_job(RunningJob& running) {
  const proto::Job& job = running.job;
  if (const Status status = co_await executor_.execute_job(session_, job); !status) {
    // These errors mean that a deletion, a gateway or another job came first.
    const bool is_superseded = has_error(status, ErrorCode::kConflict) ||
                               has_error(status, ErrorCode::kNotFound) ||
                               has_error(status, ErrorCode::kFenced);
    if (!is_superseded) {
      const auto [kind, map] = get_kind_and_map(job);
      log_warning("job failed", {{"shard", session_.get_shard()},
                                 {"job", job.id()},
                                 {"kind", kind},
                                 {"map", map},
                                 {"error", status.error()}});
    }
    failed_jobs_.push_back(job.id());
  }
  progress_time_ = get_time();
  running.ended.notify_all();
}

}  // namespace caldera
