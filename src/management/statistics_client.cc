#include "management/statistics_client.h"

#include "management/queries.h"
#include "protocol/activity_methods.h"
#include "protocol/counter_samples.h"
#include "rpc/builtin_methods.h"
#include "rpc/revocation_list.h"

namespace caldera::management {

template <typename Request, typename Response>
Task<Result<Response>> StatisticsClient::call_node(const NodeInfo& node,
                                                   rpc::Method<Request, Response> method,
                                                   Request request) {
  if (!node.is_up) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is down", node.name);
  }
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(node.rpc_address));
  const Semaphore::Permit slot = co_await call_slots_.acquire();
  co_return co_await query_node(rpc_, address, method, request, get_time() + query_timeout_);
}

Task<Result<CounterValues>> StatisticsClient::fetch_counters(const NodeInfo& node) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_node(node, rpc::kGetCounters));
  co_return to_counter_values(response);
}

Task<Result<CredentialReport>> StatisticsClient::fetch_credential_report(const NodeInfo& node) {
  rpc::proto::GetRevocationsRequest request;
  request.set_omits_unstored(true);
  CO_ASSIGN_OR_RETURN(const auto list, co_await call_node(node, rpc::kGetRevocations, request));
  const std::optional<Identity> identity =
      rpc_.get_server_identity(parse_address(node.rpc_address).value(), rpc::Lane::kControl);
  if (!identity) {
    co_return make_error(ErrorCode::kUnavailable, "node {} has closed the connection", node.name);
  }
  co_return CredentialReport{*identity, rpc::decode_revocations(list)};
}

Task<Result<proto::VolumeActivity>> StatisticsClient::fetch_volume_activity(
    const NodeInfo& gateway) {
  return call_node(gateway, methods::kGetVolumeActivity);
}

}  // namespace caldera::management
