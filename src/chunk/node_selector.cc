#include "chunk/node_selector.h"

#include <algorithm>
#include <map>

namespace caldera {
namespace {

// Nodes whose free space differs by less than this fraction share the load.
constexpr double kWeightJitter = 0.1;

// A node is taken just to cover its rack only if it has this fraction of the upper quartile's
// weight.
constexpr double kCoverageWeightRatio = 0.8;

// A failure may be the first sign of a failed rack, so the other nodes of that rack rank last.
constexpr double kSuspectRackWeightRatio = 0.25;

constexpr double kLastResortWeightRatio = 1e-15;

// The number of consecutive copysets that supply substitutes before the whole cluster does.
constexpr size_t kSubstituteCopysetCount = 4;

// An active copyset is replaced after this time, or when only this part of its free space is left.
constexpr Duration kActiveCopysetLifetime = 5min;
constexpr double kActiveCopysetSpaceRatio = 0.875;

constexpr Duration kPlacementRetryInterval = 100ms;

constexpr uint32_t kUnknownRackIndex = UINT32_MAX;

// A stripe must stay readable when the nodes that are in maintenance stop.
SpreadSelection make_stripe_selection() {
  SpreadSelection stripe(kFragmentCount);
  stripe.set_limits_stopped_nodes(true);
  return stripe;
}

}  // namespace

Result<Placement> NodeSelector::choose_placement(proto::SpaceClass space_class,
                                                 std::span<const NodeId> excluded) {
  table_.update(cluster_, failures_.get_probed_nodes());
  const Constraints constraints{space_class, excluded};
  SpreadSelection selection = make_stripe_selection();
  if (!table_.get_copysets().empty()) {
    fill_from_copysets(selection, choose_copyset(constraints), constraints);
  }
  RETURN_IF_ERROR(fill_from_cluster(selection, constraints));
  RETURN_IF_ERROR(limit_provisional_nodes(make_stripe_selection(), selection, constraints));
  RETURN_IF_ERROR(check_rack_limit(make_stripe_selection(), selection, constraints));

  Placement placement;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    placement[index] = selection.get_nodes()[index].node;
    std::swap(placement[index], placement[cluster_.get_runtime().random.draw_below(index + 1)]);
  }
  return placement;
}

Task<Result<Placement>> NodeSelector::choose_responsive_placement(proto::SpaceClass space_class) {
  std::map<NodeId, std::optional<bool>> answers;
  TaskScope probes;
  const auto needs_probe = [&](NodeId node) {
    return failures_.is_unresponsive(node) && !(answers.contains(node) && answers.at(node) == true);
  };
  while (true) {  // The view may change during a probe, so the last step is a choice.
    std::vector<NodeId> excluded;
    for (const auto& [node, has_answered] : answers) {
      if (has_answered == false) {
        excluded.push_back(node);
      }
    }
    Result<Placement> result = choose_placement(space_class, excluded);
    if (has_error(result, ErrorCode::kNoSpace) && co_await prober_.wait_for_probes()) {
      result = choose_placement(space_class, excluded);
    }
    CO_ASSIGN_OR_RETURN(const Placement placement, std::move(result));
    if (std::ranges::none_of(placement, needs_probe)) {
      co_return placement;
    }
    for (const NodeId node : placement) {
      if (needs_probe(node) && !answers.contains(node)) {
        probes.spawn(
            store_result(failures_.probe_node(node, rpc::kDefaultCallTimeout), answers[node]));
      }
    }
    if (!probes.empty()) {  // Another node may recover first.
      co_await probes.wait_for_next(get_time() + kPlacementRetryInterval);
    }
  }
}

bool NodeSelector::has_unresponsive_node(const Placement& placement) const {
  return std::ranges::any_of(placement,
                             [&](NodeId node) { return failures_.is_unresponsive(node); });
}

Result<NodeId> NodeSelector::choose_replacement(const Placement& placement, uint32_t index,
                                                proto::SpaceClass space_class,
                                                std::span<const NodeId> excluded) {
  table_.update(cluster_, failures_.get_probed_nodes());
  if (!has_distinct_hosts(placement)) {
    return make_error(ErrorCode::kInvalidArgument, "placement [{}] repeats a host",
                      fmt::join(placement, ", "));
  }
  SpreadSelection selection = make_stripe_selection();
  for (const NodeId node : placement) {
    if (node != placement[index]) {
      selection.add_unchecked(get_location(node));
    }
  }
  std::vector<NodeId> all_excluded(excluded.begin(), excluded.end());
  all_excluded.push_back(placement[index]);
  const Constraints constraints{space_class, all_excluded};
  const SpreadSelection fixed = selection;
  if (!table_.get_copysets().empty()) {
    fill_from_copysets(selection, find_closest_copyset(placement), constraints);
  }
  RETURN_IF_ERROR(fill_from_cluster(selection, constraints));
  RETURN_IF_ERROR(limit_provisional_nodes(fixed, selection, constraints));
  RETURN_IF_ERROR(check_rack_limit(fixed, selection, constraints));
  return selection.get_nodes().back().node;
}

std::optional<NodeSelector::FragmentMove> NodeSelector::find_enabling_move(
    const Placement& placement, uint32_t index, proto::SpaceClass space_class) {
  table_.update(cluster_, failures_.get_probed_nodes());
  SpreadSelection selection = make_stripe_selection();
  for (const NodeId node : placement) {
    if (node != placement[index]) {
      selection.add_exchangeable(get_location(node));
    }
  }
  selection.fill_by_exchange(rank_candidates(list_active_nodes(), {.space_class = space_class}));
  // The exchanges end with a node on an unused host, which has the HostId of the moved fragment.
  const NodeId destination = selection.get_nodes().back().node;
  const auto moved_index = static_cast<uint32_t>(
      std::ranges::find(placement, get_host_id(destination), get_host_id) - placement.begin());
  if (!selection.is_complete() || moved_index == index || moved_index == kFragmentCount) {
    return std::nullopt;
  }
  return FragmentMove{moved_index, destination};
}

bool NodeSelector::is_well_spread(const Placement& placement) const {
  table_.update(cluster_, failures_.get_probed_nodes());
  SpreadSelection selection = make_stripe_selection();
  for (const NodeId node : placement) {
    if (const auto entry = table_.get_nodes().find(node); entry != table_.get_nodes().end()) {
      selection.try_add(entry->second.location, get_rack_limit());
    }
  }
  return selection.is_complete();
}

bool NodeSelector::depends_on_provisional_nodes(const Placement& placement) const {
  table_.update(cluster_, failures_.get_probed_nodes());
  return std::ranges::count_if(placement, [&](NodeId node) { return is_provisional(node); }) >
         kParityFragmentCount;
}

bool NodeSelector::accepts_writes(NodeId node) const {
  const StorageNode* storage_node = cluster_.find_storage_node(node);
  return storage_node != nullptr && storage_node->info.state() == proto::NODE_STATE_ACTIVE &&
         !is_suspect(node);
}

bool NodeSelector::has_full_node(const Placement& placement) const {
  table_.update(cluster_, failures_.get_probed_nodes());
  return std::ranges::any_of(placement, [&](NodeId node) {
    const auto entry = table_.get_nodes().find(node);
    return entry != table_.get_nodes().end() && is_known_full(entry->second);
  });
}

ClusterSpace NodeSelector::get_space() const {
  table_.update(cluster_, failures_.get_probed_nodes());
  ClusterSpace space = table_.get_space();
  space.gateway_count = cluster_.get_gateway_count();
  space.write_fraction = cluster_.get_write_fraction();
  space.share_duration = compute_share_duration(space.gateway_count, table_.get_nodes().size());
  return space;
}

bool NodeSelector::is_limited_by_racks() const {
  table_.update(cluster_, failures_.get_probed_nodes());
  return table_.is_limited_by_racks();
}

bool NodeSelector::has_outage() const {
  table_.update(cluster_, failures_.get_probed_nodes());
  return table_.has_outage(cluster_);
}

void NodeSelector::record_write(NodeId node, const Result<proto::NodeSpace>& result,
                                proto::SpaceClass space_class) {
  table_.update(cluster_, failures_.get_probed_nodes());
  if (result) {
    table_.record_space(node, *result);
  } else if (result.error().code == ErrorCode::kNoSpace) {
    table_.record_rejection(node, space_class);
  } else {
    record_failure(node);
  }
}

bool NodeSelector::is_eligible(const NodeTable::Node& node, const Constraints& constraints,
                               Instant now) const {
  const NodeId id = node.location.node;
  return (constraints.allows_suspect || !is_suspect(id)) &&
         (constraints.allows_unresponsive || !failures_.is_unresponsive(id)) &&
         (constraints.allows_down || node.is_up) &&
         (constraints.allows_full ||
          (node.has_space(constraints.space_class, now) &&
           (constraints.space_class != proto::SPACE_CLASS_USER || !is_known_full(node)))) &&
         (constraints.headroom_bytes == 0 || node.has_headroom(constraints.headroom_bytes)) &&
         std::ranges::find(constraints.excluded, id) == constraints.excluded.end();
}

// The report of a suspect may be outdated, and must not turn a wait for it into kNoSpace.
bool NodeSelector::is_known_full(const NodeTable::Node& node) const {
  return node.is_full() && !is_suspect(node.location.node);
}

bool NodeSelector::is_rack_suspect(uint32_t rack_index) const {
  return std::ranges::any_of(failures_.get_probed_nodes(), [&](NodeId id) {
    const auto entry = table_.get_nodes().find(id);
    return entry != table_.get_nodes().end() && entry->second.location.rack_index == rack_index;
  });
}

// Preferring the most free bytes maximizes the capacity at which 11 hosts still have space.
std::vector<NodeSelector::Candidate> NodeSelector::rank_candidates(std::span<const NodeId> nodes,
                                                                   const Constraints& constraints) {
  const Instant now = get_time();
  Random& random = cluster_.get_runtime().random;
  std::vector<Candidate> candidates;
  candidates.reserve(nodes.size());
  for (const NodeId id : nodes) {
    const NodeTable::Node& node = table_.get_nodes().at(id);
    if (is_eligible(node, constraints, now)) {
      const double jitter = 1 + kWeightJitter * random.draw_fraction();
      const double ratio = is_rack_suspect(node.location.rack_index) ? kSuspectRackWeightRatio : 1;
      candidates.push_back({node.location,
                            static_cast<double>(node.get_free_bytes() + 1) * jitter * ratio,
                            node.is_provisional});
    }
  }
  std::ranges::sort(candidates, std::greater(), &Candidate::weight);
  // Provisional nodes may all vanish at once, so a stripe takes more than 3 only if it must.
  size_t provisional_count = 0;
  for (Candidate& candidate : candidates) {
    if (candidate.is_provisional && ++provisional_count > kParityFragmentCount) {
      candidate.weight *= kLastResortWeightRatio;
    }
  }
  if (provisional_count > kParityFragmentCount) {
    std::ranges::sort(candidates, std::greater(), &Candidate::weight);
  }
  return candidates;
}

void NodeSelector::fill_from_nodes(SpreadSelection& selection, std::span<const NodeId> nodes,
                                   const Constraints& constraints, size_t max_rack_limit) {
  const std::vector<Candidate> candidates = rank_candidates(nodes, constraints);
  // The first pass covers every rack, except with nodes that it would fill long before the others.
  for (const Candidate& candidate : candidates) {
    if (candidate.weight >= kCoverageWeightRatio * candidates[candidates.size() / 4].weight) {
      selection.try_add(candidate.location, 1);
    }
  }
  selection.fill(candidates, get_rack_limit(), max_rack_limit);
  if (max_rack_limit == kFragmentCount) {
    selection.fill_by_exchange(candidates);
  }
}

// The rack limit counts more than headroom, and both count more than the copyset.
void NodeSelector::fill_from_copysets(SpreadSelection& selection, size_t copyset_index,
                                      Constraints constraints) {
  const bool is_client_data = constraints.space_class == proto::SPACE_CLASS_USER;
  constraints.headroom_bytes = is_client_data ? table_.get_headroom_bytes() : 0;
  const std::vector<Copyset>& copysets = table_.get_copysets();
  fill_from_nodes(selection, copysets[copyset_index], constraints, get_rack_limit());
  if (selection.is_complete()) {
    return;
  }
  std::vector<NodeId> substitutes;
  for (size_t offset = 0; offset < kSubstituteCopysetCount; ++offset) {
    const Copyset& copyset = copysets[(copyset_index + offset) % copysets.size()];
    substitutes.insert(substitutes.end(), copyset.begin(), copyset.end());
  }
  if (is_client_data) {
    prober_.start_probes(substitutes);
  }
  do {
    fill_from_nodes(selection, substitutes, constraints, get_rack_limit());
    if (selection.is_complete()) {
      return;
    }
    SpreadSelection extended = selection;
    fill_from_nodes(extended, list_active_nodes(), constraints, get_rack_limit());
    if (extended.is_complete()) {
      selection = std::move(extended);
      return;
    }
  } while (std::exchange(constraints.headroom_bytes, 0) != 0);
  fill_from_nodes(selection, substitutes, constraints, kFragmentCount);
}

// Relaxes one constraint after another. Nodes that are down are not used in place of full ones: the
// write would stall where it has to fail with kNoSpace.
Status NodeSelector::fill_from_cluster(SpreadSelection& selection, Constraints constraints) {
  if (selection.is_complete()) {
    return {};
  }
  const std::vector<NodeId> nodes = list_active_nodes();
  fill_from_nodes(selection, nodes, constraints, kFragmentCount);
  constraints.allows_suspect = true;
  if (!selection.is_complete()) {
    fill_from_nodes(selection, nodes, constraints, kFragmentCount);
  }
  constraints.allows_unresponsive = true;
  // A node that is only late is no reason for a fourth one that may stop.
  const bool excludes_working_node = !std::ranges::all_of(
      constraints.excluded, [&](NodeId node) { return failures_.is_unresponsive(node); });
  size_t host_count = 0;
  for (const auto& [limits_stopped_nodes, allows_down] :
       {std::pair(true, false), {false, false}, {false, true}}) {
    selection.set_limits_stopped_nodes(limits_stopped_nodes || excludes_working_node);
    constraints.allows_down = allows_down;
    constraints.allows_full = false;
    fill_from_nodes(selection, nodes, constraints, kFragmentCount);
    if (selection.is_complete()) {
      return {};
    }
    SpreadSelection with_full_nodes = selection;
    constraints.allows_full = true;
    fill_from_nodes(with_full_nodes, nodes, constraints, kFragmentCount);
    if (with_full_nodes.is_complete()) {
      if (constraints.space_class == proto::SPACE_CLASS_USER) {
        prober_.start_probes(nodes);
      }
      return make_error(ErrorCode::kNoSpace, "{} storage hosts have space, expected {}",
                        selection.get_nodes().size(), kFragmentCount);
    }
    host_count = with_full_nodes.get_nodes().size();
  }
  return make_error(ErrorCode::kUnavailable, "{} storage hosts are usable, expected {}", host_count,
                    kFragmentCount);
}

// A node that is only late is no reason for a fourth provisional one. The rack limit is one.
Status NodeSelector::limit_provisional_nodes(SpreadSelection fixed, SpreadSelection& selection,
                                             Constraints constraints) {
  const auto count_provisional = [&](std::span<const NodeLocation> locations) {
    return std::ranges::count_if(
        locations, [&](const NodeLocation& location) { return is_provisional(location.node); });
  };
  const auto to_span = [](const SpreadSelection& stripe) {
    return std::span(stripe.get_nodes().data(), stripe.get_nodes().size());
  };
  const auto added = to_span(selection).subspan(fixed.get_nodes().size());
  if (count_provisional(to_span(selection)) <= kParityFragmentCount ||
      count_provisional(added) == 0 ||
      std::ranges::count_if(table_.get_nodes(), [](const auto& entry) {
        return entry.second.is_up && !entry.second.is_provisional;
      }) < kDataFragmentCount) {
    return {};
  }
  size_t rack_limit = get_rack_limit();
  for (const NodeLocation& location : added) {
    rack_limit = std::max<size_t>(
        rack_limit,
        std::ranges::count(selection.get_nodes(), location.rack_index, &NodeLocation::rack_index));
    if (!is_provisional(location.node)) {
      fixed.add_unchecked(location);
    }
  }
  const std::vector<NodeId> nodes = list_active_nodes();
  const auto try_complete = [&](SpreadSelection limited) -> std::optional<SpreadSelection> {
    const std::vector<Candidate> candidates = rank_candidates(nodes, constraints);
    for (const bool takes_provisional : {false, true}) {
      for (const Candidate& candidate : candidates) {
        if (candidate.is_provisional == takes_provisional && !limited.is_complete() &&
            (!takes_provisional || count_provisional(to_span(limited)) < kParityFragmentCount)) {
          limited.try_add(candidate.location, rack_limit);
        }
      }
    }
    return limited.is_complete() ? std::optional(std::move(limited)) : std::nullopt;
  };
  for (const bool allows_suspect : {false, true}) {
    constraints.allows_suspect = allows_suspect;
    if (std::optional<SpreadSelection> limited = try_complete(fixed)) {
      selection = *std::move(limited);
      return {};
    }
  }
  if (!std::exchange(constraints.excluded, {}).empty() && try_complete(fixed)) {
    return make_error(ErrorCode::kUnavailable,
                      "only a fourth provisional node can replace a node that is late");
  }
  return {};
}

bool NodeSelector::is_provisional(NodeId node) const {
  const auto entry = table_.get_nodes().find(node);
  return entry != table_.get_nodes().end() && entry->second.is_provisional;
}

// Nodes that are down or suspect are a reason to exceed the limit, because no cleaning helps then.
Status NodeSelector::check_rack_limit(SpreadSelection fixed, const SpreadSelection& selection,
                                      Constraints constraints) {
  if (!waits_for_rack_space_ || !table_.can_keep_rack_limit()) {
    return {};
  }
  const SpreadSelection::NodeList& selected = selection.get_nodes();
  const auto exceeds_limit = [&](const NodeLocation& location) {
    return std::ranges::count(selected, location.rack_index, &NodeLocation::rack_index) >
           kParityFragmentCount;
  };
  if (std::none_of(selected.begin() + fixed.get_nodes().size(), selected.end(), exceeds_limit)) {
    return {};
  }
  const std::vector<NodeId> nodes = list_active_nodes();
  // A node that is excluded because it has rejected the fragment is only full.
  std::vector<NodeId> excluded(constraints.excluded.begin(), constraints.excluded.end());
  std::erase_if(excluded, [&](NodeId id) {
    const auto entry = table_.get_nodes().find(id);
    return entry != table_.get_nodes().end() &&
           (entry->second.is_full() ||
            !entry->second.has_space(constraints.space_class, get_time()));
  });
  constraints.excluded = excluded;
  constraints.allows_full = true;
  fill_from_nodes(fixed, nodes, constraints, kParityFragmentCount);
  if (!fixed.is_complete()) {
    return {};
  }
  prober_.start_probes(nodes);
  return make_error(ErrorCode::kNoSpace, "no stripe with at most {} fragments in a rack has space",
                    kParityFragmentCount);
}

NodeLocation NodeSelector::get_location(NodeId node) const {
  if (const auto entry = table_.get_nodes().find(node); entry != table_.get_nodes().end()) {
    return entry->second.location;
  }
  const StorageNode* const known = cluster_.find_storage_node(node);
  return {.node = node,
          .rack_index = kUnknownRackIndex,
          .host = get_host_domain(
              node, known != nullptr ? known->info : proto::StorageNodeInfo::default_instance()),
          .counts_as_stopped = known != nullptr && counts_as_stopped(known->info)};
}

std::vector<NodeId> NodeSelector::list_active_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : table_.get_nodes()) {
    nodes.push_back(id);
  }
  return nodes;
}

// A random active copyset. Its replacement is the emptier of two random copysets.
size_t NodeSelector::choose_copyset(const Constraints& constraints) {
  const size_t copyset_count = table_.get_copysets().size();
  Random& random = cluster_.get_runtime().random;
  ActiveCopyset& active = active_copysets_[random.draw_below(active_copysets_.size())];
  const Instant now = get_time();
  if (now < active.expiry && active.index < copyset_count &&
      measure_free_fraction(active.index, constraints) > active.min_free_fraction) {
    return active.index;
  }
  const auto draw_copyset = [&] {
    const size_t index = random.draw_below(copyset_count);
    return std::pair(measure_free_fraction(index, constraints), index);
  };
  const auto first = draw_copyset();
  const auto second = draw_copyset();
  const auto [free_fraction, index] = first.first >= second.first ? first : second;
  active = {index, now + kActiveCopysetLifetime, free_fraction * kActiveCopysetSpaceRatio};
  return index;
}

// Returns the mean over the copyset's nodes, or 0 if too few of them are eligible for a stripe.
double NodeSelector::measure_free_fraction(size_t copyset_index,
                                           const Constraints& constraints) const {
  const Copyset& copyset = table_.get_copysets()[copyset_index];
  const Instant now = get_time();
  double sum = 0;
  size_t eligible_count = 0;
  for (const NodeId id : copyset) {
    const NodeTable::Node& node = table_.get_nodes().at(id);
    sum += node.get_free_fraction();
    eligible_count += is_eligible(node, constraints, now) ? 1 : 0;
  }
  return eligible_count < kFragmentCount ? 0 : sum / static_cast<double>(copyset.size());
}

size_t NodeSelector::find_closest_copyset(const Placement& placement) const {
  const auto count_shared_nodes = [&](const Copyset& copyset) {
    return std::ranges::count_if(copyset, [&](NodeId node) {
      return std::ranges::find(placement, node) != placement.end();
    });
  };
  const std::vector<Copyset>& copysets = table_.get_copysets();
  return std::ranges::max_element(copysets, {}, count_shared_nodes) - copysets.begin();
}

size_t NodeSelector::get_rack_limit() const {
  const size_t rack_count = std::max<size_t>(table_.get_rack_count(), 1);
  return std::max<size_t>(kParityFragmentCount, divide_round_up(kFragmentCount, rack_count));
}

}  // namespace caldera
