#pragma once

#include <map>
#include <span>

#include "metadata/cluster/cluster_options.h"
#include "metadata/cluster/domain_resolver.h"
#include "metadata/cluster/liveness.h"
#include "metadata/cluster/node_registry.h"
#include "protocol/cluster_client.h"

namespace caldera {

// `time` is in seconds since 1970, or 0 for a confirmed disk.
proto::ClusterCommand make_substitution_command(NodeId node, int64_t time, Duration age = {});

// What the leader of one term knows beyond the replicated membership: liveness, space and failure
// domains.
//
// It publishes each storage node with a change count, so that a poll of the cluster view returns
// only the nodes that changed since the caller's previous poll. Changes of space alone are limited
// to kSpaceUpdatesPerSecond, so a poll's size does not grow with the cluster.
class MembershipMonitor {
 public:
  MembershipMonitor(ClusterOptions options, uint64_t term) : options_(options), term_(term) {}

  // Adopts what the previous leader reported. Call it before the first synchronize_registry().
  void inherit_storage_node(const proto::StorageNodeInfo& info);

  // Adopts the changes of `registry`. A node that is new to this monitor is presumed up.
  void synchronize_registry(const NodeRegistry& registry);

  // The same for a part of ClusterStateMachine::get_changed_nodes(), except that it has no effect
  // on is_synchronized_in().
  void synchronize_nodes(const NodeRegistry& registry, std::span<const NodeId> changed_nodes);

  // Starts an incarnation of a known node, which has yet to reconcile.
  void record_registration(const proto::StorageHeartbeatRequest& request,
                           bool is_provisional = false);

  // Both return false, with no effect, for a node that must register again.
  bool record_storage_heartbeat(const proto::StorageHeartbeatRequest& request);
  bool record_service_heartbeat(const proto::ServiceHeartbeatRequest& request,
                                const proto::NodeVersion& version = {},
                                std::span<const uint32_t> unreachable_nodes = {},
                                uint64_t write_rate = 0);

  // See ServiceHeartbeatResponse. It is from the last advance_time().
  uint64_t get_total_write_rate() const { return total_write_rate_; }

  // Lets one `liveness_interval` pass.
  void advance_time();

  // Returns a command for a node whose substitution time or age is outdated in the registry.
  std::optional<proto::ClusterCommand> find_unlogged_substitution(FormatVersion version) const;

  bool is_storage_node_up(NodeId node) const { return nodes_.at(node).liveness.is_up(); }
  bool is_service_up(const ServiceKey& key) const;

  // Sets the version and `is_delta` of `view`, and its storage nodes if `request` includes them.
  void fill_view(const proto::GetClusterViewRequest& request, proto::ClusterView& view) const;

  // Whether a view of `known_version` was made after the last synchronize_registry().
  bool is_synchronized_in(const proto::ViewVersion& known_version) const;

  // Above 0 in a large cluster. See ClusterView::retry_jitter_ms.
  Duration get_retry_jitter() const;

  proto::Membership make_membership(const proto::GetMembershipRequest& request = {}) const;

  // Reports the link to a storage node that has just registered as untested by each gateway, whose
  // own report may be older than that start. `membership` is a result of make_membership().
  void add_untested_links(proto::Membership& membership) const;

 private:
  struct MonitoredNode {
    Liveness liveness{true};
    proto::StorageNodeRecord record;
    proto::NodeSpace space;
    proto::NodeVersion version;
    NodeId successor;  // If it is replaced: the node that has its name now, if any.
    bool shares_host_with_successor = false;
    bool is_declared_lost = false;
    // The node is provisional while either remains: as a replacement, or as a possible old copy.
    Duration replacement_time{};
    Duration old_copy_time{};
    int64_t substitution_time = 0;        // See proto::StorageNodeInfo.
    Duration substitution_age{};          // Unaffected by steps of the wall clock.
    std::optional<uint64_t> incarnation;  // If it has registered in this term.
    Duration link_report_time{};          // Until the gateways' reports reflect that registration.
    bool is_reconciled = false;
    uint64_t heartbeat_count = 0;
    std::vector<uint64_t> machine_keys;
    std::optional<FailureDomains> domains;
    proto::StorageNodeInfo published;
    uint64_t change_count = 0;  // Of the monitor, when `published` last changed.
  };

  struct MonitoredService {
    Liveness liveness{true};
    proto::ServiceHeartbeatRequest registration;
    proto::NodeVersion version;
    std::vector<uint32_t> unreachable_nodes;
    uint64_t write_rate = 0;
  };

  // Whether writes remain possible while the flapping nodes are reported down.
  bool has_enough_stable_hosts() const;
  void synchronize_node(const NodeRegistry& registry, const proto::StorageNodeRecord& record);
  void synchronize_services(const NodeRegistry& registry);
  void record_heartbeat(Liveness& liveness);
  void adopt_record(const NodeRegistry& registry, const proto::StorageNodeRecord& record,
                    MonitoredNode& node);
  void adopt_heartbeat(const proto::StorageHeartbeatRequest& request, MonitoredNode& node);
  void confirm_disks();
  void update_failure_domains();
  HostDomain find_host_domain(const MonitoredNode& node) const;
  void publish_node(MonitoredNode& node);
  bool try_take_space_update();

  ClusterOptions options_;
  uint64_t term_;
  uint64_t change_count_ = 0;
  uint64_t synchronized_change_count_ = 0;
  double space_update_credit_ = kSpaceUpdatesPerSecond;
  uint32_t gateway_count_ = 0;  // Those that were up at the last advance_time().
  uint64_t total_write_rate_ = 0;
  bool is_damping_enabled_ = false;
  bool are_domains_outdated_ = false;
  Duration time_since_first_heartbeat_{};  // The latest one of a node that was presumed up.
  std::map<NodeId, MonitoredNode> nodes_;
  std::vector<NodeId> replaced_nodes_;  // They depend on the records of other nodes.
  std::map<uint64_t, NodeId> nodes_by_change_count_;
  std::map<ServiceKey, MonitoredService> services_;
};

}  // namespace caldera
