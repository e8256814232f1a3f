#include "metadata/shard/gateway_links.h"

namespace caldera {

void GatewayLinks::record_renewal(SessionId session, const std::string& gateway,
                                  std::vector<std::string> unreachable_replicas,
                                  Instant expiry_time) {
  renewals_[session] = {gateway, std::move(unreachable_replicas), expiry_time};
}

GatewayLinks::Summary GatewayLinks::make_summary(Instant now) {
  std::erase_if(renewals_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  Summary summary;
  std::set<std::string_view> gateways;
  for (const auto& [session, renewal] : renewals_) {
    gateways.insert(renewal.gateway);
    for (const std::string& replica : renewal.unreachable_replicas) {
      summary.disconnected_gateways[replica].insert(renewal.gateway);
    }
  }
  summary.gateway_count = gateways.size();
  return summary;
}

}  // namespace caldera
