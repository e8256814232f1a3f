// The identity of hosts and racks. See journal/failure-domains.md.
#pragma once

#include <string>
#include <string_view>

#include "base/hash_map.h"
#include "base/result.h"
#include "protocol/cluster.pb.h"
#include "protocol/identifiers.h"

namespace caldera {

// The machine on which a storage node runs now. The HostId in its NodeId records only the spelling
// of `host` at its first registration.
using HostDomain = StrongId<struct HostDomainTag, uint32_t>;

inline HostDomain get_host_domain(NodeId node, const proto::StorageNodeInfo& info) {
  return HostDomain(info.host_domain() != 0 ? info.host_domain() : get_host_id(node).value);
}

// Returns the same text for all spellings of a host or a rack: it ignores case, trailing dots,
// spaces, invisible characters and the notation of an IPv6 address.
std::string canonicalize_domain_name(std::string_view name);

// Names each host or rack by the first of its spellings.
class DomainSpellings {
 public:
  std::string unify_name(std::string_view name) {
    return spellings_.try_emplace(canonicalize_domain_name(name), name).first->second;
  }

 private:
  HashMap<std::string, std::string> spellings_;
};

// Fails with kInvalidArgument unless `name`, the value of the setting `key`, is printable ASCII.
Status validate_domain_name(std::string_view key, std::string_view name);

}  // namespace caldera
