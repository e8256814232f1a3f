#include "metadata/cluster/membership_monitor.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/geometry.h"
#include "protocol/reachability_methods.h"
#include "runtime/scheduler.h"

namespace caldera {
namespace {

// The published space may be off by this fraction of the capacity for `used_bytes`, and of the
// value itself for `user_available_bytes`, which matters most near 0.
constexpr uint64_t kUsedBytesResolution = 256;
constexpr uint64_t kAvailableBytesResolution = 32;
// Exceeds a gateway's view refresh interval plus its heartbeat interval, without their jitter.
constexpr Duration kLinkReportDelay = 2500ms;

uint64_t get_distance(uint64_t left, uint64_t right) {
  return std::max(left, right) - std::min(left, right);
}

bool is_significant_change(const proto::NodeSpace& published, const proto::NodeSpace& current) {
  return published.capacity_bytes() != current.capacity_bytes() ||
         get_distance(published.used_bytes(), current.used_bytes()) >
             current.capacity_bytes() / kUsedBytesResolution ||
         get_distance(published.user_available_bytes(), current.user_available_bytes()) >
             current.user_available_bytes() / kAvailableBytesResolution;
}

int64_t get_unix_time() { return get_wall_time().time_since_epoch() / 1s; }

int64_t get_maintenance_end_time(const proto::StorageNodeRecord& record) {
  const int64_t end_time = record.maintenance_end_time();
  return end_time != 0 && end_time > get_unix_time() ? end_time : 0;
}

// Only the wall clock is available for a substitution that was last logged before format version 3.
Duration get_substitution_age(const proto::StorageNodeRecord& record) {
  return 1s * (record.has_substitution_age()
                   ? record.substitution_age()
                   : std::max<int64_t>(get_unix_time() - record.substitution_time(), 0));
}

// A replaced disk gets no new fragments, and its own are rebuilt at once.
proto::NodeState get_published_state(const proto::StorageNodeRecord& record) {
  return record.is_replaced() && record.state() == proto::NODE_STATE_ACTIVE
             ? proto::NODE_STATE_DRAINING
             : record.state();
}

}  // namespace

proto::ClusterCommand make_substitution_command(NodeId node, int64_t time, Duration age) {
  proto::ClusterCommand command;
  command.mutable_set_substitution_time()->set_node(node.value);
  command.mutable_set_substitution_time()->set_time(time);
  command.mutable_set_substitution_time()->set_age(age / 1s);
  return command;
}

void MembershipMonitor::inherit_storage_node(const proto::StorageNodeInfo& info) {
  nodes_.try_emplace(
      NodeId(info.id()),
      MonitoredNode{
          .liveness = Liveness(info.is_up()),
          .space = info.space(),
          .replacement_time = info.is_recent_replacement() ? options_.provisional_period : 0s,
          .old_copy_time = info.is_provisional() ? options_.provisional_period : 0s,
          .substitution_time = info.substitution_time(),
          .domains = FailureDomains{get_host_domain(NodeId(info.id()), info), info.rack()}});
}

void MembershipMonitor::synchronize_registry(const NodeRegistry& registry) {
  synchronized_change_count_ = ++change_count_;
  replaced_nodes_.clear();
  for (const auto& [id, record] : registry.get_storage_nodes()) {
    synchronize_node(registry, record);
    if (record.is_replaced()) {
      replaced_nodes_.push_back(id);
    }
  }
  std::erase_if(nodes_, [](const auto& entry) { return entry.second.record.id() == 0; });
  synchronize_services(registry);
}

void MembershipMonitor::synchronize_nodes(const NodeRegistry& registry,
                                          std::span<const NodeId> changed_nodes) {
  for (const auto nodes : {changed_nodes, std::span<const NodeId>(replaced_nodes_)}) {
    for (const NodeId id : nodes) {
      if (const auto entry = registry.get_storage_nodes().find(id);
          entry != registry.get_storage_nodes().end()) {
        synchronize_node(registry, entry->second);
      }
    }
  }
  if (std::ranges::count(changed_nodes, NodeId()) != 0) {
    synchronize_services(registry);
  }
}

void MembershipMonitor::synchronize_node(const NodeRegistry& registry,
                                         const proto::StorageNodeRecord& record) {
  const auto [position, is_new] = nodes_.try_emplace(NodeId(record.id()));
  MonitoredNode& node = position->second;
  adopt_record(registry, record, node);
  if (is_new) {
    node.space = record.registration().space();
  }
  publish_node(node);
}

void MembershipMonitor::synchronize_services(const NodeRegistry& registry) {
  for (const auto& [key, registration] : registry.get_services()) {
    services_[key].registration = registration;
  }
  std::erase_if(services_,
                [&](const auto& entry) { return !registry.get_services().contains(entry.first); });
}

void MembershipMonitor::adopt_record(const NodeRegistry& registry,
                                     const proto::StorageNodeRecord& record, MonitoredNode& node) {
  const proto::RegisterStorageNodeRequest& registration = record.registration();
  const bool is_newly_replaced = record.is_replaced() && !node.record.is_replaced();
  if (is_newly_replaced) {
    node.liveness = Liveness(false);
  }
  are_domains_outdated_ |= is_newly_replaced ||
                           registration.host() != node.record.registration().host() ||
                           registration.rack() != node.record.registration().rack();
  if (record.substitution_time() >
      std::max(node.substitution_time, node.record.substitution_time())) {
    node.substitution_time = record.substitution_time();
    node.substitution_age = {};
    node.replacement_time =
        std::max<Duration>(options_.provisional_period - get_substitution_age(record), 0s);
  }
  if (node.record.id() == 0 && record.substitution_time() != 0 &&
      record.substitution_time() == node.substitution_time) {
    node.substitution_age = get_substitution_age(record);
  }
  node.record = record;
  node.successor = NodeId();
  node.shares_host_with_successor = false;
  node.is_declared_lost = record.is_retiring() && record.state() == proto::NODE_STATE_RETIRED;
  if (!record.is_replaced()) {
    return;
  }
  if (const auto* const successor = registry.find_storage_node(registration.name())) {
    node.successor = NodeId(successor->id());
    node.shares_host_with_successor = successor->registration().host() == registration.host();
    node.is_declared_lost |= successor->registration().accepts_data_loss();
  }
  // A disk also serves the fragments of its former identifiers.
  node.record.mutable_registration()->set_address(
      registry.find_disk(registration.disk_uuid())->registration().address());
}

void MembershipMonitor::record_registration(const proto::StorageHeartbeatRequest& request,
                                            bool is_provisional) {
  MonitoredNode& node = nodes_.at(NodeId(request.node()));
  if (node.incarnation) {  // A node in a restart loop may never be silent for the whole timeout.
    node.liveness.record_outage(options_);
  }
  node.incarnation = request.incarnation();
  node.link_report_time = kLinkReportDelay + 2 * get_retry_jitter();
  node.old_copy_time = options_.provisional_period;
  if (is_provisional) {
    node.replacement_time = options_.provisional_period;
    node.substitution_time = get_unix_time();
    node.substitution_age = {};
  }
  adopt_heartbeat(request, node);
}

bool MembershipMonitor::record_storage_heartbeat(const proto::StorageHeartbeatRequest& request) {
  const auto position = nodes_.find(NodeId(request.node()));
  if (position == nodes_.end()) {
    return false;
  }
  MonitoredNode& node = position->second;
  // Two running nodes with one name would otherwise take it from each other without end.
  const bool yields_name = node.record.state() != proto::NODE_STATE_RETIRED &&
                           node.successor != NodeId() && is_storage_node_up(node.successor);
  if ((node.record.is_replaced() && !yields_name) ||
      (node.incarnation && node.incarnation != request.incarnation())) {
    return false;
  }
  if (!std::ranges::equal(node.machine_keys, request.machine_keys()) ||
      (node.record.is_replaced() && !node.liveness.is_up())) {
    node.machine_keys.assign(request.machine_keys().begin(), request.machine_keys().end());
    are_domains_outdated_ = true;
  }
  adopt_heartbeat(request, node);
  return true;
}

void MembershipMonitor::adopt_heartbeat(const proto::StorageHeartbeatRequest& request,
                                        MonitoredNode& node) {
  record_heartbeat(node.liveness);
  node.space = request.space();
  node.version = request.version();
  ++node.heartbeat_count;
  const bool was_reconciled = std::exchange(node.is_reconciled, request.is_reconciled());
  // The leader that the node registered with may have failed before it logged the substitution.
  if (request.may_be_old_copy() && !was_reconciled && node.substitution_time == 0) {
    node.old_copy_time = options_.provisional_period;
  }
  if (request.is_reconciled() && !request.may_be_old_copy()) {
    node.old_copy_time = {};
  } else if (request.is_reconciled() && !was_reconciled && node.old_copy_time > 0s &&
             (node.incarnation || node.substitution_time == 0)) {
    // A registration restarts the period, and a change of the leader does not.
    node.substitution_time = get_unix_time();
    node.substitution_age = {};
  }
  publish_node(node);
}

void MembershipMonitor::update_failure_domains() {
  std::vector<DomainReport> reports;
  bool has_unconfirmed_node = false;
  bool has_unresolved_node = false;
  for (const auto& [id, node] : nodes_) {
    if (!node.record.is_replaced() || node.liveness.is_up()) {
      const proto::RegisterStorageNodeRequest& registration = node.record.registration();
      reports.emplace_back(id, registration.host(), registration.rack(), node.machine_keys);
      has_unconfirmed_node |= !node.liveness.is_confirmed();
      has_unresolved_node |= !node.domains;
    }
  }
  // A new leader keeps the inherited domains until it has the nodes' machine keys.
  are_domains_outdated_ = has_unconfirmed_node;
  if (has_unresolved_node || !has_unconfirmed_node) {
    std::vector<FailureDomains> domains = resolve_failure_domains(reports);
    for (size_t index = 0; index < reports.size(); ++index) {
      nodes_.at(reports[index].node).domains = std::move(domains[index]);
    }
  }
}

bool MembershipMonitor::record_service_heartbeat(const proto::ServiceHeartbeatRequest& request,
                                                 const proto::NodeVersion& version,
                                                 std::span<const uint32_t> unreachable_nodes,
                                                 uint64_t write_rate) {
  const auto position = services_.find(get_service_key(request));
  if (position == services_.end() ||
      position->second.registration.SerializeAsString() != request.SerializeAsString()) {
    return false;
  }
  record_heartbeat(position->second.liveness);
  position->second.version = version;
  position->second.write_rate = write_rate;
  position->second.unreachable_nodes.assign(unreachable_nodes.begin(), unreachable_nodes.end());
  std::erase_if(position->second.unreachable_nodes, [&](uint32_t node) {
    return node != kCompleteLinkReportMarker && !nodes_.contains(NodeId(node));
  });
  return true;
}

void MembershipMonitor::record_heartbeat(Liveness& liveness) {
  if (!liveness.is_confirmed()) {
    time_since_first_heartbeat_ = {};
  }
  liveness.record_heartbeat(options_);
}

// Every node searches for a new leader at the same time. The jitter bounds their total rate of
// requests and TLS handshakes, which would otherwise depose that leader (journal/many-nodes.md).
Duration MembershipMonitor::get_retry_jitter() const {
  constexpr int64_t kMaxNodeCountWithoutJitter = 100;
  const int64_t node_count = std::ssize(nodes_) + std::ssize(services_);
  return std::clamp<Duration>((node_count - kMaxNodeCountWithoutJitter) * 2ms, 0s, 2s);
}

void MembershipMonitor::advance_time() {
  // The jitter extends each of the three heartbeat intervals of `node_timeout`.
  const Duration timeout = options_.node_timeout + 3 * get_retry_jitter();
  // While nodes are still finding this leader, the remaining ones may be in its accept queue.
  time_since_first_heartbeat_ += options_.liveness_interval;
  const bool are_nodes_connecting = time_since_first_heartbeat_ <= timeout / 3;
  const auto advance_liveness = [&](Liveness& liveness) {
    const bool is_exempt = are_nodes_connecting && !liveness.is_confirmed();
    liveness.advance_time(options_, is_exempt ? Duration::max() : timeout);
  };
  gateway_count_ = 0;
  uint64_t write_rate = 0;
  bool have_all_reported = true;
  for (auto& [key, service] : services_) {
    advance_liveness(service.liveness);
    if (key.first == proto::ServiceHeartbeatRequest::ROLE_GATEWAY && service.liveness.is_up()) {
      ++gateway_count_;
      write_rate += service.write_rate;
      have_all_reported &= service.liveness.is_confirmed();
    }
  }
  total_write_rate_ = have_all_reported ? write_rate : 0;
  for (auto& [id, node] : nodes_) {
    advance_liveness(node.liveness);
    node.replacement_time -= std::min(node.replacement_time, options_.liveness_interval);
    node.old_copy_time -= std::min(node.old_copy_time, options_.liveness_interval);
    node.link_report_time -= std::min(node.link_report_time, options_.liveness_interval);
  }
  if (are_domains_outdated_) {
    update_failure_domains();
  }
  confirm_disks();
  is_damping_enabled_ = has_enough_stable_hosts();
  const std::chrono::duration<double> interval = options_.liveness_interval;
  space_update_credit_ = std::min<double>(
      space_update_credit_ + kSpaceUpdatesPerSecond * interval.count(), kSpaceUpdatesPerSecond);
  // The oldest publication gets the credit first. publish_node() moves an entry to the end.
  auto position = nodes_by_change_count_.begin();
  for (size_t count = nodes_by_change_count_.size(); count > 0; --count) {
    publish_node(nodes_.at((position++)->second));
  }
}

// The period does not depend on the number of substitutes, because disks are swapped one at a time.
void MembershipMonitor::confirm_disks() {
  for (auto& [id, node] : nodes_) {
    node.substitution_age += options_.liveness_interval;
    if (node.substitution_time == 0 || node.substitution_age > options_.unconfirmed_period) {
      node.substitution_time = 0;
      node.substitution_age = {};
    }
  }
}

std::optional<proto::ClusterCommand> MembershipMonitor::find_unlogged_substitution(
    FormatVersion version) const {
  for (const auto& [id, node] : nodes_) {
    const bool is_age_outdated =
        version >= kFormatVersion3 &&
        node.substitution_age >= node.record.substitution_age() * 1s + options_.provisional_period;
    if (node.substitution_time != node.record.substitution_time() || is_age_outdated) {
      return make_substitution_command(id, node.substitution_time, node.substitution_age);
    }
  }
  return std::nullopt;
}

bool MembershipMonitor::try_take_space_update() {
  const bool has_credit = space_update_credit_ >= 1;
  space_update_credit_ -= has_credit ? 1 : 0;
  return has_credit;
}

bool MembershipMonitor::has_enough_stable_hosts() const {
  std::set<HostDomain> hosts;
  for (const auto& [id, node] : nodes_) {
    if (hosts.size() < kFragmentCount &&
        get_published_state(node.record) == proto::NODE_STATE_ACTIVE && node.liveness.is_up() &&
        !node.liveness.is_flapping()) {
      hosts.insert(get_host_domain(id, node.published));
    }
  }
  return hosts.size() == kFragmentCount;
}

// A replaced disk that is down takes no part in update_failure_domains(). After a recovery of the
// metadata, its HostId differs from that of its successor on the same host.
HostDomain MembershipMonitor::find_host_domain(const MonitoredNode& node) const {
  NodeId id(node.record.id());
  if (node.shares_host_with_successor && !node.liveness.is_up()) {
    id = node.successor;
  }
  const auto entry = nodes_.find(id);
  return entry != nodes_.end() && entry->second.domains ? entry->second.domains->host
                                                        : HostDomain(get_host_id(id).value);
}

void MembershipMonitor::publish_node(MonitoredNode& node) {
  const proto::RegisterStorageNodeRequest& registration = node.record.registration();
  const bool is_up = node.liveness.is_up() && !(is_damping_enabled_ && node.liveness.is_flapping());
  const int64_t maintenance_end_time = get_maintenance_end_time(node.record);
  const proto::NodeState state = get_published_state(node.record);
  const std::string& rack = node.domains ? node.domains->rack : registration.rack();
  const HostDomain host = find_host_domain(node);
  const uint32_t host_domain =
      host.value != get_host_id(NodeId(node.record.id())).value ? host.value : 0;
  const bool is_recent_replacement = node.replacement_time > 0s;
  const bool is_provisional = is_recent_replacement || node.old_copy_time > 0s;
  proto::StorageNodeInfo& info = node.published;
  if (info.id() != 0 && info.is_up() == is_up && info.state() == state &&
      info.address() == registration.address() && info.rack() == rack &&
      info.host_domain() == host_domain && info.is_provisional() == is_provisional &&
      info.is_recent_replacement() == is_recent_replacement &&
      info.substitution_time() == node.substitution_time &&
      info.accepts_data_loss() == registration.accepts_data_loss() &&
      info.is_declared_lost() == node.is_declared_lost &&
      info.maintenance_end_time() == maintenance_end_time &&
      info.is_rebalancing() == node.record.is_rebalancing() &&
      !(is_significant_change(info.space(), node.space) && try_take_space_update())) {
    return;
  }
  if (info.id() != 0 && info.is_up() != is_up) {
    log_info(is_up ? "storage node is up" : "storage node is down",
             {{"name", info.name()}, {"node", info.id()}});
  }
  info.set_id(node.record.id());
  info.set_name(registration.name());
  info.set_rack(rack);
  info.set_host_domain(host_domain);
  info.set_is_provisional(is_provisional);
  info.set_is_recent_replacement(is_recent_replacement);
  info.set_substitution_time(node.substitution_time);
  info.set_accepts_data_loss(registration.accepts_data_loss());
  info.set_is_declared_lost(node.is_declared_lost);
  info.set_address(registration.address());
  info.set_state(state);
  info.set_is_up(is_up);
  info.set_maintenance_end_time(maintenance_end_time);
  info.set_is_rebalancing(node.record.is_rebalancing());
  *info.mutable_space() = node.space;
  nodes_by_change_count_.erase(std::exchange(node.change_count, ++change_count_));
  nodes_by_change_count_.emplace(node.change_count, NodeId(info.id()));
}

bool MembershipMonitor::is_service_up(const ServiceKey& key) const {
  const auto position = services_.find(key);
  return position != services_.end() && position->second.liveness.is_up();
}

void MembershipMonitor::fill_view(const proto::GetClusterViewRequest& request,
                                  proto::ClusterView& view) const {
  view.mutable_version()->set_term(term_);
  view.mutable_version()->set_change_count(change_count_);
  view.set_retry_jitter_ms(get_retry_jitter() / 1ms);
  view.set_gateway_count(gateway_count_);
  view.set_is_delta(request.known_version().term() == term_);
  if (!request.include_storage_nodes()) {
    return;
  }
  const uint64_t known_change_count = view.is_delta() ? request.known_version().change_count() : 0;
  for (auto position = nodes_by_change_count_.upper_bound(known_change_count);
       position != nodes_by_change_count_.end(); ++position) {
    *view.add_storage_nodes() = nodes_.at(position->second).published;
  }
}

bool MembershipMonitor::is_synchronized_in(const proto::ViewVersion& known_version) const {
  return known_version.term() == term_ &&
         known_version.change_count() >= synchronized_change_count_;
}

void MembershipMonitor::add_untested_links(proto::Membership& membership) const {
  // One node suffices to make the guards wait.
  const auto started_node = std::ranges::find_if(membership.storage_nodes(), [&](const auto& node) {
    return node.info().is_up() && nodes_.at(NodeId(node.info().id())).link_report_time > 0s;
  });
  if (started_node == membership.storage_nodes().end()) {
    return;
  }
  for (proto::Membership::Service& service : *membership.mutable_services()) {
    if (std::ranges::count(service.unreachable_nodes(), kCompleteLinkReportMarker) != 0) {
      service.add_unreachable_nodes(started_node->info().id());
    }
  }
}

proto::Membership MembershipMonitor::make_membership(
    const proto::GetMembershipRequest& request) const {
  proto::Membership membership;
  bool is_confirmed = true;
  for (const auto& [id, node] : nodes_) {
    if (request.is_limited_to_gateways()) {
      break;
    }
    proto::Membership::StorageNode& entry = *membership.add_storage_nodes();
    *entry.mutable_info() = node.published;
    *entry.mutable_info()->mutable_space() = node.space;
    entry.set_host(node.record.registration().host());
    entry.set_is_replaced(node.record.is_replaced());
    *entry.mutable_version() = node.version;
    entry.set_is_flapping(node.liveness.is_up() && !node.published.is_up());
    entry.set_heartbeat_count(node.heartbeat_count);
    entry.set_is_reconciling(node.published.is_up() && !node.is_reconciled);
    entry.mutable_info()->set_is_up(node.published.is_up() && node.is_reconciled);
    is_confirmed &= node.liveness.is_confirmed() && !are_domains_outdated_;
  }
  for (const auto& [key, service] : services_) {
    if (request.is_limited_to_gateways() &&
        key.first != proto::ServiceHeartbeatRequest::ROLE_GATEWAY) {
      continue;
    }
    proto::Membership::Service& entry = *membership.add_services();
    *entry.mutable_registration() = service.registration;
    entry.set_is_up(service.liveness.is_up());
    *entry.mutable_version() = service.version;
    if (service.liveness.is_up()) {
      entry.mutable_unreachable_nodes()->Add(service.unreachable_nodes.begin(),
                                             service.unreachable_nodes.end());
    }
    // GroupHealth reports a failed metadata node sooner.
    is_confirmed &= service.liveness.is_confirmed() ||
                    key.first == proto::ServiceHeartbeatRequest::ROLE_METADATA;
  }
  membership.set_is_confirmed(is_confirmed);
  return membership;
}

}  // namespace caldera
