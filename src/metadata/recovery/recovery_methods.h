#pragma once

#include "metadata/recovery/cluster_summary.pb.h"
#include "metadata/recovery/history_log.pb.h"
#include "metadata/recovery/move_recovery.pb.h"
#include "metadata/recovery/recovery.pb.h"
#include "protocol/volume.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Of any group.
inline constexpr rpc::Method<proto::ReadGroupStateRequest, proto::ReadGroupStateResponse>
    kReadGroupState{701};
inline constexpr rpc::Method<proto::StartGenerationRequest, proto::Empty> kStartGeneration{702};

// Of one metadata node, without a quorum. Release 0.2.0 lacks them.
inline constexpr rpc::Method<proto::Empty, proto::ClusterSummary> kGetClusterSummary{720};
inline constexpr rpc::Method<proto::ReserveGenerationRequest, proto::Empty> kReserveGeneration{721};
inline constexpr rpc::Method<proto::RenewGenerationRequest, proto::Empty> kRenewGeneration{722};

// Of the cluster group.
inline constexpr rpc::Method<proto::BeginRecoveryRequest, proto::Empty> kBeginRecovery{703};
inline constexpr rpc::Method<proto::ChangeHistoryRequest, proto::Empty> kChangeClusterHistory{704};
// Lets a cluster on blank disks serve, and succeeds once that is committed. Release 0.2.0 lacks it.
inline constexpr rpc::Method<proto::Empty, proto::Empty> kFormCluster{723};

// Of a shard.
inline constexpr rpc::Method<proto::ChangeHistoryRequest, proto::Empty> kChangeShardHistory{705};
inline constexpr rpc::Method<proto::ListLinksRequest, proto::ListLinksResponse> kListLinks{706};
inline constexpr rpc::Method<proto::ParentLinks, proto::ParentLinks> kRestorePins{707};
inline constexpr rpc::Method<proto::ParentLinks, proto::Empty> kSeverParents{708};
// Release 0.2.0 lacks these.
inline constexpr rpc::Method<proto::ParentLinks, proto::Empty> kRestoreParents{709};
inline constexpr rpc::Method<proto::GetRecoverySourceRequest, proto::RecoverySourceIndex>
    kGetRecoverySource{710};
// Release 0.4.0 lacks these.
inline constexpr rpc::Method<proto::ListMovesRequest, proto::ListMovesResponse> kListMoves{711};
inline constexpr rpc::Method<proto::RenumberVolumesRequest, proto::BatchResponse> kRenumberVolumes{
    712};
inline constexpr rpc::Method<proto::RestoreRedirectsRequest, proto::Empty> kRestoreRedirects{713};

}  // namespace caldera::methods
