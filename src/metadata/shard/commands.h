// The commands of a shard's log. Each is a deterministic function of the state and a message whose
// contract is in shard.proto or volume.proto. It validates an edit fully before it changes
// anything.
#pragma once

#include <tuple>

#include "metadata/recovery/move_recovery.pb.h"
#include "metadata/recovery/recovery.pb.h"
#include "metadata/shard/attach_order.h"
#include "metadata/shard/backup_states.h"
#include "metadata/shard/prepared_snapshots.h"
#include "metadata/shard/shard_log.pb.h"
#include "metadata/shard/shard_state.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/commit_message.h"
#include "protocol/idempotency.pb.h"
#include "protocol/shard.pb.h"
#include "protocol/volume.pb.h"

namespace caldera::commands {

// format_command.cc
Result<proto::Empty> activate_format(ShardState& state,
                                     const proto::ActivateFormatRequest& request);

// recovery_commands.cc
Result<proto::Empty> change_history(ShardState& state, const proto::ChangeHistoryRequest& request);
// Ends all sessions and attachments, and skips the identifiers of the states that were given up.
Result<proto::Empty> start_generation(ShardState& state,
                                      const proto::BeginRecoveryRequest& request);
Result<proto::ParentLinks> restore_pins(ShardState& state, const proto::ParentLinks& request);
Result<proto::Empty> sever_parents(ShardState& state, const proto::ParentLinks& request);
Result<proto::Empty> restore_parents(ShardState& state, const proto::ParentLinks& request);

// recovery_move_commands.cc
Result<proto::BatchResponse> renumber_volumes(ShardState& state,
                                              const proto::RenumberVolumesRequest& request);
Result<proto::Empty> restore_redirects(ShardState& state,
                                       const proto::RestoreRedirectsRequest& request);

// session_commands.cc
Result<proto::OpenSessionResponse> open_session(ShardState& state,
                                                const proto::OpenSessionRequest& request);
Result<proto::Empty> advance_watermark(ShardState& state,
                                       const proto::RenewSessionRequest& request);
Result<proto::Empty> close_session(ShardState& state, const proto::CloseSessionRequest& request);

// attachment_commands.cc
// Not commands. The field names the attachment of `target`.
Result<AttachmentId*> get_attachment_field(ShardState& state, const proto::Target& target);
bool is_lease_current(const ShardState& state, SessionId session, LeaseId lease);
void remove_attachment(ShardState& state, AttachmentId& field);
Result<proto::AttachResponse> attach_targets(ShardState& state,
                                             const proto::AttachRequest& request);
Result<proto::BatchResponse> detach_targets(ShardState& state,
                                            const proto::TargetsRequest& request);
// Not a command. Fails with kFenced unless the secret and the gateway of `request` are current.
Result<const AttachmentState*> authenticate_attachment(const ShardState& state,
                                                       const proto::OpenAttachmentRequest& request);

// Whether the sender of `request` shares the attachment with the other gateways of a group. From
// format version 5, the attachment's gateway does so even after it has left the default group.
bool is_group_member(const ShardState& state, const AttachmentState& attachment,
                     const proto::OpenAttachmentRequest& request);
// Not commands. The members are those of the gateway group in `request`.
bool is_held_by_other_member(const ShardState& state, const AttachmentState& attachment,
                             const proto::OpenAttachmentRequest& request);
bool is_reserved_for_other_member(const AttachmentState& attachment,
                                  const proto::OpenAttachmentRequest& request);
Result<proto::OpenAttachmentResponse> open_attachment(ShardState& state,
                                                      const proto::OpenAttachmentRequest& request);
Result<proto::Empty> set_clients(ShardState& state, const proto::shard_log::SetClients& request);
Result<proto::BatchResponse> move_attachments(ShardState& state,
                                              const proto::MoveAttachmentsRequest& request);
Result<proto::Empty> set_volume_limits(ShardState& state,
                                       const proto::SetVolumeLimitsRequest& request);
Result<proto::Empty> release_lease(ShardState& state, const proto::ReleaseLeaseRequest& request);
Result<proto::Empty> expire_leases(ShardState& state,
                                   const proto::shard_log::ExpireLeases& request);

// client_commands.cc
Result<proto::Empty> store_ownership(ShardState& state,
                                     const proto::StoreOwnershipRequest& request);
Result<proto::Empty> claim_attachment(ShardState& state,
                                      const proto::ClaimAttachmentRequest& request);
Result<proto::BatchResponse> hand_over(ShardState& state, const proto::ClientRequest& request);
Result<proto::BatchResponse> revoke_client(ShardState& state, const proto::ClientRequest& request);
// Not commands. The second is part of the activation of format version 4.
Status check_no_active_owner(const ShardState& state, const AttachmentState& attachment);
void list_legacy_clients(ShardState& state);

// commit_command.cc
// Appends a MapCommitResult for each map of `request` to `results`.
Status commit_entries(ShardState& state, const CommitView& request, std::string& results);
// Its body is a proto::CommitRequest. Later formats have kCommitCommandType.
inline constexpr uint8_t kVersion1CommitType = 9;

// destage_command.cc and compact_command.cc
Result<proto::Empty> destage_tail(ShardState& state, const proto::DestageRequest& request);
Result<proto::Empty> compact_runs(ShardState& state, const proto::CompactRequest& request);

// flatten_commands.cc
Result<proto::BatchResponse> flatten_volumes(ShardState& state,
                                             const proto::TargetsRequest& request);
Result<proto::Empty> flatten_maps(ShardState& state, const proto::FlattenMapsRequest& request);
Result<proto::Empty> flatten_children(ShardState& state,
                                      const proto::shard_log::FlattenChildrenRequest& request);
Result<proto::Empty> advance_flattening(ShardState& state, const proto::FlattenRequest& request);

// move_commands.cc
Result<proto::BatchResponse> export_volumes(ShardState& state,
                                            const proto::shard_log::ExportVolumesRequest& request);
Result<proto::Empty> import_volumes(ShardState& state,
                                    const proto::shard_log::ImportVolumesRequest& request);
Result<proto::Empty> confirm_exports(ShardState& state,
                                     const proto::shard_log::ConfirmExports& request);
Result<proto::Empty> fence_moves(ShardState& state,
                                 const proto::shard_log::FenceMovesRequest& request);
// Not a command. Gives a map that a move has created another name for its pin, which the recovery
// then restores. Another shard may have a newer copy of the map, which owns the previous pin.
void rename_move_pin(ShardState& state, MapId map);

// repair_commands.cc
Result<proto::Empty> repair_chunk(ShardState& state, const proto::RepairRequest& request);
Result<proto::Empty> mark_missing(ShardState& state, const proto::ReportMissingRequest& request);
Result<proto::BatchResponse> retire_nodes(ShardState& state,
                                          const proto::RetireNodesRequest& request);

// source_table.cc
Result<proto::Empty> retain_sources(ShardState& state, const proto::ChunkSources& request);
Result<proto::Empty> release_sources(ShardState& state, const proto::ReleaseSources& request);

// response_cache.cc
Result<proto::CloseRequestsResponse> close_requests(ShardState& state,
                                                    const proto::CloseRequestsRequest& request);

// volume_commands.cc
// Not a command. Fails for a copy of a request that the volume has refused, and for one that a
// later operation has superseded. A former leader of the cluster group can send either at any time.
Status admit_operation(ShardState& state, VolumeId id, uint64_t operation);
Result<proto::BatchResponse> create_volumes(ShardState& state,
                                            const proto::CreateVolumesRequest& request);
Result<proto::BatchResponse> delete_volumes(ShardState& state,
                                            const proto::DeleteVolumesRequest& request);
// One step of the removal of the large maps that nothing shows any more.
Result<proto::Empty> drop_unused_ranges(ShardState& state, const proto::Empty& request);
Result<proto::BatchResponse> resize_volumes(ShardState& state,
                                            const proto::ResizeVolumesRequest& request);
Result<proto::BatchResponse> rename_volumes(ShardState& state,
                                            const proto::RenameVolumesRequest& request);
Result<proto::BatchResponse> protect_volumes(ShardState& state,
                                             const proto::ProtectVolumesRequest& request);
Result<proto::BatchResponse> set_labels(ShardState& state, const proto::SetLabelsRequest& request);
Result<proto::Empty> record_usage(ShardState& state, const proto::RecordUsageRequest& request);
Result<proto::Empty> resize_ranges(ShardState& state,
                                   const proto::shard_log::ResizeRanges& request);
Result<proto::BatchResponse> rollback_volumes(ShardState& state,
                                              const proto::TargetsRequest& request);

// snapshot_commands.cc
// Not commands. `snapshot` holds the name, the creation time and the schedule, and the result also
// the volume's current version, which is then retained.
Status check_new_snapshot(const ShardState& state, VolumeId id, const std::string& name);
SnapshotState capture_snapshot(ShardState& state, VolumeId id, SnapshotState snapshot);
Result<proto::BatchResponse> create_snapshots(ShardState& state,
                                              const proto::CreateSnapshotsRequest& request);
Result<proto::BatchResponse> delete_snapshots(ShardState& state,
                                              const proto::TargetsRequest& request);
Result<proto::CreateSnapshotSetResponse> create_snapshot_set(
    ShardState& state, const proto::CreateSnapshotSetRequest& request);
Result<proto::DeleteSnapshotSetResponse> delete_snapshot_set(
    ShardState& state, const proto::DeleteSnapshotSetRequest& request);
Result<proto::PinSnapshotsResponse> pin_snapshots(ShardState& state,
                                                  const proto::PinSnapshotsRequest& request);
Result<proto::Empty> unpin_snapshots(ShardState& state,
                                     const proto::UnpinSnapshotsRequest& request);
// Removes pending unpins that the parent's shard has confirmed.
Result<proto::Empty> confirm_unpins(ShardState& state, const proto::UnpinSnapshotsRequest& request);

template <typename Request, typename Response>
struct Command {
  uint8_t type;  // Part of the log format.
  Result<Response> (*apply)(ShardState&, const Request&);
  FormatVersion required_version = kFormatVersion1;  // Below it, the command is not proposed.
};

inline constexpr Command kActivateFormat{100, activate_format};
inline constexpr Command kOpenSession{1, open_session};
inline constexpr Command kAdvanceWatermark{2, advance_watermark};
inline constexpr Command kCloseSession{3, close_session};
inline constexpr Command kAttach{4, attach_in_order};
inline constexpr Command kDetach{5, detach_in_order};
inline constexpr Command kOpenAttachment{6, open_attachment};
inline constexpr Command kReleaseLease{7, release_lease};
inline constexpr Command kExpireLeases{8, expire_leases};
inline constexpr Command kDestage{10, destage_tail};
inline constexpr Command kCompact{11, compact_runs};
inline constexpr Command kRepair{12, repair_chunk};
inline constexpr Command kMarkMissing{13, mark_missing};
inline constexpr Command kRetireNodes{14, retire_nodes};
inline constexpr Command kCreateVolumes{15, create_volumes};
inline constexpr Command kDeleteVolumes{16, delete_volumes};
inline constexpr Command kResizeVolumes{17, resize_volumes};
inline constexpr Command kRenameVolumes{18, rename_volumes};
inline constexpr Command kRollbackVolumes{19, rollback_volumes};
inline constexpr Command kCreateSnapshots{20, create_snapshots};
inline constexpr Command kDeleteSnapshots{21, delete_snapshots};
inline constexpr Command kPinSnapshots{22, pin_snapshots};
inline constexpr Command kUnpinSnapshots{23, unpin_snapshots};
inline constexpr Command kConfirmUnpins{24, confirm_unpins};
inline constexpr Command kSetVolumeLimits{25, set_volume_limits};
inline constexpr Command kFlattenVolumes{26, flatten_volumes};
inline constexpr Command kFlatten{27, advance_flattening};
inline constexpr Command kMoveAttachments{28, move_attachments};
inline constexpr Command kClaimAttachment{29, claim_attachment};
inline constexpr Command kDropUnusedRanges{30, drop_unused_ranges};
inline constexpr Command kSetClients{31, set_clients};
inline constexpr Command kStoreOwnership{32, store_ownership, kFormatVersion4};
inline constexpr Command kHandOver{33, hand_over, kFormatVersion4};
inline constexpr Command kRevokeClient{34, revoke_client, kFormatVersion4};
inline constexpr Command kCreateSnapshotSet{40, create_snapshot_set};
inline constexpr Command kDeleteSnapshotSet{41, delete_snapshot_set};
inline constexpr Command kPrepareSnapshots{42, prepare_snapshots, kFormatVersion2};
inline constexpr Command kResolveSnapshots{43, resolve_snapshots, kFormatVersion2};
inline constexpr Command kRecordBackup{44, record_backup, kFormatVersion4};
inline constexpr Command kExportVolumes{130, export_volumes, kFormatVersion4};
inline constexpr Command kImportVolumes{131, import_volumes, kFormatVersion4};
inline constexpr Command kConfirmExports{132, confirm_exports, kFormatVersion4};
inline constexpr Command kFenceMoves{133, fence_moves, kFormatVersion4};
inline constexpr Command kFlattenChildren{134, flatten_children, kFormatVersion4};
inline constexpr Command kChangeHistory{50, change_history};
inline constexpr Command kStartGeneration{51, start_generation, kFormatVersion2};
inline constexpr Command kRestorePins{52, restore_pins, kFormatVersion2};
inline constexpr Command kSeverParents{53, sever_parents, kFormatVersion2};
inline constexpr Command kRestoreParents{54, restore_parents, kFormatVersion3};
inline constexpr Command kRenumberVolumes{55, renumber_volumes, kFormatVersion5};
inline constexpr Command kRestoreRedirects{56, restore_redirects, kFormatVersion5};
inline constexpr Command kRetainSources{60, retain_sources};
inline constexpr Command kReleaseSources{61, release_sources};
inline constexpr Command kCloseRequests{70, close_requests, kFormatVersion3};
inline constexpr Command kRecordUsage{80, record_usage, kFormatVersion2};
inline constexpr Command kFlattenMaps{81, flatten_maps, kFormatVersion2};
inline constexpr Command kProtectVolumes{82, protect_volumes, kFormatVersion2};
inline constexpr Command kResizeRanges{83, resize_ranges, kFormatVersion2};
inline constexpr Command kSetLabels{84, set_labels, kFormatVersion4};

// clang-format off
inline constexpr std::tuple kAllCommands{
    kActivateFormat,
    kAdvanceWatermark,
    kAttach,
    kChangeHistory,
    kClaimAttachment,
    kCloseRequests,
    kCloseSession,
    kCompact,
    kConfirmExports,
    kConfirmUnpins,
    kCreateSnapshotSet,
    kCreateSnapshots,
    kCreateVolumes,
    kDeleteSnapshotSet,
    kDeleteSnapshots,
    kDeleteVolumes,
    kDestage,
    kDetach,
    kDropUnusedRanges,
    kExpireLeases,
    kExportVolumes,
    kFenceMoves,
    kFlatten,
    kFlattenChildren,
    kFlattenMaps,
    kFlattenVolumes,
    kHandOver,
    kImportVolumes,
    kMarkMissing,
    kMoveAttachments,
    kOpenAttachment,
    kOpenSession,
    kPinSnapshots,
    kPrepareSnapshots,
    kProtectVolumes,
    kRecordBackup,
    kRecordUsage,
    kReleaseLease,
    kReleaseSources,
    kRenameVolumes,
    kRenumberVolumes,
    kRepair,
    kResizeRanges,
    kResizeVolumes,
    kResolveSnapshots,
    kRestoreParents,
    kRestorePins,
    kRestoreRedirects,
    kRetainSources,
    kRetireNodes,
    kRevokeClient,
    kRollbackVolumes,
    kSetClients,
    kSetLabels,
    kSetVolumeLimits,
    kSeverParents,
    kStartGeneration,
    kStoreOwnership,
    kUnpinSnapshots,
};
// clang-format on

}  // namespace caldera::commands
