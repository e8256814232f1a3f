#include "metadata/recovery/confirmed_format.h"

#include "protocol/cluster_management_methods.h"

namespace caldera {

Task<FormatVersion> wait_for_confirmed_format(ClusterClient& cluster, FormatVersion known_version) {
  constexpr Duration kCallTimeout = 3s;
  proto::GetMembershipRequest request;
  request.set_is_limited_to_gateways(true);
  while (true) {
    if (cluster.get_format_version() > known_version) {
      const auto membership = co_await cluster.get_cluster_group().call(
          methods::kGetMembership, request, {.deadline = get_time() + kCallTimeout});
      if (membership && membership->format_version() > known_version) {
        co_return membership->format_version();
      }
    }
    co_await cluster.wait_for_view(Instant::max());
  }
}

}  // namespace caldera
