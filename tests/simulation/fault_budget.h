#pragma once

#include <set>
#include <span>
#include <string>

#include "simulation/cluster.h"

namespace caldera::simulation {

using NodeList = std::vector<Node*>;

// Limits faults to those that the promises cover, so that any loss of data is a defect:
// - At most 3 storage nodes lose data between two verifications of full redundancy.
// - While a metadata node has lost data and has not recovered, a majority of the metadata nodes
//   has neither lost data nor is impaired.
class FaultBudget {
 public:
  explicit FaultBudget(size_t metadata_node_count)
      : metadata_failure_limit_((metadata_node_count - 1) / 2) {}

  // An impaired node may be unable to answer in time, but keeps its durable data.
  bool may_impair(const NodeList& nodes) const;
  void add_impairment(const NodeList& nodes);
  void remove_impairment(const NodeList& nodes);

  bool may_damage(Node& node) const;
  void add_damage(Node& node);
  void remove_metadata_damage(const Node& node) { damaged_metadata_.erase(node.get_name()); }

 private:
  size_t count_metadata_failures(const NodeList& additional_nodes) const;

  size_t metadata_failure_limit_;
  std::multiset<std::string> impaired_metadata_;
  std::set<std::string> damaged_metadata_;
  std::set<std::string> damaged_storage_;
};

}  // namespace caldera::simulation
