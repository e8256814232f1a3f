// The JSON objects that the CLI prints and the API returns.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "management/api_tokens.h"
#include "management/attachments.h"
#include "management/changes.h"
#include "management/check.h"
#include "management/credentials.h"
#include "management/drain.h"
#include "management/jobs.h"
#include "management/maintenance.h"
#include "management/metadata_groups.h"
#include "management/rebalance.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/trash.h"
#include "management/usage.h"
#include "management/volume_groups.h"
#include "management/volumes.h"

namespace caldera::management {

struct RecoveryPlan;

using Json = nlohmann::ordered_json;

Json make_attachment_json(const Attachment& attachment);
Json make_changed_range_json(const ChangedRange& range);
Json make_check_json(const CheckReport& report);
Json make_credential_json(const NodeCredential& credential);
Json make_drain_json(const DrainProgress& drain);
Json make_group_json(const GroupInfo& group);
Json make_job_json(const JobInfo& job);
Json make_metadata_node_json(const MetadataNodeInfo& node);
Json make_node_json(const NodeInfo& node);
Json make_rebalance_json(const RebalanceStatus& status);
Json make_recovery_json(const RecoveryPlan& plan, bool is_executed);
Json make_schedule_json(const ScheduleInfo& schedule);
Json make_volume_backup_json(const VolumeBackupInfo& info);
Json make_backup_summary_json(const BackupSummary& summary);
Json make_snapshot_json(const SnapshotInfo& snapshot);
Json make_status_json(const ClusterStatus& status);
Json make_stop_assessment_json(const StopAssessment& assessment);
Json make_token_json(const ApiToken& token);
Json make_token_secret_json(const std::string& name, const std::string& secret);
Json make_trash_entry_json(const TrashEntry& entry);
Json make_usage_json(const Usage& usage);
Json make_usage_total_json(const UsageTotal& total);
Json make_volume_group_json(const VolumeGroup& group);
Json make_volume_json(const VolumeInfo& volume);

// Describes the result of create_snapshot_of_all_volumes().
Json make_snapshot_set_json(const std::string& name, uint64_t volume_count);

// Returns RFC 3339 in UTC, such as "2027-01-06T00:00:00Z".
std::string format_time(WallTime time);

template <typename T>
Json to_json_or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

}  // namespace caldera::management
