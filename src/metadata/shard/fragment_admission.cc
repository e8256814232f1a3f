#include "metadata/shard/fragment_admission.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/protobuf.h"
#include "chunk/fragment_mask.h"
#include "protocol/challenge.h"

namespace caldera {
namespace {

constexpr int64_t kMinLifetimeMs = 1000;
constexpr int64_t kMaxLifetimeMs = 64'000;

Status reject_request(const std::set<NodeId>& changed_nodes, const Challenge& challenge) {
  return std::unexpected(
      Error{ErrorCode::kBusy,
            fmt::format("the request has no current challenge: restarted_or_down_nodes=[{}]",
                        fmt::join(changed_nodes, ", ")),
            format_challenge(challenge)});
}

}  // namespace

Incarnation FragmentAdmission::record_announcement(
    const proto::IncarnationAnnouncement& announcement) {
  const NodeId node(announcement.node());
  if (get_incarnation(node) == announcement.predecessor()) {
    proposed_incarnations_[node] = announcement.incarnation();
  }
  return get_incarnation(node);
}

Status FragmentAdmission::admit_commit(const CommitView& commit) const {
  const std::set<NodeId> changed_nodes =
      commit.has_incarnations() ? list_changed_nodes(commit) : list_replaced_disks(commit);
  if (changed_nodes.empty()) {
    return {};
  }
  const Challenge expected{.node_state = format_node_state(changed_nodes)};
  return commit.get_challenge() == format_challenge(expected)
             ? Status()
             : reject_request(changed_nodes, expected);
}

std::set<NodeId> FragmentAdmission::list_changed_nodes(const CommitView& commit) const {
  std::set<NodeId> changed_nodes;
  for (uint32_t placement_index = 0; placement_index < commit.get_placement_count();
       ++placement_index) {
    const Placement placement = commit.get_placement(placement_index);
    const FragmentIncarnations incarnations = commit.get_incarnations(placement_index);
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      if (has_changed(placement[index], incarnations[index])) {
        changed_nodes.insert(placement[index]);
      }
    }
  }
  return changed_nodes;
}

Incarnation FragmentAdmission::get_incarnation(NodeId node) const {
  for (const auto* const table :
       {&proposed_incarnations_, &replica_.get_state().node_incarnations}) {
    if (const auto entry = table->find(node); entry != table->end()) {
      return entry->second;
    }
  }
  return 0;
}

bool FragmentAdmission::is_down(NodeId node) const {
  const StorageNode* const known = cluster_.find_storage_node(node);
  return known != nullptr && !known->info.is_up();
}

// A node without an incarnation has not yet reconciled after any restart.
bool FragmentAdmission::has_changed(NodeId node, Incarnation named_incarnation) const {
  const Incarnation incarnation = get_incarnation(node);
  return (incarnation != 0 && incarnation != named_incarnation) || is_down(node);
}

std::set<NodeId> FragmentAdmission::list_changed_nodes(
    std::span<const NewFragments> chunks,
    const google::protobuf::RepeatedPtrField<proto::NodeIncarnation>& incarnations) const {
  std::set<NodeId> nodes;
  for (const proto::NodeIncarnation& named : incarnations) {
    if (has_changed(NodeId(named.node()), named.incarnation())) {
      nodes.emplace(named.node());
    }
  }
  // Release 0.3.0 names no incarnation.
  for (const NewFragments& added : incarnations.empty() ? chunks : chunks.first(0)) {
    for (const uint32_t index : list_fragments(added.fragments)) {
      if (has_changed(added.chunk.placement[index], 0)) {
        nodes.insert(added.chunk.placement[index]);
      }
    }
  }
  return nodes;
}

// For a gateway of release 0.3.0, which stores the writes of a failed commit again.
std::set<NodeId> FragmentAdmission::list_replaced_disks(const CommitView& commit) const {
  std::set<NodeId> nodes;
  const auto add_nodes = [&](const auto& placement) {
    for (const auto value : placement) {
      if (const NodeId node(value);
          is_down(node) &&
          cluster_.find_storage_node(node)->info.state() != proto::NODE_STATE_ACTIVE) {
        nodes.insert(node);
      }
    }
  };
  for (uint32_t index = 0; index < commit.get_placement_count(); ++index) {
    add_nodes(commit.get_placement(index));
  }
  commit.visit_maps([&](const MapCommit& map) {
    const auto list = parse_message<proto::MapCommit>(map.chunks).value_or(proto::MapCommit());
    for (const proto::Chunk& chunk : list.chunks()) {
      add_nodes(chunk.nodes());
    }
  });
  return nodes;
}

// It includes NodeState, so a disk that is replaced while its node is down ends a challenge.
std::string FragmentAdmission::format_node_state(const std::set<NodeId>& nodes) const {
  uint32_t checksum = 0;
  for (const NodeId node : nodes) {
    const uint32_t down_state =
        is_down(node) ? 1 + cluster_.find_storage_node(node)->info.state() : 0;
    const std::array<uint32_t, 3> state{node.value, get_incarnation(node), down_state};
    checksum = compute_checksum(std::as_bytes(std::span(state)), checksum);
  }
  return nodes.empty() ? "" : fmt::format("{:08x}", checksum);
}

Status FragmentAdmission::check_edit_challenge(const std::set<NodeId>& changed_nodes,
                                               const std::string& text) const {
  Challenge next{term_, get_time().time_since_epoch() / 1ms, kMinLifetimeMs,
                 format_node_state(changed_nodes)};
  if (const std::optional<Challenge> challenge = parse_challenge(text);
      challenge && challenge->term == term_ && challenge->node_state == next.node_state) {
    const int64_t lifetime_ms = std::clamp(challenge->lifetime_ms, kMinLifetimeMs, kMaxLifetimeMs);
    if (next.issue_time_ms - lifetime_ms <= challenge->issue_time_ms) {
      return {};
    }
    // Otherwise a sender with a slow link or slow disks would never succeed.
    next.lifetime_ms = std::min(2 * lifetime_ms, kMaxLifetimeMs);
  }
  return reject_request(changed_nodes, next);
}

}  // namespace caldera
