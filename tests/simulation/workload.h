#pragma once

#include <list>
#include <optional>
#include <string>

#include "simulation/guest_operator.h"
#include "simulation/volume_operator.h"

namespace caldera::simulation {

// All volumes of a run, with their operators and clients. It lives in the client process. An error
// from any method is a violation.
class Workload {
 public:
  Workload(Cluster& cluster, WorkloadOptions options) : context_(cluster, options) {}

  Task<Status> create_initial_volumes();

  // Starts requests and management operations, which continue until stop().
  void start();

  // Waits for the operations on volumes that are in progress, and drops all connections.
  Task<Status> stop();

  // Between these calls, ENOSPC is no violation once a storage node has reported a full disk.
  void record_worker_pause() {
    context_.refusal_count_at_worker_pause = context_.count_refused_appends();
  }
  void record_full_redundancy() { context_.refusal_count_at_worker_pause.reset(); }

  // A drain ends only if all data of its node can be rebuilt.
  Task<Status> finish_drain();

  // Returns once each volume has accepted a write, and the guests have finished their operation.
  Task<Status> verify_progress();

  // Reads every volume and snapshot.
  Task<Status> verify_content();
  Task<Status> verify_surviving_content();

  Task<Status> detach_volumes();
  Task<Status> delete_volumes();

 private:
  using VolumePosition = std::list<VolumeOperator>::iterator;

  void spawn_checked(std::string subject, Task<Status> task);
  Task<Status> operate_volume(VolumePosition volume);
  Task<Status> add_clone(VolumeOperator& source);
  Task<Status> operate_disk_pair();
  Task<Status> operate_shards();
  Task<Status> delete_guest_volume();
  Task<Status> fill_cluster();
  Task<Status> drain_node();
  Task<Status> visit_volumes(std::function<Task<Status>(VolumeOperator&)> visit);
  std::string make_volume_name();

  // Sleeps for a random time. Returns false, possibly earlier, once the workload is stopping.
  Task<bool> wait_for_next_operation(Duration max_delay);

  WorkloadContext context_;
  std::list<VolumeOperator> volumes_;
  std::optional<GuestOperator> guests_;  // From start() until the next verification of progress.
  size_t live_volume_count_ = 0;  // With those being created, and without those being deleted.
  uint32_t created_volume_count_ = 0;
  bool has_drained_node_ = false;
  bool is_stopping_ = false;
  WaitQueue stop_requested_;
  TaskScope tasks_;
  TaskScope drain_;
};

}  // namespace caldera::simulation
