#pragma once

#include "protocol/map.pb.h"
#include "protocol/shard.pb.h"
#include "rpc/message.h"
#include "rpc/method.h"
#include "runtime/clock.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::OpenSessionRequest, proto::OpenSessionResponse> kOpenSession{
    200};
inline constexpr rpc::Method<proto::RenewSessionRequest, proto::RenewSessionResponse> kRenewSession{
    201};
inline constexpr rpc::Method<proto::CloseSessionRequest, proto::Empty> kCloseSession{202};
inline constexpr rpc::Method<proto::OpenAttachmentRequest, proto::OpenAttachmentResponse>
    kOpenAttachment{203};
inline constexpr rpc::Method<proto::ReleaseLeaseRequest, proto::Empty> kReleaseLease{204};
inline constexpr rpc::RawMethod kCommit{205};  // See commit_message.h.
inline constexpr rpc::Method<proto::LoadMapRequest, proto::MapRoot> kLoadMap{206};
inline constexpr rpc::Method<proto::LoadMapRequest, proto::MapHeader> kLoadMapHeader{207};
inline constexpr rpc::Method<proto::LoadRangeRequest, proto::LoadRangeResponse> kLoadRange{208};
inline constexpr rpc::Method<proto::DestageRequest, proto::DestageResponse> kDestage{209};
inline constexpr rpc::Method<proto::CompactRequest, proto::Empty> kCompact{210};
inline constexpr rpc::Method<proto::RepairRequest, proto::Empty> kRepair{211};
inline constexpr rpc::Method<proto::FindGarbageRequest, proto::FindGarbageResponse> kFindGarbage{
    212};
inline constexpr rpc::Method<proto::ListReferencesRequest, proto::ListReferencesResponse>
    kListReferences{213};
// The leader scans for one listing at a time, so a repeated request would only lengthen its queue.
inline constexpr Duration kListReferencesTimeout = 10s;
inline constexpr rpc::Method<proto::ReportMissingRequest, proto::ReportMissingResponse>
    kReportMissing{214};
inline constexpr rpc::Method<proto::ClaimAttachmentRequest, proto::Empty> kClaimAttachment{215};
inline constexpr rpc::Method<proto::StoreOwnershipRequest, proto::Empty> kStoreOwnership{216};
inline constexpr rpc::Method<proto::FlattenRequest, proto::Empty> kFlatten{230};

}  // namespace caldera::methods
