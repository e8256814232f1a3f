#pragma once

#include <map>

#include "metadata/cluster/cluster_context.h"
#include "protocol/backup_job.pb.h"

namespace caldera {

// Assigns the pending backups of all schedules to the workers that poll, and divides each
// schedule's bandwidth among them. It lives for one term, and nothing of it is replicated: the next
// leader lists the pending snapshots again, and adopts the jobs that the workers report.
class BackupCoordinator {
 public:
  explicit BackupCoordinator(ClusterContext context);

  proto::PollBackupsResponse answer_poll(const proto::PollBackupsRequest& request);
  proto::BackupActivity get_activity() const;

 private:
  using QueueKey = std::pair<uint64_t, ShardId>;    // With the schedule.
  using JobKey = std::pair<uint64_t, std::string>;  // The volume and the snapshot.

  struct Job {
    bool has_successor = false;  // A further snapshot of the volume is pending.
    uint64_t worker = 0;         // 0 without a claim.
    uint64_t failed_worker = 0;  // Of the last failure.
    size_t failure_count = 0;
    std::string error;
    Instant retry_time = Instant::min();
  };

  // The pending backups of one schedule in one shard.
  struct Queue {
    proto::SnapshotSchedule schedule;
    std::map<JobKey, Job> jobs;
    uint64_t next_volume = 0;  // The volumes take turns, so that a backlog starves none.
    bool is_loaded = false;
    bool is_unavailable = false;  // The last load failed. Its jobs would only occupy slots.
    Instant reload_time = Instant::min();
    TaskScope loader;
  };

  struct Worker {
    Instant poll_time;
    std::vector<proto::BackupJob> jobs;
  };

  Task<> maintain_queues();
  void synchronize_queues();
  Task<> load_queue(ShardId shard, Queue& queue);
  Queue* find_queue(const proto::BackupJob& job);
  Job* find_job(const proto::BackupJob& job);
  void release_claims(uint64_t worker_id, Worker& worker);
  void record_result(uint64_t worker_id, const proto::PollBackupsRequest::Result& result);
  bool claim_running_job(uint64_t worker_id, const proto::BackupJob& running);
  std::map<JobKey, Job>::iterator find_next_job(uint64_t worker_id, Queue& queue) const;
  size_t get_slot_limit(const proto::SnapshotSchedule& schedule, size_t slot_count) const;
  void assign_jobs(const proto::PollBackupsRequest& request, size_t count,
                   proto::PollBackupsResponse& response);
  void divide_bandwidth(const Worker& worker, proto::PollBackupsResponse& response) const;

  ClusterContext context_;
  Instant start_time_ = get_time();
  std::map<QueueKey, Queue> queues_;
  std::map<uint64_t, Worker> workers_;
  size_t next_queue_index_ = 0;
  TaskScope tasks_;
};

}  // namespace caldera
