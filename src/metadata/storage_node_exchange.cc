#include "metadata/storage_node_exchange.h"

#include "base/log.h"

namespace caldera {
namespace {

// A working cluster group answers sooner.
constexpr Duration kQueryInterval = 1s;

}  // namespace

Task<Result<proto::ClusterView>> list_known_storage_nodes(const ClusterClient& cluster) {
  proto::ClusterView view;
  view.set_cluster_uuid(cluster.get_cluster_uuid());
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    *view.add_storage_nodes() = node.info;
  }
  co_return view;
}

Task<> load_storage_nodes_from_peers(ClusterClient& cluster,
                                     std::function<std::vector<Address>()> list_peers) {
  while (true) {
    co_await sleep_for(kQueryInterval);
    for (const Address& peer : list_peers()) {
      if (cluster.get_view_count() != 0 || !cluster.get_storage_nodes().empty()) {
        co_return;
      }
      const auto response =
          co_await cluster.get_rpc().call(peer, methods::kGetKnownStorageNodes, proto::Empty(), {},
                                          {.timeout = kQueryInterval, .lane = rpc::Lane::kBulk});
      if (const Status status = response ? cluster.adopt_storage_nodes(response->body) : Status();
          !status) {
        log_warning("storage nodes not loaded", {{"peer", peer}, {"error", status.error()}});
      }
    }
  }
}

}  // namespace caldera
