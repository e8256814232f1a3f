#pragma once

#include <set>
#include <span>
#include <string>

#include "simulation/cluster.h"

namespace caldera::simulation {

// What the faults may do between two verifications of full redundancy. In each case, only a
// minority of the metadata replicas has lost data and has not recovered.
enum class FaultLimit {
  // At most 3 storage nodes lose data. While a metadata node recovers lost data, a majority of the
  // metadata nodes has neither lost data nor is impaired.
  kFaultModel,
  kThreeCellsPerRow,  // Any number of storage nodes lose data, but each row keeps 8 cells.
  kNone,
};

class FaultBudget {
 public:
  FaultBudget(FaultLimit limit, const CellLedger& ledger, size_t metadata_node_count)
      : limit_(limit), ledger_(ledger), metadata_failure_limit_((metadata_node_count - 1) / 2) {}

  size_t get_metadata_failure_limit() const { return metadata_failure_limit_; }
  bool has_damaged_metadata() const { return !damaged_metadata_.empty(); }

  // An impaired node may be unable to answer in time, but keeps its durable data.
  bool may_impair(const NodeList& nodes) const;
  void add_impairment(const NodeList& nodes);
  void remove_impairment(const NodeList& nodes);

  // `cells` are those that the damage would destroy.
  bool may_damage(Node& node, const CellLedger::CellList& cells) const;
  void add_damage(Node& node);
  void remove_metadata_damage(const Node& node) { damaged_metadata_.erase(node.get_name()); }

 private:
  size_t count_metadata_failures(const NodeList& additional_nodes) const;

  FaultLimit limit_;
  const CellLedger& ledger_;
  size_t metadata_failure_limit_;
  std::multiset<std::string> impaired_metadata_;
  std::set<std::string> damaged_metadata_;
  std::set<std::string> damaged_storage_;
};

}  // namespace caldera::simulation
