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

  Status check_current() const { return guard_.check_current(); }

  // Fails with kConflict if the disk of `request` must not register. Otherwise it removes what the
  // log does not need from `request`: all of the stored identity, except an identifier to adopt.
  Status admit_disk(proto::RegisterStorageNodeRequest& request);

 private:
  void forget_stopped_nodes();

  const ClusterContext& context_;
  std::map<std::string, Instant> foreign_nodes_;  // When each last tried to register.
  HistoryGuard guard_;
};

}  // namespace caldera
