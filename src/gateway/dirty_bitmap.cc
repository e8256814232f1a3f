#include "gateway/dirty_bitmap.h"

#include <algorithm>

#include "protocol/redirected_calls.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

// Bounds the map entries that one request compares, and so the delay of other volumes' requests.
constexpr uint64_t kMaxComparedBlockCount = 32768;

Task<Result<std::vector<ComparedExtent>>> compare_snapshots(MovableSnapshot& base,
                                                            MovableSnapshot& target,
                                                            uint64_t first_block,
                                                            uint64_t end_block) {
  // Only views from the same side of a flattening agree on the writes that they share.
  CO_RETURN_IF_ERROR(co_await base.observe_flattening());
  CO_RETURN_IF_ERROR(co_await target.observe_flattening());
  co_return co_await target.compare_with(&base, first_block, end_block);
}

// Finds one snapshot in whichever shard has its volume.
struct SnapshotLookup {
  Task<Result<MapReference>> load_reference() {
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_with_redirects(
                                                 cluster, shard, methods::kGetSnapshots, request));
    CO_RETURN_IF_ERROR(from_item_status(response.statuses(0)));
    const proto::SnapshotInfo& info = response.snapshots(0);
    const MapReference reference = from_proto(info.reference());
    const MapReference current_origin = info.has_origin() ? from_proto(info.origin()) : reference;
    if (origin.value_or(current_origin) != current_origin) {
      co_return make_error(ErrorCode::kNotFound, "'{}' is now the name of a different snapshot",
                           info.name());
    }
    origin = current_origin;
    shard = reference.shard;
    co_return reference;
  }

  ClusterClient& cluster;
  ShardId shard;
  proto::TargetsRequest request;
  std::optional<MapReference> origin;  // From the first response.
};

Task<Result<std::shared_ptr<MovableSnapshot>>> open_snapshot(const Volume& volume,
                                                             std::string name) {
  MapContext& maps = volume.get_map_context();
  auto lookup = std::make_shared<SnapshotLookup>(maps.io.cluster, volume.get_shard());
  proto::Target& target = *lookup->request.add_targets();
  target.set_volume(volume.get_description().volume());
  target.set_snapshot(std::move(name));
  return MovableSnapshot::open_snapshot(maps, [lookup] { return lookup->load_reference(); });
}

}  // namespace

Task<Result<DirtyBitmap>> DirtyBitmap::open(const Volume& volume, std::string base_snapshot) {
  const proto::OpenAttachmentResponse& description = volume.get_description();
  if (!description.has_snapshot_version()) {
    co_return make_error(ErrorCode::kNotFound,
                         "volume '{}' has no dirty bitmaps: attach a snapshot", description.name());
  }
  const std::string target_snapshot = description.name().substr(description.name().rfind('@') + 1);
  DirtyBitmap bitmap;
  CO_ASSIGN_OR_RETURN(bitmap.base_, co_await open_snapshot(volume, std::move(base_snapshot)));
  CO_ASSIGN_OR_RETURN(bitmap.target_, co_await open_snapshot(volume, target_snapshot));
  co_return bitmap;
}

Task<Result<std::vector<nbd::DirtyExtent>>> DirtyBitmap::get_extents(uint64_t offset,
                                                                     uint64_t length) {
  const uint64_t first_block = offset / kBlockSize;
  const uint64_t end_block =
      std::min(first_block + kMaxComparedBlockCount, divide_round_up(offset + length, kBlockSize));
  const auto compared = co_await compare_snapshots(*base_, *target_, first_block, end_block);
  // The base has been deleted, so any block may differ from it.
  if (has_error(compared, ErrorCode::kNotFound)) {
    co_return std::vector<nbd::DirtyExtent>{{.length = length, .is_dirty = true}};
  }
  CO_RETURN_IF_ERROR(compared);
  std::vector<nbd::DirtyExtent> extents;
  for (const ComparedExtent& extent : *compared) {
    const uint64_t start = std::max(offset, extent.first_block * kBlockSize);
    extents.push_back({extent.end_block * kBlockSize - start, extent.is_changed});
  }
  co_return extents;
}

}  // namespace caldera
