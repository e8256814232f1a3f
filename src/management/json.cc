#include "management/json.h"

#include <fmt/chrono.h>

#include "management/object_ids.h"
#include "management/recovery/recovery_plan.h"

namespace caldera::management {
namespace {

Json make_clients_json(const std::vector<ClientInfo>& clients) {
  Json array = Json::array();
  for (const ClientInfo& info : clients) {
    array.push_back({{"client", info.client.value},
                     {"host", info.host.empty() ? Json() : Json(info.host)},
                     {"is_read_only", info.is_read_only},
                     {"is_owner", info.is_owner},
                     {"is_waiting", info.is_waiting},
                     {"is_fenced", info.is_fenced},
                     {"is_disconnected", info.is_disconnected}});
  }
  return array;
}

Json make_attachment_id_json(AttachmentId attachment) {
  return attachment == AttachmentId() ? Json() : Json(format_attachment_id(attachment));
}

Json make_parent_json(const CloneSource& source) {
  return {{"volume", source.volume},
          {"volume_id", source.volume_id},
          {"snapshot", to_json_or_null(source.snapshot)}};
}

}  // namespace

Json make_attachment_json(const Attachment& attachment) {
  return {{"name", attachment.name},
          {"gateway", attachment.gateway},
          {"uri", attachment.uri},
          {"failover_addresses", attachment.failover_addresses},
          {"attachment_id", make_attachment_id_json(attachment.id)},
          {"client", attachment.client.value},
          {"owner", attachment.owner ? Json(attachment.owner->value) : Json()}};
}

Json make_changed_range_json(const ChangedRange& range) {
  return {{"offset", range.offset}, {"length", range.length}, {"zero", range.is_zero}};
}

Json make_check_json(const CheckReport& report) {
  Json disks = Json::array();
  for (const UnreadableDisk& disk : report.unreadable_disks) {
    Json ranges = Json::array();
    for (const auto& [offset, length] : disk.ranges) {
      ranges.push_back({{"offset", offset}, {"length", length}});
    }
    disks.push_back({{"volume", disk.volume},
                     {"snapshot", to_json_or_null(disk.snapshot)},
                     {"unreadable_bytes", disk.get_unreadable_bytes()},
                     {"unlisted_bytes", disk.unlisted_bytes},
                     {"ranges", std::move(ranges)}});
  }
  return {{"referenced_fragment_count", report.referenced_fragment_count},
          {"missing_fragment_count", report.missing_fragment_count},
          {"corrupt_fragment_count", report.corrupt_fragment_count},
          {"orphan_fragment_count", report.orphan_fragment_count},
          {"problems", report.problems},
          {"unreadable_disks", std::move(disks)}};
}

Json make_credential_json(const NodeCredential& credential) {
  const std::optional<Identity>& identity = credential.identity;
  return {
      {"name", credential.node.name},
      {"role", identity ? Json(format_role(identity->role)) : Json()},
      {"serial_number", identity ? Json(format_serial_number(identity->serial_number)) : Json()}};
}

Json make_drain_json(const DrainProgress& drain) {
  return {{"name", drain.name},
          {"state", format_node_state(drain.state)},
          {"fragment_count", drain.fragment_count}};
}

Json make_group_json(const GroupInfo& group) {
  return {{"name", group.name},
          {"leader", to_json_or_null(group.leader)},
          {"nodes", group.nodes},
          {"leaving_nodes", group.leaving_nodes},
          {"settled", group.is_converged},
          {"removed", group.is_removed}};
}

Json make_job_json(const JobInfo& job) {
  return {{"name", job.name},
          {"running", job.is_running},
          {"remaining", job.remaining_count},
          {"unit", job.unit}};
}

Json make_metadata_node_json(const MetadataNodeInfo& node) {
  return {{"name", node.name},
          {"up", node.is_up},
          {"address", node.address},
          {"host", node.host},
          {"rack", node.rack},
          {"replica_count", node.replica_count},
          {"leader_count", node.leader_count}};
}

Json make_node_json(const NodeInfo& node) {
  return {{"name", node.name},
          {"role", format_node_role(node.role)},
          {"up", node.is_up},
          {"version", to_json_or_null(node.release)},
          {"state", format_node_state(node.state)},
          {"address", node.address},
          {"host", node.host},
          {"rack", node.rack},
          {"capacity_bytes", node.capacity_bytes},
          {"used_bytes", node.used_bytes},
          {"maintenance_until", to_json_or_null(node.maintenance_end_time.transform(format_time))}};
}

Json make_rebalance_json(const RebalanceStatus& status) {
  return {{"running", status.is_running},
          {"imbalance_bytes", status.imbalance_bytes},
          {"exposed_chunk_count", status.exposed_chunk_count},
          {"min_used_fraction", status.min_used_fraction},
          {"max_used_fraction", status.max_used_fraction}};
}

Json make_recovery_json(const RecoveryPlan& plan, bool is_executed) {
  constexpr std::array kSourceNames{"replica", "backup", "none"};
  Json groups = Json::array();
  for (const RecoveredGroup& group : plan.groups) {
    groups.push_back({{"id", group.id.value},
                      {"source", kSourceNames.at(std::to_underlying(group.source))},
                      {"address", group.address}});
  }
  return {{"is_executed", is_executed},
          {"generation", plan.request.generation()},
          {"groups", groups},
          {"consequences", plan.consequences}};
}

Json make_schedule_json(const ScheduleInfo& schedule) {
  return {{"name", schedule.name},
          {"interval_seconds", schedule.interval_seconds},
          {"offset_seconds", schedule.offset_seconds},
          {"keep_count", schedule.keep_count},
          {"volume_prefix", schedule.volume_prefix},
          {"next_run_at", format_time(schedule.next_run_time)},
          {"last_run_at", to_json_or_null(schedule.last_run_time.transform(format_time))},
          {"skipped_volume_count", schedule.skipped_volume_count},
          {"running", schedule.is_running},
          {"repository", schedule.repository.empty() ? Json() : Json(schedule.repository)},
          {"backup_keep_count", schedule.backup_keep_count},
          {"backup_bytes_per_second", schedule.backup_bytes_per_second}};
}

Json make_volume_backup_json(const VolumeBackupInfo& info) {
  return {{"volume", info.volume},
          {"schedule", info.schedule},
          {"last_snapshot", to_json_or_null(info.last_snapshot)},
          {"last_snapshot_at", to_json_or_null(info.last_snapshot_time.transform(format_time))},
          {"pending_count", info.pending_count},
          {"running", info.is_running},
          {"late", info.is_late},
          {"error", to_json_or_null(info.error)}};
}

Json make_snapshot_json(const SnapshotInfo& snapshot) {
  return {{"volume", snapshot.volume},
          {"name", snapshot.name},
          {"id", snapshot.id},
          {"created_at", format_time(snapshot.created_at)},
          {"size_bytes", snapshot.size_bytes},
          {"gateway", to_json_or_null(snapshot.gateway)},
          {"attachment_id", make_attachment_id_json(snapshot.attachment)},
          {"clients", make_clients_json(snapshot.clients)}};
}

Json make_backup_summary_json(const BackupSummary& summary) {
  return {{"volume_count", summary.volume_count},
          {"pending_count", summary.pending_count},
          {"late_count", summary.late_count},
          {"failed_count", summary.failed_count},
          {"oldest_snapshot_at", to_json_or_null(summary.oldest_time.transform(format_time))}};
}

Json make_status_json(const ClusterStatus& status) {
  return {{"health", format_health(status.health)},
          {"raw_capacity_bytes", status.raw_capacity_bytes},
          {"raw_used_bytes", status.raw_used_bytes},
          {"writable_bytes", status.writable_bytes},
          {"writable_bytes_after_failures", status.writable_bytes_after_failures},
          {"stored_bytes", status.stored_bytes},
          {"dead_bytes", status.dead_bytes},
          {"segment_count", status.segment_count},
          {"degraded_chunk_count", status.degraded_chunk_count},
          {"exposed_chunk_count", status.exposed_chunk_count},
          {"volume_count", status.volume_count},
          {"metadata_available", status.is_metadata_available},
          {"shard_count", status.shard_count},
          {"format_version", status.format_version},
          {"versions", list_releases(status)},
          {"usable_host_count", status.usable_host_count},
          {"tolerated_data_failure_count", status.tolerated_data_failure_count},
          {"tolerated_write_failure_count", status.tolerated_write_failure_count},
          {"tolerated_metadata_failure_count", status.tolerated_metadata_failure_count},
          {"backups",
           status.backups ? make_backup_summary_json(summarize_backups(*status.backups)) : Json()},
          {"problems", status.problems},
          {"warnings", status.warnings}};
}

Json make_stop_assessment_json(const StopAssessment& assessment) {
  return {{"safe", assessment.is_safe()},
          {"nodes", assessment.names},
          {"problems", assessment.problems},
          {"warnings", assessment.warnings}};
}

Json make_token_json(const ApiToken& token) {
  return {{"name", token.name},
          {"volume_prefix", to_json_or_null(token.volume_prefix)},
          {"read_only", token.is_read_only},
          {"created_at", format_time(token.created_at)},
          {"expires_at", format_time(token.expires_at)}};
}

Json make_token_secret_json(const std::string& name, const std::string& secret) {
  return {{"name", name}, {"secret", secret}};
}

Json make_trash_entry_json(const TrashEntry& entry) {
  return {{"name", entry.name},
          {"volume", entry.former_name},
          {"size_bytes", entry.volume.size_bytes},
          {"snapshot_count", entry.volume.snapshot_count},
          {"used_bytes", entry.volume.usage.used_bytes},
          {"snapshot_used_bytes", entry.volume.snapshot_used_bytes},
          {"deleted_at", format_time(entry.deletion_time)},
          {"expires_at", format_time(entry.expiry_time)}};
}

Json make_usage_json(const Usage& usage) {
  return {{"name", usage.name},
          {"volume", to_json_or_null(usage.volume)},
          {"deleted", usage.is_deleted},
          {"size_bytes", usage.size_bytes},
          {"allocated_bytes", usage.figures.exclusive_bytes + usage.figures.shared_bytes},
          {"exclusive_bytes", usage.figures.exclusive_bytes},
          {"shared_bytes", usage.figures.shared_bytes},
          {"used_bytes", usage.figures.used_bytes},
          {"usage_current", usage.figures.is_current},
          {"dependents", usage.dependents}};
}

Json make_usage_total_json(const UsageTotal& total) {
  return {{"exclusive_bytes", total.exclusive_bytes},
          {"shared_bytes", total.shared_bytes},
          {"used_bytes", total.exclusive_bytes + total.shared_bytes},
          {"deleted_snapshot_bytes", total.deleted_snapshot_bytes},
          {"trash_bytes", total.trash_bytes},
          {"usage_current", total.is_current}};
}

Json make_volume_json(const VolumeInfo& volume) {
  return {{"name", volume.name},
          {"id", volume.id},
          {"created_at", to_json_or_null(volume.created_at.transform(format_time))},
          {"parent", to_json_or_null(volume.parent.transform(make_parent_json))},
          {"labels", volume.labels},
          {"size_bytes", volume.size_bytes},
          {"gateway", to_json_or_null(volume.gateway)},
          {"holder", to_json_or_null(volume.holder)},
          {"shared", volume.is_shared},
          {"attachment_id", make_attachment_id_json(volume.attachment)},
          {"clients", make_clients_json(volume.clients)},
          {"shard", volume.shard.value},
          {"snapshot_count", volume.snapshot_count},
          {"stored_bytes", volume.stored_bytes},
          {"exclusive_bytes", volume.usage.exclusive_bytes},
          {"shared_bytes", volume.usage.shared_bytes},
          {"used_bytes", volume.usage.used_bytes},
          {"snapshot_used_bytes", volume.snapshot_used_bytes},
          {"usage_current", volume.usage.is_current},
          {"protected", volume.is_protected},
          {"chain_depth", volume.chain_depth},
          {"flattening", volume.is_flattening},
          {"limits",
           {{"iops", volume.limits.iops},
            {"bytes_per_second", volume.limits.bytes_per_second},
            {"burst_seconds", volume.limits.burst_seconds}}}};
}

Json make_volume_group_json(const VolumeGroup& group) {
  return {{"name", group.name}, {"volumes", group.volumes}};
}

Json make_snapshot_set_json(const std::string& name, uint64_t volume_count) {
  return {{"name", name}, {"volume_count", volume_count}};
}

std::string format_time(WallTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace caldera::management
