#include "management/missing_parents.h"

#include <algorithm>
#include <map>

#include "management/requests.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/map_types.h"
#include "protocol/shard_methods.h"

namespace caldera::management {
namespace {

using MapKey = std::pair<ShardId, MapId>;

// Returns an empty header if `map` does not exist.
Task<Result<proto::MapHeader>> load_header(Context context, ShardId shard, MapId map) {
  proto::LoadMapRequest request;
  request.set_map(map.value);
  auto header = co_await call_shard(context, shard, methods::kLoadMapHeader, request);
  if (has_error(header, ErrorCode::kNotFound)) {
    co_return proto::MapHeader();
  }
  co_return header;
}

}  // namespace

Task<Result<std::set<MapKey>>> find_maps_with_missing_parent(Context context) {
  std::map<MapReference, std::vector<MapKey>> children_by_parent;
  for (const ShardId shard : context.cluster.get_shards()) {
    CO_RETURN_IF_ERROR(
        co_await read_pages(context, shard, methods::kListLinks, {}, [&](const auto& page) {
          for (const proto::ParentLink& link : page.links()) {
            if (const MapReference parent = from_proto(link.parent()); !parent.is_severed()) {
              children_by_parent[parent].emplace_back(shard, MapId(link.map()));
            }
          }
        }));
  }
  std::set<MapKey> maps;
  for (const auto& [parent, children] : children_by_parent) {
    CO_ASSIGN_OR_RETURN(const auto header, co_await load_header(context, parent.shard, parent.map));
    if (std::ranges::count(header.snapshot_versions(), parent.version.value) != 0) {
      continue;
    }
    // A deletion or a flattening may have released the parent since the listing.
    for (const auto& [shard, map] : children) {
      CO_ASSIGN_OR_RETURN(const auto child, co_await load_header(context, shard, map));
      if (from_proto(child.parent()) == parent) {
        maps.emplace(shard, map);
      }
    }
  }
  co_return maps;
}

}  // namespace caldera::management
