#pragma once

#include <cstdint>
#include <functional>

#include "base/format_version.h"
#include "base/result.h"
#include "protocol/idempotency.pb.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace caldera {

// The options of the cluster group's leader. None affects how a log entry is applied.
struct ClusterOptions {
  // The version with which a new cluster starts. Tests of upgrades lower it.
  FormatVersion initial_format_version = kNewestFormatVersion;

  // A new cluster serves only once it has this many storage hosts, and at least 4: with fewer, it
  // may have formed on blank disks in place of another one.
  uint32_t initial_storage_host_count = 11;

  // Tests without storage nodes turn that rule off.
  bool requires_witnesses = true;

  // Whether a new cluster also waits for kFormCluster. Only simulated clusters do not.
  bool requires_formation_request = false;

  // How often a metadata node sends its heartbeat and loads the cluster view.
  Duration heartbeat_interval = 1s;

  // A node is down after this much silence, which is measured in steps of `liveness_interval`.
  Duration node_timeout = 3s;
  Duration liveness_interval = 250ms;

  // A storage node that returns from a third or later outage, each within `flap_window` of the one
  // before, is reported down for one more `flap_delay_step` each time, up to `max_flap_delay`.
  Duration flap_window = 60s;
  Duration flap_delay_step = 2s;
  Duration max_flap_delay = 10s;

  // How long a disk that has replaced an older one is provisional. See StorageNodeInfo.
  Duration provisional_period = 10min;
  // How long such disks stay unconfirmed.
  Duration unconfirmed_period = 7 * 24h;

  // How often the leader retries the retirement of draining and replaced nodes in the shards.
  Duration retirement_interval = 500ms;

  // A rebalance ends if it has made no progress for this long.
  Duration rebalance_stall_timeout = 2min;

  // A group's leader transfers leadership to the preferred leader once that is up for this long.
  Duration leader_return_delay = 30s;

  // How often the balancer samples the gateways. 0 turns it off. It acts on 5 samples.
  Duration balance_interval = 5s;
  // Whether it also moves volumes between shards. See journal/bugs/unreserved-move.md.
  bool balances_shards = true;
  // The requests per second above which it relieves a shard or a gateway.
  uint32_t hot_iops = 20'000;

  // New volumes go to one shard until it has this many more than the emptiest shard.
  uint32_t max_shard_imbalance = 256;

  // Durably appends to the audit log. Empty if the node has none.
  std::function<Task<Status>(const proto::CommandRecord&)> record_command;
};

}  // namespace caldera
