#include "metadata/cluster/domain_resolver.h"

#include <boost/pending/disjoint_sets.hpp>

#include "base/hash_map.h"

namespace caldera {

std::vector<FailureDomains> resolve_failure_domains(std::span<const DomainReport> reports) {
  if (reports.empty()) {
    return {};
  }
  boost::disjoint_sets_with_storage<> machines(reports.size());
  HashMap<std::string, size_t> indexes_by_host;
  HashMap<uint64_t, size_t> indexes_by_advertised_key;
  for (size_t index = 0; index < reports.size(); ++index) {
    const DomainReport& report = reports[index];
    machines.union_set(
        index, indexes_by_host.emplace(canonicalize_domain_name(report.host), index).first->second);
    if (!report.machine_keys.empty()) {
      indexes_by_advertised_key.emplace(report.machine_keys.front(), index);
    }
  }
  for (size_t index = 0; index < reports.size(); ++index) {
    for (const uint64_t key : reports[index].machine_keys) {
      if (const auto peer = indexes_by_advertised_key.find(key);
          peer != indexes_by_advertised_key.end()) {
        machines.union_set(index, peer->second);
      }
    }
  }

  HashMap<size_t, const DomainReport*> first_reports;  // By machine.
  HashMap<HostId, NodeId> host_id_owners;  // A disk that has moved takes its HostId along.
  DomainSpellings racks;
  for (const DomainReport& report : reports) {
    if (validate_domain_name("rack", report.rack)) {
      racks.unify_name(report.rack);
    }
  }
  std::vector<FailureDomains> domains;
  for (const DomainReport& report : reports) {
    const DomainReport& first =
        *first_reports.emplace(machines.find_set(domains.size()), &report).first->second;
    const HostId host_id = get_host_id(first.node);
    const bool owns_host_id =
        host_id_owners.emplace(host_id, first.node).first->second == first.node;
    domains.emplace_back(HostDomain(owns_host_id ? host_id.value : ~first.node.value),
                         racks.unify_name(report.rack == report.host ? first.rack : report.rack));
  }
  return domains;
}

}  // namespace caldera
