#pragma once

#include <optional>

#include "metadata/jobs/job_scheduler.h"
#include "metadata/jobs/space_probe.h"
#include "metadata/shard/shard_view.h"

namespace caldera {

// Answers workers' polls for one replica of a shard. It plans only while a poll waits. The
// arguments must outlive it.
class JobService {
 public:
  JobService(ShardView& shard, ClusterClient& cluster, const JobOptions& options)
      : shard_(shard), cluster_(cluster), options_(options) {
    tasks_.spawn(track_down_nodes());
  }

  // Fails with kNotLeader or kSessionClosed.
  Task<Result<proto::PollJobResponse>> poll_job(proto::PollJobRequest request);

  // Fails with kNotLeader.
  Task<Result<proto::ListFlattenJobsResponse>> list_flatten_jobs(MapId copying_map);

 private:
  // Brings `scheduler_` up to date, and checks that `session` is open.
  Status refresh_scheduler(SessionId session);
  Task<> track_down_nodes();

  ShardView& shard_;
  ClusterClient& cluster_;
  const JobOptions& options_;
  SpaceProbe space_probe_{cluster_};
  std::optional<JobScheduler> scheduler_;
  HashMap<NodeId, Instant> down_times_;
  TaskScope tasks_;
};

}  // namespace caldera
