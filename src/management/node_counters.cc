#include "management/node_counters.h"

#include "rpc/builtin_methods.h"

namespace caldera::management {

Task<Result<CounterValues>> fetch_node_counters(Context context, const NodeInfo& node) {
  if (!node.is_up) {
    co_return make_error(ErrorCode::kUnavailable, "node {} is down", node.name);
  }
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(node.rpc_address));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context.cluster.get_rpc().call(address, rpc::kGetCounters, {}, {},
                                                              {.timeout = kStatisticsTimeout}));
  CounterValues values;
  for (const auto& counter : response.body.counters()) {
    values[counter.name()] = counter.value();
  }
  co_return values;
}

}  // namespace caldera::management
