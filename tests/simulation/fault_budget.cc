#include "simulation/fault_budget.h"

#include <ranges>

namespace caldera::simulation {
namespace {

auto get_metadata_names(const NodeList& nodes) {
  return nodes |
         std::views::filter([](const Node* node) { return node->role == NodeRole::kMetadata; }) |
         std::views::transform(&Node::get_name);
}

}  // namespace

bool FaultBudget::may_impair(const NodeList& nodes) const {
  return limit_ != FaultLimit::kFaultModel || damaged_metadata_.empty() ||
         count_metadata_failures(nodes) <= metadata_failure_limit_;
}

void FaultBudget::add_impairment(const NodeList& nodes) {
  for (const std::string& name : get_metadata_names(nodes)) {
    impaired_metadata_.insert(name);
  }
}

void FaultBudget::remove_impairment(const NodeList& nodes) {
  for (const std::string& name : get_metadata_names(nodes)) {
    impaired_metadata_.erase(impaired_metadata_.find(name));
  }
}

bool FaultBudget::may_damage(Node& node, const CellLedger::CellList& cells) const {
  if (node.role == NodeRole::kMetadata) {
    const size_t failure_count = limit_ == FaultLimit::kFaultModel
                                     ? count_metadata_failures({&node})
                                     : damaged_metadata_.size() + 1;
    return !damaged_metadata_.contains(node.get_name()) && failure_count <= metadata_failure_limit_;
  }
  if (limit_ == FaultLimit::kFaultModel) {
    return damaged_storage_.contains(node.get_name()) ||
           damaged_storage_.size() < kParityFragmentCount;
  }
  return limit_ == FaultLimit::kNone || cells.empty() || ledger_.is_recoverable_without(cells);
}

void FaultBudget::add_damage(Node& node) {
  (node.role == NodeRole::kStorage ? damaged_storage_ : damaged_metadata_).insert(node.get_name());
}

size_t FaultBudget::count_metadata_failures(const NodeList& additional_nodes) const {
  std::set<std::string> names = damaged_metadata_;
  names.insert(impaired_metadata_.begin(), impaired_metadata_.end());
  for (const std::string& name : get_metadata_names(additional_nodes)) {
    names.insert(name);
  }
  return names.size();
}

}  // namespace caldera::simulation
