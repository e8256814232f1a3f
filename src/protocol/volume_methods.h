#pragma once

#include "base/result.h"
#include "protocol/volume.pb.h"
#include "rpc/method.h"

namespace caldera {

inline proto::ItemStatus to_item_status(const Status& status) {
  proto::ItemStatus message;
  if (!status) {
    message.set_error_code(std::to_underlying(status.error().code));
    message.set_message(status.error().message);
  }
  return message;
}

inline Status from_item_status(const proto::ItemStatus& message) {
  if (message.error_code() == 0) {
    return {};
  }
  return std::unexpected(Error{static_cast<ErrorCode>(message.error_code()), message.message()});
}

namespace methods {

inline constexpr rpc::Method<proto::CreateVolumesRequest, proto::BatchResponse> kCreateVolumes{
    500, "create_volumes"};
inline constexpr rpc::Method<proto::DeleteVolumesRequest, proto::BatchResponse> kDeleteVolumes{
    501, "delete_volumes"};
inline constexpr rpc::Method<proto::GetVolumesRequest, proto::GetVolumesResponse> kGetVolumes{
    502, "get_volumes"};
inline constexpr rpc::Method<proto::ListVolumesRequest, proto::ListVolumesResponse> kListVolumes{
    503, "list_volumes"};
inline constexpr rpc::Method<proto::ResizeVolumesRequest, proto::BatchResponse> kResizeVolumes{
    504, "resize_volumes"};
inline constexpr rpc::Method<proto::RenameVolumesRequest, proto::BatchResponse> kRenameVolumes{
    505, "rename_volumes"};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kRollbackVolumes{
    506, "rollback_volumes"};
inline constexpr rpc::Method<proto::CreateSnapshotsRequest, proto::CreateSnapshotsResponse>
    kCreateSnapshots{507, "create_snapshots"};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kDeleteSnapshots{
    508, "delete_snapshots"};
inline constexpr rpc::Method<proto::TargetsRequest, proto::GetSnapshotsResponse> kGetSnapshots{
    509, "get_snapshots"};
inline constexpr rpc::Method<proto::ListSnapshotsRequest, proto::ListSnapshotsResponse>
    kListSnapshots{510, "list_snapshots"};
inline constexpr rpc::Method<proto::PinSnapshotsRequest, proto::PinSnapshotsResponse> kPinSnapshots{
    511, "pin_snapshots"};
inline constexpr rpc::Method<proto::UnpinSnapshotsRequest, proto::Empty> kUnpinSnapshots{
    512, "unpin_snapshots"};
inline constexpr rpc::Method<proto::AttachRequest, proto::AttachResponse> kAttach{513, "attach"};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kDetach{514, "detach"};
inline constexpr rpc::Method<proto::GetShardStatisticsRequest, proto::ShardStatistics>
    kGetShardStatistics{515, "get_shard_statistics"};
inline constexpr rpc::Method<proto::ListMapsRequest, proto::ListMapsResponse> kListMaps{
    516, "list_maps"};
inline constexpr rpc::Method<proto::RetireNodesRequest, proto::BatchResponse> kRetireNodes{
    517, "retire_nodes"};
inline constexpr rpc::Method<proto::SetVolumeLimitsRequest, proto::Empty> kSetVolumeLimits{
    518, "set_volume_limits"};
inline constexpr rpc::Method<proto::TargetsRequest, proto::BatchResponse> kFlattenVolumes{
    530, "flatten_volumes"};
inline constexpr rpc::Method<proto::MoveAttachmentsRequest, proto::BatchResponse> kMoveAttachments{
    531, "move_attachments"};

}  // namespace methods
}  // namespace caldera
