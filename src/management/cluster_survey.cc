#include "management/cluster_survey.h"

#include <ranges>
#include <set>

#include "management/recovery/backup_comparison.h"
#include "management/recovery/history_status.h"
#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/recovery/cluster_summary.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/group_layout.h"

namespace caldera::management {
namespace {

using proto::ClusterSummary;
using raft::proto::ReplicaReport;

class ClusterSurveyor {
 public:
  ClusterSurveyor(Context context, const MetadataBackup* backup)
      : context_(context), backup_(backup) {}

  Task<Result<ClusterSurvey>> run() {
    if (backup_ != nullptr) {
      ClusterStateMachine machine;
      CO_RETURN_IF_ERROR(load_group_state(machine, backup_->pieces.at(0)));
      backup_summary_ = make_cluster_summary(machine.get_state());
      add_addresses(backup_summary_);
    }
    co_await load_view();
    size_t address_count = 0;
    do {
      address_count = addresses_.size();
      survey_.replicas =
          co_await survey_replicas_at(context_, std::vector(addresses_.begin(), addresses_.end()));
      for (const auto& [address, host] : survey_.replicas.hosts) {
        address_count += addresses_.insert(address).second ? 1 : 0;
      }
      CO_RETURN_IF_ERROR(co_await load_summaries());
    } while (address_count != addresses_.size());

    CO_RETURN_IF_ERROR(co_await identify_cluster());
    remove_unusable_replicas();
    CO_RETURN_IF_ERROR(merge_summaries());
    adopt_new_addresses();
    co_return std::move(survey_);
  }

 private:
  void add_addresses(const ClusterSummary& summary) {
    addresses_.insert(summary.metadata_addresses().begin(), summary.metadata_addresses().end());
    for (const proto::GroupLayout& layout : summary.layouts()) {
      addresses_.insert(layout.replica_addresses().begin(), layout.replica_addresses().end());
      observe_generation(raft::get_generation(layout.layout_version()));
    }
  }

  void observe_generation(uint32_t generation) {
    survey_.last_generation = std::max(survey_.last_generation, generation);
  }

  Task<> load_view() {
    ClusterClient& cluster = context_.cluster;
    cluster.track_storage_nodes();
    if (!co_await cluster.refresh_view(get_time() + context_.query_timeout)) {
      co_return;
    }
    survey_.has_view = true;
    view_.set_cluster_uuid(cluster.get_cluster_uuid());
    view_.mutable_layouts()->Add(cluster.get_group_layouts().begin(),
                                 cluster.get_group_layouts().end());
    for (const auto& [id, node] : cluster.get_storage_nodes()) {
      *view_.add_storage_nodes() = node.info;
    }
    add_addresses(view_);
  }

  Task<Status> load_summaries() {
    std::vector<Task<Status>> calls;
    for (const auto& [address, host] : survey_.replicas.hosts) {
      const ReplicaReport* const replica = survey_.replicas.find_replica(address, 0);
      // Without a leader, an empty replica's summary names the nodes that attempt to register.
      if (replica != nullptr && (replica->last_index() != 0 || !survey_.has_view) &&
          !summaries_.contains(address)) {
        calls.push_back(load_summary(address, replica->last_index() == 0));
      }
    }
    return run_all(std::move(calls));
  }

  Task<Status> load_summary(std::string address, bool is_replica_empty) {
    CO_ASSIGN_OR_RETURN(const Address node, parse_address(address));
    auto response = co_await context_.cluster.get_rpc().call(
        node, methods::kGetClusterSummary, {}, {}, {.timeout = context_.query_timeout});
    CO_RETURN_IF_ERROR(response);
    add_addresses(response->body);
    if (!is_replica_empty) {
      survey_.has_unidentified_replica |= response->body.cluster_uuid().empty();
      summaries_[address] = std::move(response->body);
    }
    co_return Status();
  }

  bool is_foreign(const ClusterSummary& summary) const {
    return !summary.cluster_uuid().empty() && summary.cluster_uuid() != survey_.cluster_uuid;
  }

  // Returns the view if the newest replica of the cluster group has sent no summary.
  const ClusterSummary& find_newest_summary() const {
    auto newest_replicas = survey_.replicas.find_newest_replicas();
    for (const auto& [address, summary] : summaries_) {
      if (newest_replicas[0] != nullptr && !summary.cluster_uuid().empty() &&
          survey_.replicas.find_replica(address, 0) == newest_replicas[0]) {
        return summary;
      }
    }
    return view_;
  }

  Task<Status> identify_cluster() {
    survey_.cluster_uuid =
        (backup_ != nullptr ? backup_summary_ : find_newest_summary()).cluster_uuid();
    survey_.is_uuid_confirmed = view_.cluster_uuid() == survey_.cluster_uuid;
    bool has_other_cluster = false;
    for (const auto& [address, summary] : summaries_) {
      const auto& disk_uuids = summary.foreign_cluster_uuids();
      const bool is_on_disks = std::ranges::count(disk_uuids, survey_.cluster_uuid) != 0;
      const ReplicaReport* const replica = survey_.replicas.find_replica(address, 0);
      const bool has_volumes =
          replica != nullptr && replica->confirmed_index() != 0 && !replica->is_provisional();
      survey_.is_uuid_confirmed |= is_on_disks || summary.cluster_uuid() == survey_.cluster_uuid;
      has_other_cluster |=
          is_foreign(summary) && (has_volumes || (!disk_uuids.empty() && !is_on_disks));
    }
    if (is_foreign(view_)) {
      const auto history = co_await load_history_status(context_, view_.layouts(0));
      has_other_cluster |= history && history->state() == proto::HistoryStatus::STATE_CURRENT &&
                           history->foreign_nodes().empty();
      survey_.refused_node_count = history ? history->foreign_nodes().size() : 0;
    }
    if (backup_ != nullptr && has_other_cluster) {
      co_return make_foreign_backup_error(survey_.cluster_uuid);
    }
    co_return Status();
  }

  bool holds_other_cluster(const std::string& address) const {
    const auto summary = summaries_.find(address);
    return summary != summaries_.end()
               ? is_foreign(summary->second)
               : is_foreign(view_) && has_replica_at(view_.layouts(0), address);
  }

  // A damaged disk cannot store a new generation.
  void remove_unusable_replicas() {
    for (auto& [address, host] : survey_.replicas.hosts) {
      if (!host) {
        continue;
      }
      auto& replicas = *host->mutable_replicas();
      for (const ReplicaReport& replica : replicas) {
        observe_generation(std::max(raft::get_generation(replica.hard_state().term()),
                                    replica.hard_state().reserved_generation()));
      }
      if (!host->disk_damage().empty()) {
        host = make_error(ErrorCode::kCorrupt, "{}", host->disk_damage());
      } else if (holds_other_cluster(address)) {
        const auto blank_replicas =
            std::ranges::remove(replicas, 0, &ReplicaReport::confirmed_index);
        replicas.erase(blank_replicas.begin(), blank_replicas.end());
      }
    }
  }

  bool is_abandoned(const proto::GroupLayout& layout) const {
    return precedes_backup_generation(backup_, layout.id(), layout.layout_version());
  }

  Status merge_summary(const ClusterSummary& summary, bool has_current_layouts) {
    if (is_foreign(summary)) {
      return {};
    }
    for (const proto::GroupLayout& layout : summary.layouts()) {
      if ((has_current_layouts && !is_abandoned(layout)) ||
          !survey_.layouts.contains(layout.id())) {
        survey_.layouts[layout.id()] = layout;
      }
    }
    for (const proto::StorageNodeInfo& info : summary.storage_nodes()) {
      ASSIGN_OR_RETURN(Address address, parse_address(info.address()));
      survey_.storage_nodes[NodeId(info.id())] = {std::move(address), info};
    }
    return {};
  }

  Status merge_summaries() {
    RETURN_IF_ERROR(merge_summary(backup_summary_, false));
    for (const auto& [address, summary] : summaries_) {
      RETURN_IF_ERROR(merge_summary(summary, false));
    }
    // The layout versions of two histories are not comparable, so the newer state decides.
    const ReplicaReport* const newest = survey_.replicas.find_newest_replicas()[0];
    const bool is_backup_newer =
        backup_ != nullptr && newest != nullptr && lacks_backup_state(*newest, *backup_);
    RETURN_IF_ERROR(merge_summary(find_newest_summary(), !is_backup_newer));
    return merge_summary(view_, !is_backup_newer);
  }

  // The nodes that have formed another cluster take over the groups whose own nodes are gone.
  void adopt_new_addresses() {
    if (backup_ == nullptr || !is_foreign(view_)) {
      return;
    }
    const auto newest_replicas = survey_.replicas.find_newest_replicas();
    const auto is_running = [this](const std::string& address) {
      return survey_.replicas.find_host(address) != nullptr;
    };
    for (const proto::GroupLayout& layout : view_.layouts()) {
      proto::GroupLayout& known = survey_.layouts[layout.id()];
      if (!newest_replicas.contains(layout.id()) &&
          (known.replica_addresses().empty() ||
           !std::ranges::all_of(known.replica_addresses(), is_running))) {
        known = layout;
      }
    }
  }

  Context context_;
  const MetadataBackup* backup_;
  ClusterSummary backup_summary_;
  ClusterSummary view_;                              // Empty without a leader.
  std::map<std::string, ClusterSummary> summaries_;  // By address.
  std::set<std::string> addresses_;
  ClusterSurvey survey_;
};

}  // namespace

Task<Result<ClusterSurvey>> survey_cluster(Context context, const MetadataBackup* backup) {
  ClusterSurveyor surveyor(context, backup);
  co_return co_await surveyor.run();
}

bool precedes_backup_generation(const MetadataBackup* backup, uint32_t group, uint64_t index) {
  return backup != nullptr && std::cmp_less(group, backup->manifest.groups_size()) &&
         raft::get_generation(index) <
             raft::get_generation(backup->manifest.groups(static_cast<int>(group)).position());
}

std::unexpected<Error> make_foreign_backup_error(const std::string& backup_uuid) {
  return make_error(ErrorCode::kConflict, "the backup is of another cluster, {:02x}",
                    fmt::join(to_bytes(backup_uuid), ""));
}

}  // namespace caldera::management
