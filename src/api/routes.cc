#include "api/routes.h"

#include "api/handlers.h"

namespace caldera::api {
namespace {

using enum ParameterType;

constexpr Parameter kLimit{"limit", kInteger, false, "The most items: 1 to 10000, default 1000"};
constexpr Parameter kAfter{"after", kString, false, "The member `next` of the previous page"};
constexpr Parameter kSearch{"search", kString, false, "Text that an item's name must contain"};
constexpr Parameter kVolume{"volume", kString, false, "Lists only the snapshots of this volume"};
constexpr Parameter kRole{"role", kString, false, "Limits the series of nodes to this role"};
constexpr Parameter kInterval{"interval_seconds", kInteger, false, "1 to 20, default 2"};
constexpr Parameter kRows{"rows", kInteger, false, "The most volumes and nodes, default 10"};
constexpr Parameter kGatewaysOnly{"gateways_only", kBoolean, false, "Measures no other nodes"};
constexpr Parameter kGatewayFilter{"gateway", kString, false, "A volume's gateway or holder"};
constexpr Parameter kName{"name", kString, true, "The new name"};
constexpr Parameter kSize{"size_bytes", kInteger, true, "A positive multiple of 512"};
constexpr Parameter kGateway{"gateway", kString, false, "A gateway or a group, by default any"};
constexpr Parameter kMember{"gateway", kString, true, "The member that is to serve the volume"};
constexpr Parameter kDeep{"deep", kBoolean, false, "Also verifies all checksums and parity"};
constexpr Parameter kForce{"force", kBoolean, false, "Fences the holder and revokes its URI"};
constexpr Parameter kForceDetach{"force", kBoolean, false, "Also with an owner or a writer"};
constexpr Parameter kForceRemoval{"force", kBoolean, false, "Also a gateway that has volumes"};
constexpr Parameter kForceEnd{"force", kBoolean, false, "Also the permits of other holders"};
constexpr Parameter kForceRevocation{"force", kBoolean, false, "Also if a running node uses them"};
constexpr Parameter kSerialNumbers{"serial_numbers", kStringList, false, "16 hexadecimal digits"};
constexpr Parameter kWithoutRole{"without_role", kBoolean, false, "All that release 0.1.0 issued"};
constexpr Parameter kShared{"shared", kBoolean, false, "Lets all connections write"};
constexpr Parameter kReadOnly{"read_only", kBoolean, false, "The new client cannot write"};
constexpr Parameter kHost{"host", kString, false, "The new client's host, for display"};
constexpr Parameter kRevokedClient{"client", kInteger, false, "Revokes only this client's URI"};
constexpr Parameter kNewOwner{"client", kInteger, true, "The new owner"};
constexpr Parameter kIops{"iops", kInteger, false, "0 is unlimited"};
constexpr Parameter kBandwidth{"bytes_per_second", kInteger, false, "0 is unlimited"};
constexpr Parameter kBurst{"burst_seconds", kInteger, false, "How long idle credit accumulates"};
constexpr Parameter kDuration{"duration_seconds", kInteger, true, "From now, up to 7 days"};
constexpr Parameter kForGateway{"for_gateway", kString, false, "Uses a shard paired with it"};
constexpr Parameter kShardOf{"shard_of", kString, false, "Uses the shard of this volume"};
constexpr Parameter kVolumes{"volumes", kStringList, true, "The names of the volumes"};
constexpr Parameter kResume{"resume", kBoolean, false, "Takes only the snapshots that are missing"};
constexpr Parameter kReplacement{"replacement", kString, true, "A running metadata node"};
constexpr Parameter kReplicaCount{"replica_count", kInteger, false, "Grows groups to 3, 5 or 7"};
constexpr Parameter kShard{"shard", kInteger, true, "The number of the shard"};
constexpr Parameter kNoPin{"no_pin", kBoolean, false, "Lets the balancer move the volume again"};
constexpr Parameter kShardCount{"shard_count", kInteger, true, "The number of shards afterwards"};
constexpr Parameter kKeepCount{"keep_count", kInteger, false, "For each volume: 1 to 1024"};
constexpr Parameter kPeriod{"interval_seconds", kInteger, false, "By default 86400"};
constexpr Parameter kOffset{"offset_seconds", kInteger, false, "After midnight UTC on Monday"};
constexpr Parameter kPrefix{"volume_prefix", kString, false, "Selects volumes by their names"};
constexpr Parameter kRepository{"repository", kString, false, "s3://BUCKET/PREFIX, or empty"};
constexpr Parameter kBackupCount{"backup_keep_count", kInteger, false, "1 to 1024 for each volume"};
constexpr Parameter kBackupRate{"backup_bytes_per_second", kInteger, false, "0 is unlimited"};
constexpr Parameter kBackupVolume{"volume", kString, false, "Lists only this volume"};
constexpr Parameter kTimeout{"timeout_seconds", kInteger, false, "Up to 86400, default 30"};
constexpr Parameter kOtherNodes{"other_nodes", kStringList, false, "Further nodes, all or none"};
constexpr Parameter kAddresses{"addresses", kStringList, true, "As the status names them"};
constexpr Parameter kDryRun{"dry_run", kBoolean, true, "Only says what may be lost"};
constexpr Parameter kSomeVolumes{"volumes", kStringList, false, "By default every volume"};
constexpr Parameter kAtomic{"atomic", kBoolean, false, "Takes `volumes` at one instant, or fails"};
constexpr Parameter kBase{"base", kString, true, "The snapshot to compare with: VOLUME@SNAPSHOT"};
constexpr Parameter kKeepTime{"keep_seconds", kInteger, false, "Until it expires, default 7 days"};
constexpr Parameter kRestoredName{"name", kString, false, "By default the former name"};
constexpr Parameter kLeaveSchedules{"leave_schedules", kBoolean, false,
                                    "Also if a schedule then no longer selects the volume"};
constexpr Parameter kLabels{"labels", kStringMap, false, "The labels to set"};
constexpr Parameter kRemovedLabels{"remove", kStringList, false, "The keys of labels to remove"};
constexpr Parameter kLabelFilter{"label", kString, false, "A volume's label: KEY or KEY=VALUE"};
constexpr Parameter kCloneSize{"size_bytes", kInteger, false, "At least that of the source"};
constexpr Parameter kAttachmentId{"attachment_id", kString, false, "The attachment of `client`"};
constexpr Parameter kTokenPrefix{"volume_prefix", kString, false, "Limits it to these volumes"};
constexpr Parameter kTokenReadOnly{"read_only", kBoolean, false, "Allows only GET"};
constexpr Parameter kLifetime{"lifetime_seconds", kInteger, false, "By default 90 days"};
constexpr Parameter kVolumeId{"volume_id", kString, false, "The `id` that the volume must have"};
constexpr Parameter kSnapshotId{"snapshot_id", kString, false,
                                "The `id` that the snapshot must have"};

// Service::run_handler() checks these parameters.
std::vector<Route> add_id_parameters(std::vector<Route> routes) {
  for (Route& route : routes) {
    if (!route.is_read_only() && route.path.starts_with("/v1/volumes/{volume}")) {
      route.parameters.push_back(kVolumeId);
      if (route.path.contains("{snapshot}")) {
        route.parameters.push_back(kSnapshotId);
      }
    }
  }
  return routes;
}

// clang-format off
const std::vector<Route> kRoutes = add_id_parameters({
    {"GET", "/v1/status", "get_status",
     "Get the health and the space of the cluster", {}, "Status", handlers::get_status},
    {"GET", "/v1/check", "check_cluster",
     "Find missing and corrupt fragments, and unreadable byte ranges", {kDeep, kTimeout},
     "CheckReport", handlers::check_cluster},
    {"GET", "/v1/metrics", "get_metrics",
     "Get the metrics of the cluster and its nodes", {kRole}, kMetricsSchema,
     handlers::get_metrics},
    {"GET", "/v1/top", "get_activity",
     "Measure the busiest volumes and the slowest nodes", {kInterval, kRows, kGatewaysOnly},
     "Activity", handlers::get_activity},
    {"POST", "/v1/cluster/finalize-upgrade", "finalize_upgrade",
     "Activate the newest format version", {}, "", handlers::finalize_upgrade},
    {"GET", "/v1/openapi.json", "get_openapi_document",
     "Get this document", {}, "OpenApiDocument", handlers::get_openapi_document},

    {"GET", "/v1/jobs", "list_jobs",
     "List the running jobs", {kLimit, kAfter, kSearch}, "JobPage", handlers::list_jobs},
    {"GET", "/v1/jobs/{job}", "get_job",
     "Get the progress of a job", {}, "Job", handlers::get_job},

    {"GET", "/v1/tokens", "list_tokens",
     "List the issued tokens", {kLimit, kAfter, kSearch}, "TokenPage", handlers::list_tokens},
    {"POST", "/v1/tokens", "create_token",
     "Issue a token, and get its secret", {kName, kTokenPrefix, kTokenReadOnly, kLifetime},
     "TokenSecret", handlers::create_token},
    {"DELETE", "/v1/tokens/{token}", "revoke_token",
     "Revoke a token", {}, "", handlers::revoke_token},

    {"GET", "/v1/nodes", "list_nodes",
     "List nodes", {kLimit, kAfter, kSearch}, "NodePage", handlers::list_nodes},
    {"GET", "/v1/credentials", "list_credentials",
     "List the credentials that the running nodes use", {kLimit, kAfter, kSearch},
     "CredentialPage", handlers::list_credentials},
    {"POST", "/v1/credentials/revoke", "revoke_credentials",
     "Make every node refuse credentials", {kSerialNumbers, kWithoutRole, kForceRevocation}, "",
     handlers::revoke_credentials},
    {"POST", "/v1/nodes/{node}/drain", "drain_node",
     "Start to move all fragments off a storage node", {kOtherNodes}, "",
     handlers::drain_nodes},
    {"DELETE", "/v1/nodes/{node}/drain", "cancel_node_drain",
     "Cancel the drain of a storage node", {kOtherNodes}, "",
     handlers::cancel_drain},
    {"DELETE", "/v1/nodes/{node}", "remove_node",
     "Unregister a stopped gateway, worker or drained node", {kForceRemoval, kOtherNodes}, "",
     handlers::remove_nodes},
    {"GET", "/v1/nodes/{node}/safe-to-stop", "assess_node_stop",
     "Check that I/O continues without a node", {kOtherNodes}, "StopAssessment",
     handlers::assess_stop},
    {"GET", "/v1/nodes/{node}/wait", "wait_for_node",
     "Return when a restarted node is up", {kOtherNodes}, "", handlers::wait_until_up},
    {"PUT", "/v1/nodes/{node}/maintenance", "start_node_maintenance",
     "Defer the repair of a storage node", {kDuration, kOtherNodes}, "",
     handlers::start_maintenance},
    {"DELETE", "/v1/nodes/{node}/maintenance", "end_node_maintenance",
     "End the maintenance of a storage node", {kOtherNodes, kForceEnd}, "",
     handlers::end_maintenance},

    {"POST", "/v1/hosts/{host}/drain", "drain_host",
     "Start to move all fragments off a host", {}, "",
     handlers::drain_nodes},
    {"DELETE", "/v1/hosts/{host}/drain", "cancel_host_drain",
     "Cancel the drain of a host", {}, "",
     handlers::cancel_drain},
    {"DELETE", "/v1/hosts/{host}", "remove_host",
     "Unregister the drained and stopped nodes of a host", {}, "",
     handlers::remove_nodes},
    {"GET", "/v1/hosts/{host}/safe-to-stop", "assess_host_stop",
     "Check that I/O continues without a host", {}, "StopAssessment",
     handlers::assess_stop},
    {"GET", "/v1/hosts/{host}/wait", "wait_for_host",
     "Return when a restarted host is up", {}, "", handlers::wait_until_up},
    {"PUT", "/v1/hosts/{host}/maintenance", "start_host_maintenance",
     "Defer the repair of a host", {kDuration}, "",
     handlers::start_maintenance},
    {"DELETE", "/v1/hosts/{host}/maintenance", "end_host_maintenance",
     "End the maintenance of a host", {kForceEnd}, "",
     handlers::end_maintenance},

    {"POST", "/v1/racks/{rack}/drain", "drain_rack",
     "Start to move all fragments off a rack", {}, "",
     handlers::drain_nodes},
    {"DELETE", "/v1/racks/{rack}/drain", "cancel_rack_drain",
     "Cancel the drain of a rack", {}, "",
     handlers::cancel_drain},
    {"DELETE", "/v1/racks/{rack}", "remove_rack",
     "Unregister the drained and stopped nodes of a rack", {}, "",
     handlers::remove_nodes},
    {"GET", "/v1/racks/{rack}/safe-to-stop", "assess_rack_stop",
     "Check that I/O continues without a rack", {}, "StopAssessment",
     handlers::assess_stop},
    {"GET", "/v1/racks/{rack}/wait", "wait_for_rack",
     "Return when a restarted rack is up", {}, "", handlers::wait_until_up},
    {"PUT", "/v1/racks/{rack}/maintenance", "start_rack_maintenance",
     "Defer the repair of a rack", {kDuration}, "",
     handlers::start_maintenance},
    {"DELETE", "/v1/racks/{rack}/maintenance", "end_rack_maintenance",
     "End the maintenance of a rack", {kForceEnd}, "",
     handlers::end_maintenance},

    {"GET", "/v1/drains", "list_drains",
     "List the nodes that are draining or retired", {kLimit, kAfter, kSearch}, "DrainPage",
     handlers::list_drains},
    {"GET", "/v1/rebalance", "get_rebalance",
     "Get how evenly the storage nodes are filled", {}, "Rebalance",
     handlers::get_rebalance},
    {"POST", "/v1/rebalance", "start_rebalance",
     "Start to move data from full nodes to empty ones", {}, "",
     handlers::start_rebalance},
    {"DELETE", "/v1/rebalance", "cancel_rebalance",
     "End the rebalance", {}, "",
     handlers::cancel_rebalance},

    {"GET", "/v1/metadata/nodes", "list_metadata_nodes",
     "List the metadata nodes", {kLimit, kAfter, kSearch}, "MetadataNodePage",
     handlers::list_metadata_nodes},
    {"GET", "/v1/metadata/groups", "list_metadata_groups",
     "List the cluster group and the shards", {kLimit, kAfter, kSearch}, "GroupPage",
     handlers::list_metadata_groups},
    {"POST", "/v1/metadata/nodes/{node}/replace", "replace_metadata_node",
     "Start to move all replicas of a node to another node", {kReplacement}, "",
     handlers::move_metadata_replicas},
    {"POST", "/v1/metadata/nodes/{node}/drain", "drain_metadata_node",
     "Start to spread the replicas of a node over the others", {}, "",
     handlers::move_metadata_replicas},
    {"POST", "/v1/metadata/rebalance", "rebalance_metadata",
     "Start to even out replicas and leaders", {kReplicaCount}, "", handlers::rebalance_metadata},
    {"POST", "/v1/metadata/shards", "add_shards",
     "Add shards", {kShardCount}, "", handlers::add_shards},
    {"POST", "/v1/metadata/remove-shard", "remove_shard",
     "Start to move the volumes and data of a shard to the others", {kShard}, "",
     handlers::remove_shard},
    {"POST", "/v1/metadata/declare-lost", "declare_metadata_nodes_lost",
     "Stop waiting for nodes that did not survive a power loss", {kAddresses}, "",
     handlers::declare_replicas_lost},
    {"POST", "/v1/metadata/force-quorum", "force_quorum",
     "Continue halted groups from their surviving replicas", {kDryRun}, "Recovery",
     handlers::force_quorum},
    {"POST", "/v1/metadata/resume-reclamation", "resume_reclamation",
     "Free space again after a recovery", {}, "", handlers::resume_reclamation},

    {"GET", "/v1/schedules", "list_schedules",
     "List snapshot schedules", {kLimit, kAfter, kSearch}, "SchedulePage",
     handlers::list_schedules},
    {"PUT", "/v1/schedules/{schedule}", "set_schedule",
     "Create a schedule, or change the given settings",
     {kKeepCount, kPeriod, kOffset, kPrefix, kRepository, kBackupCount, kBackupRate}, "",
     handlers::set_schedule},
    {"DELETE", "/v1/schedules/{schedule}", "delete_schedule",
     "Delete a schedule, and keep its snapshots", {}, "", handlers::delete_schedule},
    {"GET", "/v1/backups", "list_backups",
     "List each volume's last scheduled backup", {kBackupVolume, kLimit, kAfter, kSearch},
     "VolumeBackupPage", handlers::list_backups},

    {"GET", "/v1/volume-groups", "list_volume_groups",
     "List volume groups", {kLimit, kAfter, kSearch}, "VolumeGroupPage",
     handlers::list_volume_groups},
    {"PUT", "/v1/volume-groups/{group}", "set_volume_group",
     "Declare the disks of a VM, for snapshots at one instant", {kVolumes}, "",
     handlers::set_volume_group},
    {"DELETE", "/v1/volume-groups/{group}", "delete_volume_group",
     "Delete a group, and keep its volumes", {}, "", handlers::delete_volume_group},

    {"GET", "/v1/volumes", "list_volumes",
     "List volumes", {kLimit, kAfter, kSearch, kGatewayFilter, kLabelFilter}, "VolumePage",
     handlers::list_volumes},
    {"POST", "/v1/volumes", "create_volume",
     "Create an empty volume", {kName, kSize, kForGateway, kShardOf, kLabels, kReturnObject},
     "Volume", handlers::create_volume},
    {"GET", "/v1/volumes/{volume}", "get_volume",
     "Describe a volume", {}, "Volume", handlers::get_volume},
    {"DELETE", "/v1/volumes/{volume}", "delete_volume",
     "Delete a detached volume with its snapshots", {}, "", handlers::delete_volume},
    {"POST", "/v1/volumes/{volume}/resize", "resize_volume",
     "Grow a volume", {kSize}, "", handlers::resize_volume},
    {"POST", "/v1/volumes/{volume}/clone", "clone_volume",
     "Create a volume with the current contents of another",
     {kName, kCloneSize, kForGateway, kShardOf, kLabels, kReturnObject}, "Volume",
     handlers::clone_volume},
    {"POST", "/v1/volumes/{volume}/labels", "set_volume_labels",
     "Set and remove labels", {kLabels, kRemovedLabels}, "", handlers::set_volume_labels},
    {"POST", "/v1/volumes/{volume}/rename", "rename_volume",
     "Rename a volume", {kName, kLeaveSchedules}, "", handlers::rename_volume},
    {"PUT", "/v1/volumes/{volume}/limits", "set_volume_limits",
     "Change the given rate limits, or remove all", {kIops, kBandwidth, kBurst}, "",
     handlers::set_volume_limits},
    {"POST", "/v1/volumes/{volume}/flatten", "flatten_volume",
     "Start to copy the data that a volume inherits", {}, "", handlers::flatten_volume},
    {"POST", "/v1/volumes/{volume}/move-to-shard", "move_volume_to_shard",
     "Move a volume to another shard", {kShard, kNoPin}, "", handlers::move_volume_to_shard},
    {"POST", "/v1/volumes/{volume}/move", "move_volume",
     "Move a volume within its gateway group", {kMember}, "", handlers::move_volume},
    {"POST", "/v1/volumes/{volume}/attach", "attach_volume",
     "Attach a volume, and get its NBD URI", {kGateway, kForce, kShared, kReadOnly, kHost},
     "Attachment", handlers::attach_volume},
    {"POST", "/v1/volumes/{volume}/detach", "detach_volume",
     "Detach a volume, and revoke its URIs", {kForceDetach, kRevokedClient, kAttachmentId}, "",
     handlers::detach_volume},
    {"POST", "/v1/volumes/{volume}/handover", "hand_over_volume",
     "Fence the owner, and make a client the owner", {kNewOwner, kAttachmentId}, "",
     handlers::hand_over_volume},
    {"PUT", "/v1/volumes/{volume}/protection", "protect_volume",
     "Protect a volume from deletion and rollback", {}, "", handlers::protect_volume},
    {"DELETE", "/v1/volumes/{volume}/protection", "unprotect_volume",
     "Allow the deletion and rollback of a volume", {}, "", handlers::unprotect_volume},

    {"POST", "/v1/volumes/{volume}/trash", "move_to_trash",
     "Move a detached volume with its snapshots to the trash", {kKeepTime}, "",
     handlers::move_to_trash},
    {"GET", "/v1/trash", "list_trash",
     "List the volumes in the trash", {kLimit, kAfter, kSearch}, "TrashPage", handlers::list_trash},
    {"POST", "/v1/trash/{entry}/restore", "restore_from_trash",
     "Restore a volume with its snapshots", {kRestoredName, kLeaveSchedules}, "",
     handlers::restore_from_trash},
    {"DELETE", "/v1/trash/{entry}", "delete_from_trash",
     "Delete a volume in the trash at once", {}, "", handlers::delete_from_trash},

    {"GET", "/v1/volumes/{volume}/usage", "list_volume_usage",
     "Measure a volume and its snapshots", {}, "UsagePage", handlers::list_volume_usage},
    {"GET", "/v1/usage", "list_cluster_usage",
     "List the owners of all data, as last measured", {kLimit, kAfter, kSearch}, "UsagePage",
     handlers::list_cluster_usage,
     /*loads_all_snapshots=*/true},
    {"GET", "/v1/usage/total", "get_usage_total",
     "Get the sums of that list", {}, "UsageTotal", handlers::get_usage_total,
     /*loads_all_snapshots=*/true},

    {"GET", "/v1/snapshots", "list_snapshots",
     "List snapshots", {kVolume, kLimit, kAfter, kSearch}, "SnapshotPage",
     handlers::list_snapshots,
     /*loads_all_snapshots=*/true},
    {"POST", "/v1/snapshots", "create_snapshot_of_all_volumes",
     "Take a snapshot of every volume, or of several", {kName, kResume, kSomeVolumes, kAtomic},
     "SnapshotSet", handlers::create_snapshot_set},
    {"DELETE", "/v1/snapshots/{snapshot}", "delete_snapshot_of_all_volumes",
     "Delete a snapshot of every volume that has it", {}, "SnapshotSet",
     handlers::delete_snapshot_of_all_volumes},
    {"POST", "/v1/volumes/{volume}/snapshots", "create_snapshot",
     "Take a snapshot", {kName, kReturnObject}, "Snapshot", handlers::create_snapshot},
    {"GET", "/v1/volumes/{volume}/snapshots/{snapshot}", "get_snapshot",
     "Describe a snapshot", {}, "Snapshot", handlers::get_snapshot},
    {"DELETE", "/v1/volumes/{volume}/snapshots/{snapshot}", "delete_snapshot",
     "Delete a detached snapshot; clones keep their data", {}, "", handlers::delete_snapshot},
    {"GET", "/v1/volumes/{volume}/snapshots/{snapshot}/diff", "list_changed_ranges",
     "List the ranges in which two snapshots differ", {kBase}, "ChangedRangePage",
     handlers::list_changed_ranges},
    {"POST", "/v1/volumes/{volume}/snapshots/{snapshot}/clone", "clone_snapshot",
     "Create a volume from a snapshot",
     {kName, kCloneSize, kForGateway, kShardOf, kLabels, kReturnObject}, "Volume",
     handlers::clone_snapshot},
    {"POST", "/v1/volumes/{volume}/snapshots/{snapshot}/rollback", "roll_back_snapshot",
     "Return a detached volume to a snapshot", {}, "", handlers::roll_back_snapshot},
    {"POST", "/v1/volumes/{volume}/snapshots/{snapshot}/attach", "attach_snapshot",
     "Attach a snapshot, and get its read-only NBD URI", {kGateway, kHost}, "Attachment",
     handlers::attach_snapshot},
    {"POST", "/v1/volumes/{volume}/snapshots/{snapshot}/detach", "detach_snapshot",
     "Detach a snapshot, and revoke its URIs", {kRevokedClient, kAttachmentId}, "",
     handlers::detach_snapshot},
});
// clang-format on

}  // namespace

std::span<const Route> get_routes() { return kRoutes; }

}  // namespace caldera::api
