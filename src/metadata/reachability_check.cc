#include "metadata/reachability_check.h"

#include "rpc/builtin_methods.h"

namespace caldera {

Task<Result<proto::CheckReachabilityResponse>> check_reachability(
    const NodeRegistry& registry, rpc::Client& rpc, proto::CheckReachabilityRequest request) {
  const auto node = registry.get_storage_nodes().find(NodeId(request.node()));
  if (node == registry.get_storage_nodes().end()) {
    co_return make_error(ErrorCode::kNotFound, "storage node {} is not registered", request.node());
  }
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(node->second.registration().address()));
  const auto reply =
      co_await rpc.call(address, rpc::RawMethod{rpc::kPing.id}, request.SerializeAsString());
  proto::CheckReachabilityResponse response;
  if (!reply) {
    response.set_error(fmt::format("cannot reach {}: {}", address, reply.error()));
  }
  co_return response;
}

}  // namespace caldera
