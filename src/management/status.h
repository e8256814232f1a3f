#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "management/backups.h"
#include "management/context.h"
#include "management/nodes.h"

namespace caldera::management {

enum class Health {
  kOk,
  kDegraded,     // Serving, with less redundancy or a node down.
  kUnavailable,  // A metadata group has no leader, writes stall, or data cannot be read.
};

// Returns "ok", "degraded" or "unavailable".
std::string_view format_health(Health health);

struct ClusterStatus {
  Health health = Health::kUnavailable;
  std::vector<std::string> problems;  // Sentences for operators. Empty if `health` is kOk.
  std::vector<std::string> warnings;  // The same, for risks that do not lower `health`.

  // Sums over the storage nodes that are not retired.
  uint64_t raw_capacity_bytes = 0;
  uint64_t raw_used_bytes = 0;

  // The client data that still fits on 11 hosts: now, and without the emptiest
  // `tolerated_write_failure_count` hosts, or at most 3.
  uint64_t writable_bytes = 0;
  uint64_t writable_bytes_after_failures = 0;

  uint64_t degraded_chunk_count = 0;  // Chunks and segments with fewer than 11 usable fragments.
  uint64_t exposed_chunk_count = 0;   // Those with too many fragments on one host or in one rack.
  uint64_t stored_bytes = 0;          // The data that maps reference, before coding.
  uint64_t dead_bytes = 0;  // The part of `stored_bytes` that awaits relocation of its neighbors.
  uint64_t segment_count = 0;
  uint64_t tail_entry_count = 0;
  uint64_t volume_count = 0;
  uint32_t shard_count = 0;
  FormatVersion format_version = 0;      // The active one, or 0 if it is unknown.
  bool is_metadata_available = false;    // Whether every group has a leader.
  bool has_unconfirmed_history = false;  // Whether a group has halted, or awaits its witnesses.
  uint32_t usable_host_count = 0;        // Hosts with a storage node that is active and up.

  // How many more failures leave all data readable, writes possible, and the metadata available.
  uint32_t tolerated_data_failure_count = 0;
  uint32_t tolerated_write_failure_count = 0;
  uint32_t tolerated_metadata_failure_count = 0;

  std::vector<NodeInfo> nodes;
  std::optional<std::vector<VolumeBackupInfo>> backups;  // Absent if they are unknown.
};

// Returns the distinct releases that the nodes of `status` have reported.
std::set<std::string> list_releases(const ClusterStatus& status);

// Returns by the deadline. A group is unavailable if no leader answers a query within
// `context.query_timeout`, and the figures that it would have supplied are 0.
Task<ClusterStatus> get_status(Context context);

// Returns once every metadata group has a leader, and each of `node_names` has registered and is
// up. The cluster then accepts writes, if those nodes include active storage nodes on 11 hosts. The
// error at the deadline says what is still missing.
Task<Status> wait_until_ready(Context context, std::vector<std::string> node_names);

// The same for the names in `rpc_addresses`. Each must be up at its address, unless that is empty.
Task<Status> wait_until_ready_at_addresses(Context context,
                                           std::map<std::string, std::string> rpc_addresses);

}  // namespace caldera::management
