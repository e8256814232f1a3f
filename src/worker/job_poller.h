#pragma once

#include <map>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/session.h"

namespace caldera {

// Runs jobs within limits that all shards share.
class JobExecutor {
 public:
  virtual ~JobExecutor() = default;

  // Whether a job of that kind would start at once.
  virtual bool accepts_map_job() const = 0;
  virtual bool accepts_repair() const = 0;

  // Notified when either answer may have turned true. Pollers also notify it of their own events.
  virtual WaitQueue& get_events() = 0;

  virtual Task<Status> execute_job(Session& session, const proto::Job& job) = 0;
};

// Takes jobs from one shard and runs them under one session. Destruction cancels them, and so
// does a shard that stops answering: they hold slots that the other shards need.
class JobPoller {
 public:
  JobPoller(Session& session, JobExecutor& executor) : session_(session), executor_(executor) {}

  // Returns when the session has been closed.
  Task<> run();

 private:
  struct RunningJob {
    proto::Job job;
    bool is_cancelled = false;
    WaitQueue ended;  // Notified when the job has finished or is cancelled.
  };

  void cancel_job(uint64_t id);
  proto::PollJobRequest build_request();
  bool is_outdated(const proto::PollJobRequest& request) const;
  Task<> send_poll(proto::PollJobRequest request,
                   std::optional<Result<proto::PollJobResponse>>& response);
  Task<> supervise_job(RunningJob& running);
  Task<> run_job(RunningJob& running);

  Session& session_;
  JobExecutor& executor_;
  uint64_t last_sequence_ = 0;
  Instant progress_time_;  // When a poll was last answered, or a job last finished.
  std::map<uint64_t, RunningJob> running_jobs_;
  std::vector<uint64_t> failed_jobs_;  // Until a poll that lists them has been answered.
  TaskScope jobs_;
};

}  // namespace caldera
