#pragma once

#include <map>
#include <optional>
#include <span>

#include "metadata/jobs/compaction_planner.h"
#include "metadata/jobs/map_job_planner.h"
#include "metadata/jobs/measure_planner.h"
#include "metadata/jobs/rebalance_planner.h"
#include "metadata/jobs/repair_planner.h"
#include "metadata/jobs/source_repair_planner.h"
#include "metadata/jobs/spread_planner.h"

namespace caldera {

// Assigns the jobs of a shard to workers' sessions during one leader term. It does no I/O and keeps
// nothing durable: it adopts the compactions and flattenings of an earlier term from the polls. A
// shorter job may overlap a new one, and the shard rejects the later edit. The arguments must
// outlive it.
class JobScheduler {
 public:
  JobScheduler(const ShardState& state, uint64_t term, const JobOptions& options);

  uint64_t get_term() const { return term_; }

  // Call this with every change of the state before the other methods.
  void record_map_changes(std::span<const MapId> maps);

  void set_measurement_scopes(MeasurementScopes scopes) {
    measurements_.set_scopes(std::move(scopes));
  }

  void set_down_time(NodeId node, Instant time) { cluster_.set_down_time(node, time); }
  void set_view_stale(bool is_stale) { cluster_.set_view_stale(is_stale); }
  void set_uncounted_bytes(uint64_t byte_count) { cluster_.set_uncounted_bytes(byte_count); }

  // Samples the nodes, ends timed-out claims and advances the repair sweep, unless it did so
  // recently. It skips the sample if `change_count` is that of the last one.
  void refresh_conditions(const HashMap<NodeId, StorageNode>& nodes, size_t shard_count,
                          uint64_t live_bytes, std::optional<uint64_t> change_count = {});

  // See compute_share_duration().
  void set_share_duration(Duration duration) { compactions_.set_share_duration(duration); }

  // Extends and ends the claims of a session, unless a later poll has superseded `request`.
  // Returns the jobs that the session must cancel.
  std::vector<uint64_t> record_poll(const proto::PollJobRequest& request);
  bool is_superseded(const proto::PollJobRequest& request) const;

  // Returns a job that `request` accepts, claimed for its session. Requires !is_superseded().
  std::optional<proto::Job> claim_job(const proto::PollJobRequest& request);

  proto::ListFlattenJobsResponse list_flatten_jobs(MapId copying_map);

  // Whether neither commits nor a sweep call for frequent checks.
  bool is_idle() const {
    return compactions_.is_idle() && !compactions_.awaits_deletions() && repairs_.is_idle() &&
           source_repairs_.is_idle() && !spreads_.has_jobs() && !moves_.is_active();
  }

  // Whether the shard is idle, has no claimed job, and is polled by enough sessions before
  // `session`.
  bool is_standby(SessionId session) const;

 private:
  struct Worker {
    uint64_t poll_sequence = 0;
    Instant poll_time;
    Instant failure_time = Instant::min();  // When it last reported a failed job.
    bool accepts_repair = false;            // In its last poll.
    bool accepts_map_job = false;
    std::vector<proto::Job> claims;
  };

  // Whether `worker` leaves the jobs for which `accepts` holds to one that has failed less
  // recently.
  bool has_preferred_worker(const Worker& worker, bool Worker::* accepts) const;
  std::optional<proto::Job> find_job(const proto::PollJobRequest& request);
  std::optional<proto::RepairJob> find_repair_job();
  std::optional<proto::Job> find_map_job();
  bool try_adopt_job(const proto::Job& job);
  void release_job(const proto::Job& job, bool has_failed);
  void remove_silent_workers();

  const ShardState& state_;
  uint64_t term_;
  const JobOptions& options_;
  ClusterConditions cluster_;
  RepairPlanner repairs_{state_, cluster_, options_};
  SourceRepairPlanner source_repairs_{state_, cluster_, options_};
  CompactionPlanner compactions_{state_, cluster_, repairs_, options_};
  MapJobPlanner destages_;
  MapJobPlanner flattenings_;
  HashSet<MapId> copying_maps_;  // Among the claimed ones of `flattenings_`.
  MeasurePlanner measurements_{state_};
  SpreadPlanner spreads_{state_, cluster_.get_domains(), options_};
  RebalancePlanner moves_{state_, cluster_.get_domains(), options_};
  std::map<SessionId, Worker> workers_;
  uint64_t job_count_ = 0;
  std::optional<uint64_t> sampled_change_count_;
  Instant next_refresh_time_ = Instant::min();
};

}  // namespace caldera
