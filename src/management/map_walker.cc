#include "management/map_walker.h"

#include "management/concurrent_tasks.h"
#include "management/requests.h"
#include "protocol/map_loader.h"

namespace caldera::management {
namespace {

constexpr size_t kConcurrentMapCount = 16;

Task<Status> visit_chunks(const proto::MapRoot& root,
                          const google::protobuf::RepeatedPtrField<proto::Chunk>& chunks,
                          const MapVisitor& visitor) {
  for (const proto::Chunk& message : chunks) {
    CO_ASSIGN_OR_RETURN(Chunk chunk, from_proto(message));
    co_await visitor.visit_chunk(root, std::move(chunk));
  }
  co_return Status();
}

Task<Status> walk_map(Context context, ShardId shard, uint64_t map, const MapVisitor& visitor) {
  proto::LoadMapRequest map_request;
  map_request.set_map(map);
  CO_ASSIGN_OR_RETURN(
      const proto::MapRoot root,
      co_await load_map_root(context.cluster, shard, map_request, context.get_retry_options()));
  CO_RETURN_IF_ERROR(visitor.visit_root(root));
  CO_RETURN_IF_ERROR(co_await visit_chunks(root, root.tail_chunks(), visitor));
  for (const uint64_t range_index : root.range_indexes()) {
    proto::LoadRangeRequest request;
    request.set_map(map);
    request.set_range_index(range_index);
    CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await load_map_range(context.cluster, shard, request, context.get_retry_options()));
    CO_RETURN_IF_ERROR(co_await visit_chunks(root, response.range().chunks(), visitor));
  }
  co_return Status();
}

Task<Status> walk_map_unless_dropped(Context context, ShardId shard, uint64_t map,
                                     const MapVisitor& visitor) {
  const Status status = co_await walk_map(context, shard, map, visitor);
  co_return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

}  // namespace

Task<Status> walk_maps(Context context, ShardId shard, MapVisitor visitor) {
  std::vector<uint64_t> maps;
  CO_RETURN_IF_ERROR(co_await read_pages(
      context, shard, methods::kListMaps, {},
      [&](const auto& page) { maps.insert(maps.end(), page.maps().begin(), page.maps().end()); }));
  co_return co_await run_for_each_item(maps, kConcurrentMapCount, [&](uint64_t map) {
    return walk_map_unless_dropped(context, shard, map, visitor);
  });
}

}  // namespace caldera::management
