#include "simulation/tolerance_audit.h"

#include <algorithm>

#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

using Cell = CellLedger::Cell;
using Row = CellLedger::CellList;
using HostSet = std::set<std::string>;

class ToleranceAudit {
 public:
  ToleranceAudit(Cluster& cluster, const management::ClusterStatus& status, Instant request_time,
                 Instant scrub_start_time)
      : cluster_(cluster),
        random_(cluster.get_simulator().get_random()),
        status_(status),
        request_time_(request_time),
        scrub_start_time_(scrub_start_time) {
    for (const CellLedger::Stripe& stripe : cluster.get_ledger().list_stripes()) {
      rows_.insert(rows_.end(), stripe.rows.begin(), stripe.rows.end());
    }
    shuffle_elements(random_, rows_);
    for (const Node* node : cluster.get_nodes(NodeRole::kStorage)) {
      if (is_detectably_down(*node)) {
        down_hosts_.insert(node->get_name());
      }
    }
  }

  std::optional<NodeList> choose_failures() {
    std::optional<HostSet> hosts = random_.draw_bool(0.5) ? choose_rack() : std::nullopt;
    if (!hosts || hosts->size() <= kParityFragmentCount) {
      hosts = choose_storage_hosts();
    } else {
      cluster_.get_report().increment_counter("audit.rack");
    }
    if (!hosts) {
      return std::nullopt;
    }
    hosts->merge(down_hosts_);
    NodeList nodes = choose_metadata_nodes();
    for (const std::string& host : *hosts) {
      nodes.push_back(&cluster_.get_node(host));
    }
    return nodes;
  }

 private:
  bool is_detectable(Instant fault_time) const {
    return fault_time <= request_time_ - kNodeDetectionPeriod;
  }

  bool is_detectably_down(const Node& node) const {
    return (!node.process.is_running() || node.process.is_paused()) &&
           is_detectable(node.process.get_state_change_time());
  }

  // A node that lost a cell before a shard referenced it finds that only in a later comparison.
  bool is_detectably_absent(const Cell& cell) const {
    const bool is_latent = cell.is_damage_latent && cell.destruction_time >= scrub_start_time_;
    const Instant time = is_latent ? cell.unmount_time : cell.get_removal_time();
    return down_hosts_.contains(cell.host) || (is_detectable(time) && cell.reference_time < time);
  }

  // Counts the cells that are absent after `hosts` have failed, and that `status_` cannot know of.
  uint32_t count_new_failures(const Row& row, const HostSet& hosts) const {
    return count_fragment_indexes(row, [&](const Cell& cell) {
      return (hosts.contains(cell.host) || cell.is_removed()) && !is_detectably_absent(cell);
    });
  }

  uint32_t count_failures(const Row& row, const HostSet& hosts) const {
    return count_fragment_indexes(row, [&](const Cell& cell) {
      return hosts.contains(cell.host) || down_hosts_.contains(cell.host) || cell.is_removed();
    });
  }

  // Whether `status_` covers `row`.
  bool is_assessed(const Row& row) const {
    return !row.empty() && std::ranges::all_of(row, [&](const Cell* cell) {
      return cell->reference_time < request_time_;
    });
  }

  // Whether each row either survives the failure of `hosts`, or must do so if `status_` is true.
  bool is_claimed(const HostSet& hosts, const std::function<bool(const Row&)>& is_within_claim) {
    return std::ranges::all_of(rows_, [&](const Row& row) {
      return count_failures(row, hosts) <= kParityFragmentCount ||
             (is_assessed(row) && is_within_claim(row));
    });
  }

  // Starts with the hosts of the weakest row, and there with those of data cells, which each read
  // needs.
  std::vector<std::string> list_candidates() {
    Row weakest_row;
    for (const Row& row : rows_) {
      if (is_assessed(row) &&
          count_failures(row, {}) - count_new_failures(row, {}) >=
              count_failures(weakest_row, {}) - count_new_failures(weakest_row, {})) {
        weakest_row = row;
      }
    }
    std::ranges::sort(weakest_row, {}, &Cell::fragment_index);
    std::vector<std::string> hosts;
    for (const Cell* cell : weakest_row) {
      if (!is_detectably_absent(*cell)) {
        hosts.push_back(cell->host);
      }
    }
    for (const Node* node : cluster_.get_nodes(NodeRole::kStorage)) {
      hosts.push_back(node->get_name());
    }
    return hosts;
  }

  std::optional<HostSet> choose_storage_hosts() {
    const uint32_t limit = status_.tolerated_data_failure_count;
    HostSet hosts;
    const auto is_within_limit = [&](const Row& row) {
      return count_new_failures(row, hosts) <= limit;
    };
    if (limit == 0 || !is_claimed(hosts, is_within_limit)) {
      return std::nullopt;
    }
    for (const std::string& host : list_candidates()) {
      if (hosts.size() < limit && hosts.insert(host).second &&
          !is_claimed(hosts, is_within_limit)) {
        hosts.erase(host);
      }
    }
    cluster_.get_report().increment_counter(fmt::format("audit.{}_storage_hosts", hosts.size()));
    return hosts;
  }

  std::optional<HostSet> choose_rack() {
    if (status_.tolerated_data_failure_count < kParityFragmentCount ||
        status_.exposed_chunk_count != 0 ||
        std::ranges::any_of(
            status_.warnings,
            [](const std::string& warning) { return warning.contains("if a rack fails"); })) {
      return std::nullopt;
    }
    std::map<std::string, HostSet> racks;
    for (const Node* node : cluster_.get_nodes(NodeRole::kStorage)) {
      racks[node->rack].insert(node->get_name());
    }
    std::optional<HostSet> worst_rack;
    uint32_t max_failure_count = 0;
    for (const HostSet& hosts : std::views::values(racks)) {
      const auto has_no_other_failure = [&](const Row& row) {
        return std::ranges::all_of(row, [&](const Cell* cell) {
          return !cell->is_removed() || is_detectably_absent(*cell) || hosts.contains(cell->host);
        });
      };
      if (!is_claimed(hosts, has_no_other_failure)) {
        continue;
      }
      for (const Row& row : rows_) {
        if (const uint32_t count = count_failures(row, hosts); count > max_failure_count) {
          max_failure_count = count;
          worst_rack = hosts;
        }
      }
    }
    return worst_rack;
  }

  // A replica that has just restarted, or is about to, counts in no quorum yet.
  NodeList choose_metadata_nodes() {
    NodeList failed_nodes;
    NodeList candidates;
    size_t count = status_.tolerated_metadata_failure_count;
    for (Node* node : cluster_.get_nodes(NodeRole::kMetadata)) {
      if (is_detectably_down(*node)) {
        failed_nodes.push_back(node);
      } else if (node->may_exit || node->has_substitute_disk ||
                 !is_detectable(node->process.get_state_change_time())) {
        count = subtract_saturating(count, 1);
      } else {
        candidates.push_back(node);
      }
    }
    if (count == 0) {
      return {};
    }
    cluster_.get_report().increment_counter("audit.metadata_hosts");
    shuffle_elements(random_, candidates);
    std::ranges::copy(candidates | std::views::take(count), std::back_inserter(failed_nodes));
    // Each swap leaves another of the chosen nodes running.
    for (size_t index = 0;
         index < count && count < candidates.size() && includes_all_configured_nodes(failed_nodes);
         ++index) {
      std::swap(failed_nodes[failed_nodes.size() - 1 - index], candidates[count]);
    }
    while (includes_all_configured_nodes(failed_nodes)) {
      failed_nodes.pop_back();
    }
    return failed_nodes;
  }

  // The groups may have left these. Unlike a real one, a simulated gateway stores no addresses, and
  // needs a node of `metadata_addresses` to start.
  bool includes_all_configured_nodes(const NodeList& nodes) const {
    NodeList configured_nodes = cluster_.get_nodes(NodeRole::kMetadata);
    configured_nodes.resize(cluster_.get_configuration().metadata_node_count);
    return std::ranges::all_of(
        configured_nodes, [&](const Node* node) { return std::ranges::count(nodes, node) != 0; });
  }

  Cluster& cluster_;
  SeededRandom& random_;
  const management::ClusterStatus& status_;
  Instant request_time_;
  Instant scrub_start_time_;
  std::vector<Row> rows_;
  HostSet down_hosts_;
};

}  // namespace

std::optional<NodeList> choose_tolerated_failures(Cluster& cluster,
                                                  const management::ClusterStatus& status,
                                                  Instant request_time, Instant scrub_start_time) {
  return ToleranceAudit(cluster, status, request_time, scrub_start_time).choose_failures();
}

}  // namespace caldera::simulation
