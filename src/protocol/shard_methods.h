#pragma once

#include "protocol/map.pb.h"
#include "protocol/shard.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::OpenSessionRequest, proto::OpenSessionResponse> kOpenSession{
    200, "open_session"};
inline constexpr rpc::Method<proto::RenewSessionRequest, proto::RenewSessionResponse> kRenewSession{
    201, "renew_session"};
inline constexpr rpc::Method<proto::CloseSessionRequest, proto::Empty> kCloseSession{
    202, "close_session"};
inline constexpr rpc::Method<proto::OpenAttachmentRequest, proto::OpenAttachmentResponse>
    kOpenAttachment{203, "open_attachment"};
inline constexpr rpc::Method<proto::ReleaseHoldRequest, proto::Empty> kReleaseHold{204,
                                                                                   "release_hold"};
inline constexpr rpc::Method<proto::CommitRequest, proto::CommitResponse> kCommit{205, "commit"};
inline constexpr rpc::Method<proto::LoadMapRequest, proto::MapRoot> kLoadMap{206, "load_map"};
inline constexpr rpc::Method<proto::LoadMapRequest, proto::MapHeader> kLoadMapHeader{
    207, "load_map_header"};
inline constexpr rpc::Method<proto::LoadRangeRequest, proto::LoadRangeResponse> kLoadRange{
    208, "load_range"};
inline constexpr rpc::Method<proto::DestageRequest, proto::DestageResponse> kDestage{209,
                                                                                     "destage"};
inline constexpr rpc::Method<proto::CompactRequest, proto::Empty> kCompact{210, "compact"};
inline constexpr rpc::Method<proto::RepairRequest, proto::Empty> kRepair{211, "repair"};
inline constexpr rpc::Method<proto::FindGarbageRequest, proto::FindGarbageResponse> kFindGarbage{
    212, "find_garbage"};
inline constexpr rpc::Method<proto::ListReferencesRequest, proto::ListReferencesResponse>
    kListReferences{213, "list_references"};
inline constexpr rpc::Method<proto::ReportMissingRequest, proto::Empty> kReportMissing{
    214, "report_missing"};
inline constexpr rpc::Method<proto::FlattenRequest, proto::Empty> kFlatten{230, "flatten"};

}  // namespace caldera::methods
