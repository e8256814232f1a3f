#pragma once

#include "base/result.h"
#include "protocol/volume.pb.h"
#include "rpc/method.h"

namespace caldera {

template <typename T>
proto::ItemStatus to_item_status(const Result<T>& result) {
  proto::ItemStatus message;
  if (!result) {
    message.set_error_code(std::to_underlying(result.error().code));
    message.set_message(result.error().message);
  }
  return message;
}

inline Status from_item_status(const proto::ItemStatus& message) {
  if (message.error_code() == 0) {
    return {};
  }
  return std::unexpected(Error{decode_error_code(message.error_code()), message.message()});
}

inline Status check_unprotected(std::string_view volume_name, bool is_protected) {
  if (is_protected) {
    return make_error(ErrorCode::kConflict,
                      "volume '{0}' is protected from deletion: run 'caldera volume unprotect {0}'",
                      volume_name);
  }
  return {};
}

namespace methods {

inline constexpr rpc::Method<proto::CreateVolumesRequest, proto::BatchResponse> kCreateVolumes{500};
inline constexpr rpc::Method<proto::DeleteVolumesRequest, proto::BatchResponse> kDeleteVolumes{501};
inline constexpr rpc::Method<proto::GetVolumesRequest, proto::GetVolumesResponse> kGetVolumes{502};
inline constexpr rpc::Method<proto::ListVolumesRequest, proto::ListVolumesResponse> kListVolumes{
    503};
inline constexpr rpc::Method<proto::ResizeVolumesRequest, proto::BatchResponse> kResizeVolumes{504};
inline constexpr rpc::Method<proto::RenameVolumesRequest, proto::BatchResponse> kRenameVolumes{505};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kRollbackVolumes{506};
inline constexpr rpc::Method<proto::CreateSnapshotsRequest, proto::BatchResponse> kCreateSnapshots{
    507};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kDeleteSnapshots{508};
inline constexpr rpc::Method<proto::TargetsRequest, proto::GetSnapshotsResponse> kGetSnapshots{509};
inline constexpr rpc::Method<proto::ListSnapshotsRequest, proto::ListSnapshotsResponse>
    kListSnapshots{510};
inline constexpr rpc::Method<proto::PinSnapshotsRequest, proto::PinSnapshotsResponse> kPinSnapshots{
    511};
inline constexpr rpc::Method<proto::UnpinSnapshotsRequest, proto::Empty> kUnpinSnapshots{512};
inline constexpr rpc::Method<proto::AttachRequest, proto::AttachResponse> kAttach{513};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kDetach{514};
inline constexpr rpc::Method<proto::GetShardStatisticsRequest, proto::ShardStatistics>
    kGetShardStatistics{515};
inline constexpr rpc::Method<proto::ListMapsRequest, proto::ListMapsResponse> kListMaps{516};
inline constexpr rpc::Method<proto::RetireNodesRequest, proto::BatchResponse> kRetireNodes{517};
inline constexpr rpc::Method<proto::SetVolumeLimitsRequest, proto::Empty> kSetVolumeLimits{518};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kFlattenVolumes{530};
inline constexpr rpc::Method<proto::MoveAttachmentsRequest, proto::BatchResponse> kMoveAttachments{
    531};
inline constexpr rpc::Method<proto::ClientRequest, proto::BatchResponse> kHandOver{532};
inline constexpr rpc::Method<proto::ClientRequest, proto::BatchResponse> kRevokeClient{533};
inline constexpr rpc::Method<proto::ProtectVolumesRequest, proto::BatchResponse> kProtectVolumes{
    583};
inline constexpr rpc::Method<proto::SetLabelsRequest, proto::BatchResponse> kSetLabels{584};

}  // namespace methods
}  // namespace caldera
