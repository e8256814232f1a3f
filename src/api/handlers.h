// The handlers of get_routes(), which declares their arguments and results.
#pragma once

#include "api/json_text.h"
#include "management/context.h"

namespace caldera::api::handlers {

inline constexpr uint64_t kDefaultPageSize = 1000;
inline constexpr uint64_t kMaxPageSize = 10000;

using Handler = Task<Result<Json>>(management::Context context, const Json& arguments);

Handler get_status, get_metrics, get_activity, get_openapi_document, finalize_upgrade;
Handler check_cluster, revoke_credentials;
Handler list_nodes, list_credentials, drain_nodes, cancel_drain, list_drains, remove_nodes;
Handler assess_stop, start_maintenance, end_maintenance;
Handler get_rebalance, start_rebalance, cancel_rebalance;
Handler move_volume_to_shard, remove_shard;
Handler list_metadata_nodes, list_metadata_groups, move_metadata_replicas, rebalance_metadata;
Handler add_shards, list_schedules, set_schedule, delete_schedule, delete_snapshot_of_all_volumes;
Handler list_backups;
Handler list_volume_groups, set_volume_group, delete_volume_group;
Handler list_volumes, get_volume, create_volume, delete_volume, resize_volume, rename_volume;
Handler set_volume_limits, flatten_volume, attach_volume, move_volume, detach_volume;
Handler hand_over_volume;
Handler clone_volume, set_volume_labels, get_snapshot, list_jobs, get_job;
Handler list_tokens, create_token, revoke_token;
Handler list_snapshots, create_snapshot, create_snapshot_set, delete_snapshot;
Handler clone_snapshot, roll_back_snapshot, attach_snapshot, detach_snapshot;
Handler wait_until_up, declare_replicas_lost, force_quorum, resume_reclamation;
Handler list_changed_ranges, list_volume_usage, list_cluster_usage, get_usage_total;
Handler protect_volume, unprotect_volume;
Handler move_to_trash, list_trash, restore_from_trash, delete_from_trash;

}  // namespace caldera::api::handlers
