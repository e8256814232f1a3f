#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/clock.h"

namespace caldera {

// Which replicas of a shard its gateways cannot reach, as their renewals tell the leader.
class GatewayLinks {
 public:
  struct Summary {
    size_t gateway_count = 0;
    std::map<std::string, std::set<std::string>> disconnected_gateways;  // By replica address.
  };

  void record_renewal(SessionId session, const std::string& gateway,
                      std::vector<std::string> unreachable_replicas, Instant expiry_time);

  // Forgets the renewals that have expired.
  Summary make_summary(Instant now);

 private:
  struct Renewal {
    std::string gateway;
    std::vector<std::string> unreachable_replicas;
    Instant expiry_time;
  };

  std::map<SessionId, Renewal> renewals_;
};

}  // namespace caldera
