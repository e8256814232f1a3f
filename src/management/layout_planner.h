#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace caldera::management {

// With this many voters, a group survives the loss of any three hosts, as stored data does.
inline constexpr uint32_t kFullVoterCount = 7;

struct MetadataNode {
  std::string name;  // The address, if the node has never registered.
  std::string address;
  std::string host;
  std::string rack;
  bool is_up = false;
  bool is_on_storage_host = false;
  bool is_drained = false;  // It has lost all of its replicas, so it is chosen last.
};

// Decides which metadata nodes replicate and lead each group. It does no I/O.
//
// A replica is only put on a node that is up, on a host that has no other replica of its group, and
// where it leaves the group no more dependent on one rack than before. A group of fewer than 7 gets
// no replica on a storage host. A call that fails with kConflict names the rule, and the planner
// must then be discarded.
class LayoutPlanner {
 public:
  using Voters = std::vector<std::string>;  // Addresses. The first is the preferred leader.

  // `groups` starts with the cluster group. Each of its addresses is that of one of `nodes`.
  LayoutPlanner(const std::vector<MetadataNode>& nodes, std::vector<Voters> groups);

  const std::vector<Voters>& get_groups() const { return groups_; }

  // Moves every replica at `source` to `destination`, or else to the nodes with the fewest
  // replicas.
  Status move_replicas(const std::string& source, const std::optional<std::string>& destination);

  // Adds shards, with as many voters as the cluster group, until there are `shard_count`.
  Status add_shards(uint32_t shard_count);

  // Adds voters to each group that has fewer than `voter_count`.
  Status grow_groups(uint32_t voter_count);

  // Moves replicas from the nodes with the most to those with the fewest. A shard that a recovery
  // has enlarged to an even count, or above kFullVoterCount, gets the size of the cluster group.
  void balance_replicas();

  // Evens out the number of preferred leaders on each host.
  void balance_leaders();

 private:
  // Whether `address` may join `voters`, in a group that is to have `voter_count` voters and at
  // most `rack_limit` of them in one rack. `source` is the voter that it replaces, or empty.
  Status check_candidate(size_t group, const Voters& voters, const std::string& address,
                         size_t voter_count, size_t rack_limit, const std::string& source) const;
  // Whether the voters that are up keep a quorum without any one rack.
  bool tolerates_rack_failure(const Voters& voters) const;
  size_t get_rack_limit(const Voters& voters, size_t voter_count) const;
  size_t count_in_rack(const Voters& voters, const std::string& rack) const;
  std::map<std::string, size_t> count_replicas() const;
  Result<std::string> select_node(size_t group, const Voters& voters, size_t voter_count,
                                  size_t rack_limit, const std::string& source = "") const;
  Status fill_group(size_t group, size_t voter_count);
  void remove_surplus_replicas();
  bool move_one_replica();
  bool move_one_leader();

  std::map<std::string, MetadataNode> nodes_;  // By address.
  std::vector<Voters> groups_;
};

}  // namespace caldera::management
