#include "metadata/cluster/copyset_keeper.h"

#include <algorithm>

#include "base/hash_map.h"
#include "chunk/copysets.h"

namespace caldera {
namespace {

constexpr Duration kCheckInterval = 5s;

// Returns the active nodes, sorted by identifier.
std::vector<CopysetMember> list_members(const HashMap<NodeId, StorageNode>& nodes) {
  HashMap<std::string_view, uint32_t> rack_indexes;
  std::vector<CopysetMember> members;
  for (const auto& [id, node] : nodes) {
    if (const proto::StorageNodeInfo& info = node.info; info.state() == proto::NODE_STATE_ACTIVE) {
      const uint32_t rack_index =
          rack_indexes.emplace(info.rack(), rack_indexes.size()).first->second;
      members.push_back(
          {{id, rack_index, get_host_domain(id, info)}, info.space().capacity_bytes()});
    }
  }
  std::ranges::sort(members, {}, [](const CopysetMember& member) { return member.location.node; });
  return members;
}

}  // namespace

Task<> store_copysets(ClusterContext context) {
  std::vector<CopysetMember> previous_members;
  bool is_stored = false;  // For `previous_members`.
  while (true) {
    co_await sleep_for(kCheckInterval);
    // Nodes that join together cause one change, and a new cluster starts from all of its nodes.
    if (auto members = list_members(context.cluster.get_storage_nodes());
        members != previous_members) {
      previous_members = std::move(members);
      is_stored = false;
      continue;
    }
    const ClusterState& state = context.get_state();
    if (is_stored || state.format_version < kFormatVersion4 ||
        previous_members.size() <= kMaxNodeCountWithoutStoredCopysets) {
      continue;
    }
    proto::ClusterCommand command;
    command.set_set_copysets(encode_copysets(adapt_copysets(
        decode_copysets(state.copysets).value_or(std::vector<Copyset>()), previous_members)));
    is_stored = command.set_copysets() == state.copysets;
    if (!is_stored) {
      std::ignore = co_await propose_cluster_command(context.group, std::move(command));
    }
  }
}

}  // namespace caldera
