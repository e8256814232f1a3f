#include "protocol/disk_state.h"

namespace caldera {
namespace {

constexpr Duration kRequestTimeout = 1s;

}  // namespace

Task<std::map<NodeId, proto::DiskState>> load_disk_states(ClusterClient& cluster,
                                                          std::span<const NodeId> nodes) {
  const proto::GetDiskStateRequest request;
  std::vector<Task<Result<rpc::Received<proto::DiskState>>>> calls;
  for (const NodeId node : nodes) {
    calls.push_back(
        cluster.call_node(node, methods::kGetDiskState, request, {}, {.timeout = kRequestTimeout}));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  std::map<NodeId, proto::DiskState> states;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (responses[index]) {
      states.emplace(nodes[index], responses[index]->body);
    }
  }
  co_return states;
}

}  // namespace caldera
