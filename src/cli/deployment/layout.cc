#include "cli/deployment/layout.h"

#include <algorithm>
#include <map>

#include "cli/config/host_validation.h"
#include "management/layout_planner.h"
#include "protocol/rack_spread.h"

namespace caldera::cli {
namespace {

using management::kFullVoterCount;
using management::NodeRole;

class LayoutChecker {
 public:
  LayoutChecker(std::span<const InventoryNode> nodes, const HostResolver& resolve_host)
      : nodes_(nodes), resolve_host_(resolve_host) {
    for (const InventoryNode& node : nodes) {
      if (node.role == NodeRole::kStorage) {
        storage_.add_host(node.rack, node.host);
        storage_nodes_by_host_.emplace(node.host, &node);
      } else if (node.role == NodeRole::kMetadata && voters_.size() < kFullVoterCount) {
        voters_.push_back(&node);
      }
    }
  }

  Result<std::vector<std::string>> check_all_rules() {
    check_hosts();
    check_loopback_addresses();
    check_default_racks();
    check_storage();
    check_voter_hosts();
    check_voter_racks();
    check_services();
    check_gateway_groups();
    if (!violations_.empty()) {
      return make_error(ErrorCode::kConflict, "the layout cannot keep the guarantees:\n- {}",
                        fmt::join(violations_, "\n- "));
    }
    return warnings_;
  }

 private:
  // The nodes of one machine must agree on its failure domains.
  void check_hosts() {
    std::map<std::string_view, const InventoryNode*> nodes_by_host;
    std::map<std::string, const InventoryNode*> nodes_by_address;
    std::map<std::string, std::string> resolved_hosts;
    for (const InventoryNode& node : nodes_) {
      if (node.host.empty()) {
        continue;
      }
      if (const InventoryNode& first = *nodes_by_host.emplace(node.host, &node).first->second;
          first.rack != node.rack) {
        violations_.push_back(fmt::format("{}: rack = {:?}, but {} puts host {} in rack {:?}",
                                          node.location, node.rack, first.name, node.host,
                                          first.rack));
      }
      const auto [resolved, is_new] =
          resolved_hosts.try_emplace(canonicalize_domain_name(node.address.host));
      if (is_new) {
        resolved->second = resolve_host_(node.address);
      }
      if (const InventoryNode& first =
              *nodes_by_address.emplace(resolved->second, &node).first->second;
          first.host != node.host) {
        violations_.push_back(fmt::format("{}: host = {:?}, but {} on the same machine {} has {:?}",
                                          node.location, node.host, first.name, node.address.host,
                                          first.host));
      }
    }
  }

  // Only a cluster on one machine can use them.
  void check_loopback_addresses() {
    const auto is_loopback = [](const InventoryNode& node) {
      return is_loopback_host(node.address.host);
    };
    if (std::ranges::none_of(nodes_, is_loopback)) {
      return;
    }
    const auto remote = std::ranges::find_if(nodes_, [&](const InventoryNode& node) {
      return !is_loopback_host(resolve_host_(node.address));
    });
    for (const InventoryNode& node : nodes_) {
      if (remote != nodes_.end() && is_loopback(node)) {
        violations_.push_back(
            fmt::format("{}: {} is a loopback address, which {} at {} cannot reach", node.location,
                        node.address, remote->name, remote->address));
      }
    }
  }

  // A forgotten `rack` lets the node's real rack hold more than 3 fragments of a stripe.
  void check_default_racks() {
    std::vector<std::string_view> names;
    bool has_named_rack = false;
    for (const InventoryNode& node : nodes_) {
      if (node.rack != node.host) {
        has_named_rack = true;
      } else if (!node.host.empty()) {
        names.push_back(node.name);
      }
    }
    if (has_named_rack && !names.empty()) {
      warnings_.push_back(fmt::format("no rack is set for {}: each counts as a rack of its own",
                                      fmt::join(names, ", ")));
    } else if (!has_named_rack) {
      warnings_.emplace_back(
          "no rack is set for any node: each host counts as a rack of its own, so data does not "
          "survive the failure of a rack with more than 3 hosts");
    }
  }

  void check_storage() {
    if (const Status status = storage_.check_placement(storage_.is_rack_limited()); !status) {
      violations_.push_back(status.error().message);
      return;
    }
    if (storage_.get_host_count() < kFragmentCount + kParityFragmentCount) {
      warnings_.push_back(fmt::format(
          "with {} storage hosts, writes stall while more than {} of them are down or restarting",
          storage_.get_host_count(), storage_.get_host_count() - kFragmentCount));
    }
    if (!storage_.is_rack_limited()) {
      warnings_.push_back(
          fmt::format("with storage in fewer than {} racks, data does not survive a rack failure",
                      RackSpread::kMinRackCount));
    }
  }

  void check_voter_hosts() {
    if (voters_.size() != 3 && voters_.size() != 5 && voters_.size() != kFullVoterCount) {
      violations_.push_back(
          fmt::format("the metadata node count is {}, expected 7, 5 or 3", voters_.size()));
      return;
    }
    std::map<std::string_view, const InventoryNode*> voters_by_host;
    for (const InventoryNode* const voter : voters_) {
      if (const auto [first, is_new] = voters_by_host.emplace(voter->host, voter); !is_new) {
        violations_.push_back(
            fmt::format("{}: {} shares host {} with {}: metadata nodes need distinct hosts",
                        voter->location, voter->name, voter->host, first->second->name));
      }
      const auto storage_node = storage_nodes_by_host_.find(voter->host);
      if (voters_.size() < kFullVoterCount && storage_node != storage_nodes_by_host_.end()) {
        violations_.push_back(fmt::format(
            "{}: {} shares host {} with {}: that needs {} metadata nodes, not {}, to survive the "
            "failure of any {} storage hosts",
            voter->location, voter->name, voter->host, storage_node->second->name, kFullVoterCount,
            voters_.size(), kParityFragmentCount));
      }
    }
    if (voters_.size() < kFullVoterCount) {
      warnings_.push_back(fmt::format("{} metadata nodes survive the failure of only {} of them",
                                      voters_.size(), voters_.size() / 2));
    }
  }

  // If the data survives a rack failure, the maps must too.
  void check_voter_racks() {
    std::map<std::string_view, size_t> voter_counts;
    for (const InventoryNode* const voter : voters_) {
      ++voter_counts[voter->rack];
    }
    const size_t limit = std::max<size_t>(voters_.size() / 2, 1);
    for (const auto& [rack, voter_count] : voter_counts) {
      if (storage_.is_rack_limited() && voter_count > limit) {
        violations_.push_back(fmt::format(
            "rack {:?} has {} of {} metadata nodes, expected at most {}: its failure would leave "
            "no quorum",
            rack, voter_count, voters_.size(), limit));
      }
    }
  }

  void check_services() {
    if (std::ranges::count(nodes_, NodeRole::kWorker, &InventoryNode::role) == 0) {
      violations_.emplace_back("no node has the role worker, so nothing would repair or reclaim");
    }
    if (std::ranges::count(nodes_, NodeRole::kGateway, &InventoryNode::role) == 0) {
      warnings_.emplace_back("no node has the role gateway, so no volume can be attached");
    }
  }

  void check_gateway_groups() {
    // Of the two keys, a member can omit only nbd_tls.
    const auto get_text = [](const InventoryNode& node, std::string_view key) {
      const std::string* const text = node.find_text(key);
      return text == nullptr ? std::string("off") : *text;
    };
    std::map<std::string_view, const InventoryNode*> members_by_group;
    for (const InventoryNode& node : nodes_) {
      if (const std::string* const group = node.find_text("group")) {
        const InventoryNode& first = *members_by_group.emplace(*group, &node).first->second;
        for (const char* key : {"group_address", "nbd_tls"}) {
          if (get_text(node, key) != get_text(first, key)) {
            violations_.push_back(fmt::format("{}: {} = {:?}, but {} of the same group has {:?}",
                                              node.location, key, get_text(node, key), first.name,
                                              get_text(first, key)));
          }
        }
      }
    }
  }

  std::span<const InventoryNode> nodes_;
  const HostResolver& resolve_host_;
  RackSpread storage_;
  std::map<std::string_view, const InventoryNode*> storage_nodes_by_host_;
  std::vector<const InventoryNode*> voters_;
  std::vector<std::string> violations_;
  std::vector<std::string> warnings_;
};

}  // namespace

Result<std::vector<std::string>> check_layout(std::span<const InventoryNode> nodes,
                                              const HostResolver& resolve_host) {
  return LayoutChecker(nodes, resolve_host).check_all_rules();
}

}  // namespace caldera::cli
