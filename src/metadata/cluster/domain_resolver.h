#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/failure_domain.h"

namespace caldera {

// What one storage node has reported of its location.
struct DomainReport {
  NodeId node;
  std::string_view host;
  std::string_view rack;
  std::span<const uint64_t> machine_keys;  // See StorageHeartbeatRequest.
};

struct FailureDomains {
  HostDomain host;
  std::string rack;
};

// Returns one element for each report. Nodes share a host if their `host` settings or their machine
// keys say so. A rack is named by its first valid spelling, and one that is named after its host
// follows the first node of that host.
std::vector<FailureDomains> resolve_failure_domains(std::span<const DomainReport> reports);

}  // namespace caldera
