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
  return damaged_metadata_.empty() || count_metadata_failures(nodes) <= metadata_failure_limit_;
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

bool FaultBudget::may_damage(Node& node) const {
  if (node.role == NodeRole::kStorage) {
    return damaged_storage_.contains(node.get_name()) ||
           damaged_storage_.size() < kParityFragmentCount;
  }
  return node.role == NodeRole::kMetadata && !damaged_metadata_.contains(node.get_name()) &&
         count_metadata_failures({&node}) <= metadata_failure_limit_;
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
