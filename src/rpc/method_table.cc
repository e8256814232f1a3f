#include "rpc/method_table.h"

#include <array>

namespace caldera::rpc {
namespace {

constexpr RoleSet kNoOtherRole = 0;
constexpr RoleSet kStorage = to_role_set(Role::kStorage);
constexpr RoleSet kGateway = to_role_set(Role::kGateway);
constexpr RoleSet kWorker = to_role_set(Role::kWorker);

// By ascending identifier. A row without roles is for administrators and metadata nodes alone.
constexpr auto kRules = std::to_array<MethodRule>({
    {1, "GetCounters", kNoOtherRole, kAnyRole},
    {2, "KeepAlive", kAnyRole, kAnyRole},
    {3, "GetRevocations", kNoOtherRole, kAnyRole},
    {4, "Ping", kAnyRole, kAnyRole},

    {100, "Append", kGateway, kStorage},
    {101, "Put", kGateway | kWorker, kStorage},
    {102, "Read", kGateway | kWorker, kStorage},
    {103, "Delete", kNoOtherRole, kStorage},
    {104, "Verify", kGateway | kWorker, kStorage},
    {105, "ListFragments", kNoOtherRole, kStorage},
    {106, "GetDiskState", kNoOtherRole, kStorage},
    {120, "ClaimHistory", kNoOtherRole, kStorage},

    {200, "OpenSession", kGateway | kWorker},
    {201, "RenewSession", kGateway | kWorker},
    {202, "CloseSession", kGateway | kWorker},
    {203, "OpenAttachment", kGateway},
    {204, "ReleaseLease", kGateway},
    {205, "Commit", kGateway},
    {206, "LoadMap", kGateway | kWorker},
    {207, "LoadMapHeader", kGateway | kWorker},
    {208, "LoadRange", kGateway | kWorker},
    {209, "Destage", kGateway | kWorker},
    {210, "Compact", kWorker},
    {211, "Repair", kWorker},
    {212, "FindGarbage", kStorage},
    {213, "ListReferences", kStorage},
    {214, "ReportMissing", kStorage},
    {215, "ClaimAttachment", kGateway},
    {216, "StoreOwnership", kGateway},
    {219, "ConfirmSession", kGateway},
    {220, "CheckHolder", kGateway},
    {221, "ReplaceHolder", kGateway},
    {230, "Flatten", kWorker},
    {240, "RetainSources", kGateway | kWorker},
    {241, "FindSources", kGateway | kWorker},
    {242, "FindChunksWithoutSources"},

    {300, "GetClusterView", kAnyRole},
    {301, "RegisterStorageNode", kStorage},
    {302, "StorageHeartbeat", kStorage},
    {303, "ServiceHeartbeat", kGateway | kWorker},
    {304, "FindVolumes"},
    {305, "ChangeVolumes"},
    {306, "GetMembership"},
    {307, "DrainNodes"},
    {308, "RemoveNodes"},
    {309, "SetGroupLayouts"},
    {310, "GetGroupHealth"},
    {320, "CancelDrain"},
    {321, "SetMaintenance"},
    {322, "SetRebalance"},
    {323, "AnnounceLeader"},
    {340, "SettleGroup"},
    {341, "SetSchedule"},
    {342, "DeleteSchedule"},
    {343, "ListSchedules"},
    {344, "GetWallTime"},
    {345, "PollBackups", kWorker},
    {346, "GetBackupActivity"},
    {350, "RecordAttempt"},
    {351, "ReserveRequestIndex"},
    {352, "CloseRequests"},
    {353, "RemoveNodesWithSources"},
    {360, "GetLastMove"},
    {361, "RemoveShard"},
    {370, "RevokeCredentials"},
    {380, "CreateApiToken"},
    {381, "RevokeApiToken"},
    {382, "ListApiTokens"},
    {390, "ActivateClusterFormat"},
    {391, "ActivateShardFormat"},
    {392, "SetVolumeGroup"},
    {393, "ListVolumeGroups"},
    {394, "PrepareSnapshots"},
    {395, "ConfirmSnapshots"},
    {396, "ResolveSnapshots"},
    {397, "FindTrashNames"},

    {400, "DeliverMessages"},
    {401, "SendCheckpointPiece"},
    {402, "WatchPeer"},
    {403, "GetHostReport"},
    {404, "DeclareLost"},
    {405, "MeasureLinks"},
    {406, "ForwardVote"},
    {407, "ReportSilence"},
    {410, "ForwardRequest", kAnyRole},
    {411, "CheckReachability", kStorage},

    {500, "CreateVolumes"},
    {501, "DeleteVolumes"},
    {502, "GetVolumes"},
    {503, "ListVolumes"},
    {504, "ResizeVolumes"},
    {505, "RenameVolumes"},
    {506, "RollbackVolumes"},
    {507, "CreateSnapshots"},
    {508, "DeleteSnapshots"},
    {509, "GetSnapshots", kGateway | kWorker},
    {510, "ListSnapshots"},
    {511, "PinSnapshots"},
    {512, "UnpinSnapshots"},
    {513, "Attach"},
    {514, "Detach"},
    {515, "GetShardStatistics"},
    {516, "ListMaps"},
    {517, "RetireNodes"},
    {518, "SetVolumeLimits"},
    {530, "FlattenVolumes"},
    {531, "MoveAttachments"},
    {532, "HandOver"},
    {533, "RevokeClient"},
    {540, "CreateSnapshotSet"},
    {541, "DeleteSnapshotSet"},
    {542, "FindSnapshotSet"},
    {545, "ListBackupStates"},
    {546, "RecordBackup", kWorker},
    {550, "ExportVolumes"},
    {551, "ImportVolumes"},
    {552, "FenceMoves"},
    {553, "FlattenChildren"},
    {554, "GetMoveSpace"},
    {580, "ListUsage"},
    {581, "RecordUsage", kWorker},
    {582, "ListHiddenVersions"},
    {583, "ProtectVolumes"},
    {584, "SetLabels"},
    {590, "WaitForWitnesses"},

    {600, "PollJob", kWorker},
    {601, "ListFlattenJobs", kWorker},
    {650, "GetVolumeActivity", kNoOtherRole, kGateway},
    {651, "MeasureStorageNodes"},

    {700, "GetHistoryStatus"},
    {701, "ReadGroupState"},
    {702, "StartGeneration"},
    {703, "BeginRecovery"},
    {704, "ChangeClusterHistory"},
    {705, "ChangeShardHistory"},
    {706, "ListLinks"},
    {707, "RestorePins"},
    {708, "SeverParents"},
    {709, "RestoreParents"},
    {710, "GetRecoverySource"},
    {711, "ListMoves"},
    {712, "RenumberVolumes"},
    {713, "RestoreRedirects"},
    {720, "GetClusterSummary"},
    {721, "ReserveGeneration"},
    {722, "RenewGeneration"},
    {723, "FormCluster"},
    {730, "GetKnownStorageNodes"},
    {731, "ProbeWitnesses"},
    {739, "ProbeWitnessQuorum"},
});

constexpr auto kRulesById = [] {
  std::array<const MethodRule*, kRules.back().id + 1> rules{};
  for (const MethodRule& rule : kRules) {
    rules.at(rule.id) = &rule;
  }
  return rules;
}();

const MethodRule* find_rule(uint16_t method_id) {
  return method_id < kRulesById.size() ? kRulesById[method_id] : nullptr;
}

}  // namespace

std::span<const MethodRule> list_method_rules() { return kRules; }

RoleSet get_caller_roles(uint16_t method_id) {
  const MethodRule* const rule = find_rule(method_id);
  return rule == nullptr ? 0 : kPrivilegedRoles | rule->other_callers;
}

RoleSet get_server_roles(uint16_t method_id) {
  const MethodRule* const rule = find_rule(method_id);
  return kPrivilegedRoles | (rule == nullptr ? kNoOtherRole : rule->other_servers);
}

Error make_denial_error(uint16_t method_id, Role role) {
  const MethodRule* const rule = find_rule(method_id);
  return {ErrorCode::kPermissionDenied,
          rule == nullptr
              ? fmt::format("method_id {} has no row in rpc/method_table.cc", method_id)
              : fmt::format("permission denied: credentials with the role {} may not call {}. "
                            "Commands need those of 'caldera credentials create NAME --role admin "
                            "--dir DIR'",
                            format_role(role), rule->name)};
}

}  // namespace caldera::rpc
