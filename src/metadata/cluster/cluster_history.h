#pragma once

#include <map>
#include <string>

#include "metadata/cluster/cluster_context.h"
#include "metadata/recovery/history_guard.h"

namespace caldera {

// What the storage nodes tell the cluster group's leader of one term about its own state: that it
// was rolled back, or that it has formed on blank disks in place of their cluster.
class ClusterHistory {
 public:
  // `context` must outlive this object.
  ClusterHistory(const ClusterContext& context);

  proto::HistoryStatus get_status();

  // Fails with kOverloaded unless this state may answer for the cluster.
  Status check_current() const;
  Status check_not_rolled_back() const { return guard_.check_not_rolled_back(); }

  // Fails with kNotLeader, which names a replica of the later generation, if the group has halted
  // and this process has a view of such a generation.
  Status check_not_replaced() const;

  Task<Status> wait_until_change_witnessed() { return guard_.wait_until_change_witnessed(); }

  // Lets a provisional cluster form in the next seconds. Fails with kOverloaded until it has.
  Status request_formation();

  // Returns the cluster UUIDs on the disks of the running nodes that admit_disk() has refused.
  std::set<std::string> list_foreign_clusters() const;

  // Fails with kConflict if the disk of `request` must not register. Otherwise it removes what the
  // log does not need from `request`: all of the stored identity, except an identifier to adopt.
  Status admit_disk(proto::RegisterStorageNodeRequest& request);

 private:
  struct ForeignNode {
    std::string cluster_uuid;
    Instant expiry_time;  // Unless it tries to register again.

    bool is_running() const { return get_time() <= expiry_time; }
  };

  bool awaits_formation() const;
  Task<Status> propose_change(proto::ChangeHistoryRequest change);
  Status check_established() const;
  void forget_stopped_nodes();

  const ClusterContext& context_;
  std::map<std::string, ForeignNode> foreign_nodes_;  // By name.
  Instant formation_deadline_ = Instant::min();
  HistoryGuard guard_;
};

}  // namespace caldera
