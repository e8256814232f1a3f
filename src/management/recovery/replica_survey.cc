#include "management/recovery/replica_survey.h"

#include <set>
#include <tuple>

#include "raft/generation.h"
#include "raft/methods.h"
#include "runtime/task_scope.h"

namespace caldera::management {
namespace {

using raft::proto::ReplicaReport;

class Surveyor {
 public:
  explicit Surveyor(Context context) : context_(context) {}

  Task<ReplicaSurvey> collect_reports(const std::vector<std::string>& addresses) {
    for (const std::string& address : addresses) {
      start_query(address);
    }
    for (const Address& address : context_.cluster.get_cluster_group().get_replicas()) {
      start_query(format_address(address));
    }
    // The view may be that of a fork, which does not know these nodes.
    for (const Address& address : context_.cluster.get_configured_addresses()) {
      start_query(format_address(address));
    }
    for (const proto::GroupLayout& layout : context_.cluster.get_group_layouts()) {
      for (const std::string& address : layout.replica_addresses()) {
        start_query(address);
      }
    }
    co_await queries_.join();
    co_return std::move(survey_);
  }

 private:
  void start_query(const std::string& address) {
    if (queried_addresses_.insert(address).second) {
      queries_.spawn(record_report(address));
    }
  }

  Task<> record_report(std::string address) {
    Result<raft::proto::HostReport> report = co_await load_report(address);
    if (!report) {
      survey_.hosts.emplace(address, std::move(report));
      co_return;
    }
    // The client's configuration may spell the address differently.
    survey_.hosts.insert_or_assign(report->address(), report);
    for (const ReplicaReport& replica : report->replicas()) {
      for (const auto* members :
           {&replica.configuration().members(), &replica.recovery_members()}) {
        for (const raft::proto::Member& member : *members) {
          start_query(member.address());
        }
      }
    }
  }

  Task<Result<raft::proto::HostReport>> load_report(std::string address) const {
    CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
    const Duration timeout = std::min(context_.query_timeout, context_.deadline - get_time());
    CO_ASSIGN_OR_RETURN(auto response, co_await context_.cluster.get_rpc().call(
                                           parsed, raft::kGetHostReport, {}, {},
                                           {.timeout = timeout, .lane = rpc::Lane::kControl}));
    co_return std::move(response.body);
  }

  Context context_;
  std::set<std::string> queried_addresses_;
  ReplicaSurvey survey_;
  TaskScope queries_;
};

}  // namespace

const raft::proto::HostReport* ReplicaSurvey::find_host(const std::string& address) const {
  const auto host = hosts.find(address);
  return host != hosts.end() && host->second ? &*host->second : nullptr;
}

const ReplicaReport* ReplicaSurvey::find_replica(const std::string& address, uint32_t group) const {
  const raft::proto::HostReport* host = find_host(address);
  if (host == nullptr) {
    return nullptr;
  }
  const auto& replicas = host->replicas();
  const auto replica = std::ranges::find(replicas, group, &ReplicaReport::group);
  return replica == replicas.end() ? nullptr : &*replica;
}

bool ReplicaSurvey::holds_confirmed_entries(const ReplicaReport& replica) const {
  return std::ranges::all_of(hosts, [&](const auto& host) {
    const ReplicaReport* other = find_replica(host.first, replica.group());
    return other == nullptr ||
           raft::get_generation(other->last_index()) < raft::get_generation(replica.last_index()) ||
           holds_entry_of(replica, *other, other->confirmed_index());
  });
}

bool ReplicaSurvey::is_fork_on_old_disks(const ReplicaReport& replica) const {
  return std::ranges::any_of(hosts, [&](const auto& host) {
    const ReplicaReport* other = find_replica(host.first, replica.group());
    return other != nullptr && raft::proves_fork_on_old_disks(*other, replica);
  });
}

std::map<uint32_t, const ReplicaReport*> ReplicaSurvey::find_newest_replicas() const {
  const auto get_rank = [this](const ReplicaReport* replica) {
    return std::tuple(holds_confirmed_entries(*replica), !is_fork_on_old_disks(*replica),
                      get_log_position(replica));
  };
  std::map<uint32_t, const ReplicaReport*> replicas;
  for (const auto& [address, host] : hosts) {
    if (!host) {
      continue;
    }
    for (const ReplicaReport& replica : host->replicas()) {
      if (replica.last_index() != 0) {
        const ReplicaReport*& newest = replicas.emplace(replica.group(), &replica).first->second;
        newest = std::ranges::max(newest, &replica, {}, get_rank);
      }
    }
  }
  return replicas;
}

Task<ReplicaSurvey> survey_replicas(Context context) { return survey_replicas_at(context, {}); }

Task<ReplicaSurvey> survey_replicas_at(Context context, std::vector<std::string> addresses) {
  Surveyor surveyor(context);
  co_return co_await surveyor.collect_reports(addresses);
}

}  // namespace caldera::management
