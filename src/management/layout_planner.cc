#include "management/layout_planner.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace caldera::management {
namespace {

std::string format_group(size_t group) {
  return group == 0 ? "the cluster group" : fmt::format("shard {}", group);
}

LayoutPlanner::Voters remove_voter(LayoutPlanner::Voters voters, const std::string& address) {
  std::erase(voters, address);
  return voters;
}

LayoutPlanner::Voters add_voter(LayoutPlanner::Voters voters, const std::string& address) {
  voters.push_back(address);
  return voters;
}

}  // namespace

LayoutPlanner::LayoutPlanner(const std::vector<MetadataNode>& nodes, std::vector<Voters> groups)
    : groups_(std::move(groups)) {
  for (const MetadataNode& node : nodes) {
    nodes_.emplace(node.address, node);
  }
}

size_t LayoutPlanner::count_in_rack(const Voters& voters, const std::string& rack) const {
  return std::ranges::count_if(
      voters, [&](const std::string& voter) { return nodes_.at(voter).rack == rack; });
}

// The most voters in one rack: a minority, or as many as `voters` already has in one.
size_t LayoutPlanner::get_rack_limit(const Voters& voters, size_t voter_count) const {
  size_t limit = std::max<size_t>((voter_count - 1) / 2, 1);
  for (const std::string& voter : voters) {
    limit = std::max(limit, count_in_rack(voters, nodes_.at(voter).rack));
  }
  return limit;
}

bool LayoutPlanner::tolerates_rack_failure(const Voters& voters) const {
  Voters running = voters;
  std::erase_if(running, [&](const std::string& voter) { return !nodes_.at(voter).is_up; });
  return !running.empty() && std::ranges::all_of(running, [&](const std::string& voter) {
    return running.size() - count_in_rack(running, nodes_.at(voter).rack) > voters.size() / 2;
  });
}

std::map<std::string, size_t> LayoutPlanner::count_replicas() const {
  std::map<std::string, size_t> counts;
  for (const auto& [address, node] : nodes_) {
    counts[address] = 0;
  }
  for (const Voters& voters : groups_) {
    for (const std::string& voter : voters) {
      ++counts[voter];
    }
  }
  return counts;
}

Status LayoutPlanner::check_candidate(size_t group, const Voters& voters,
                                      const std::string& address, size_t voter_count,
                                      size_t rack_limit, const std::string& source) const {
  const MetadataNode& node = nodes_.at(address);
  if (!node.is_up) {
    return make_error(ErrorCode::kConflict, "metadata node '{}' is down", node.name);
  }
  for (const std::string& voter : voters) {
    if (const MetadataNode& other = nodes_.at(voter); other.host == node.host) {
      return make_error(ErrorCode::kConflict,
                        "host '{}' of '{}' already has a replica of {}, on '{}'", node.host,
                        node.name, format_group(group), other.name);
    }
  }
  if (voter_count < kFullVoterCount && node.is_on_storage_host) {
    return make_error(
        ErrorCode::kConflict,
        "host '{}' of '{}' runs a storage node, which needs groups of {} replicas, and {} has {}",
        node.host, node.name, kFullVoterCount, format_group(group), voter_count);
  }
  if (count_in_rack(voters, node.rack) >= rack_limit) {
    return make_error(ErrorCode::kConflict,
                      "with '{}', rack '{}' would have {} of the {} replicas of {}, and its loss "
                      "would stop the group",
                      node.name, node.rack, rack_limit + 1, voter_count, format_group(group));
  }
  if (!source.empty() && tolerates_rack_failure(add_voter(voters, source)) &&
      !tolerates_rack_failure(add_voter(voters, address))) {
    return make_error(ErrorCode::kConflict,
                      "with '{}', the loss of rack '{}' would stop {}, because other replicas are "
                      "down: start or replace those first",
                      node.name, node.rack, format_group(group));
  }
  return {};
}

Result<std::string> LayoutPlanner::select_node(size_t group, const Voters& voters,
                                               size_t voter_count, size_t rack_limit,
                                               const std::string& source) const {
  std::optional<std::tuple<bool, size_t, size_t, std::string>> best;
  std::string reason = "start another metadata node";
  for (const auto& [address, replica_count] : count_replicas()) {
    if (address == source || std::ranges::count(voters, address) != 0) {
      continue;
    }
    if (const Status status =
            check_candidate(group, voters, address, voter_count, rack_limit, source);
        !status) {
      reason = status.error().message;
      continue;
    }
    const MetadataNode& node = nodes_.at(address);
    const std::tuple rank(node.is_drained, replica_count, count_in_rack(voters, node.rack),
                          address);
    best = std::min(best.value_or(rank), rank);
  }
  if (!best) {
    return make_error(ErrorCode::kConflict, "no node can take replica {} of {} of {}: {}",
                      voters.size() + 1, voter_count, format_group(group), reason);
  }
  return std::get<std::string>(*best);
}

Status LayoutPlanner::move_replicas(const std::string& source,
                                    const std::optional<std::string>& destination) {
  for (size_t group = 0; group < groups_.size(); ++group) {
    Voters& voters = groups_[group];
    const auto position = std::ranges::find(voters, source);
    if (position == voters.end()) {
      continue;
    }
    const size_t rack_limit = get_rack_limit(voters, voters.size());
    const Voters others = remove_voter(voters, source);
    if (destination) {
      RETURN_IF_ERROR(
          check_candidate(group, others, *destination, voters.size(), rack_limit, source));
      *position = *destination;
    } else {
      ASSIGN_OR_RETURN(*position, select_node(group, others, voters.size(), rack_limit, source));
    }
  }
  return {};
}

// A cluster whose groups already depend on one rack may get more groups like them.
Status LayoutPlanner::fill_group(size_t group, size_t voter_count) {
  const Voters& model = groups_.front();
  const size_t model_limit = get_rack_limit(model, model.size());
  const size_t rack_limit = 2 * model_limit < model.size()
                                ? get_rack_limit(groups_[group], voter_count)
                                : model_limit + voter_count - std::min(voter_count, model.size());
  while (groups_[group].size() < voter_count) {
    ASSIGN_OR_RETURN(std::string address,
                     select_node(group, groups_[group], voter_count, rack_limit));
    groups_[group].push_back(std::move(address));
  }
  return {};
}

Status LayoutPlanner::add_shards(uint32_t shard_count) {
  while (groups_.size() <= shard_count) {
    groups_.emplace_back();
    RETURN_IF_ERROR(fill_group(groups_.size() - 1, groups_.front().size()));
  }
  return {};
}

Status LayoutPlanner::grow_groups(uint32_t voter_count) {
  for (size_t group = 0; group < groups_.size(); ++group) {
    RETURN_IF_ERROR(fill_group(group, voter_count));
  }
  return {};
}

// The cluster group stays where it is, because configuration files list its nodes.
bool LayoutPlanner::move_one_replica() {
  const std::map<std::string, size_t> counts = count_replicas();
  size_t best_difference = 2;
  size_t best_rack_count = SIZE_MAX;
  std::pair<std::string*, std::string> best_move;
  for (size_t group = 1; group < groups_.size(); ++group) {
    Voters& voters = groups_[group];
    const size_t rack_limit = get_rack_limit(voters, voters.size());
    for (std::string& source : voters) {
      const Voters others = remove_voter(voters, source);
      const size_t source_count = counts.at(source);
      for (const auto& [destination, count] : counts) {
        if (source_count < count + best_difference) {
          continue;
        }
        const size_t rack_count = count_in_rack(others, nodes_.at(destination).rack);
        if ((source_count > count + best_difference || rack_count < best_rack_count) &&
            check_candidate(group, others, destination, voters.size(), rack_limit, source)) {
          best_difference = source_count - count;
          best_rack_count = rack_count;
          best_move = {&source, destination};
        }
      }
    }
  }
  if (best_move.first != nullptr) {
    *best_move.first = best_move.second;
  }
  return best_move.first != nullptr;
}

void LayoutPlanner::remove_surplus_replicas() {
  const size_t voter_count = std::max<size_t>(3, groups_.front().size());
  for (Voters& voters : groups_) {
    const bool is_enlarged = voters.size() > kFullVoterCount || voters.size() % 2 == 0;
    while (is_enlarged && voters.size() > voter_count) {
      const std::map<std::string, size_t> counts = count_replicas();
      voters.erase(std::ranges::max_element(voters, {}, [&](const std::string& voter) {
        const MetadataNode& node = nodes_.at(voter);
        return std::tuple(!node.is_up, count_in_rack(voters, node.rack), counts.at(voter));
      }));
    }
  }
}

void LayoutPlanner::balance_replicas() {
  remove_surplus_replicas();
  while (move_one_replica()) {
  }
}

bool LayoutPlanner::move_one_leader() {
  std::map<std::string, size_t> counts;  // By host.
  for (const Voters& voters : groups_) {
    ++counts[nodes_.at(voters.front()).host];
  }
  const auto get_count = [&](const std::string& address) {
    return counts[nodes_.at(address).host];
  };
  for (Voters& voters : std::views::reverse(groups_)) {
    const auto candidate = std::ranges::min_element(voters, {}, get_count);
    if (get_count(voters.front()) > get_count(*candidate) + 1) {
      std::ranges::rotate(voters, candidate);
      return true;
    }
  }
  return false;
}

void LayoutPlanner::balance_leaders() {
  while (move_one_leader()) {
  }
}

}  // namespace caldera::management
