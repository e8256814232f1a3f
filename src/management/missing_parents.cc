#include "management/missing_parents.h"

#include <algorithm>
#include <map>

#include "management/concurrent_tasks.h"
#include "management/requests.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/map_types.h"
#include "protocol/shard_methods.h"

namespace caldera::management {
namespace {

using MapKey = std::pair<ShardId, MapId>;

constexpr size_t kConcurrentParentCount = 256;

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

// Adds `children` to `maps` if `parent` does not exist.
Task<Status> check_parent(Context context, MapReference parent, const std::vector<MapKey>& children,
                          std::set<MapKey>& maps) {
  CO_ASSIGN_OR_RETURN(const auto header, co_await load_header(context, parent.shard, parent.map));
  if (std::ranges::count(header.snapshot_versions(), parent.version.value) != 0) {
    co_return Status();
  }
  // A deletion or a flattening may have released the parent since the listing.
  for (const auto& [shard, map] : children) {
    CO_ASSIGN_OR_RETURN(const auto child, co_await load_header(context, shard, map));
    if (from_proto(child.parent()) == parent) {
      maps.emplace(shard, map);
    }
  }
  co_return Status();
}

std::set<MapReference> list_pinned_versions(const ClusterReports& reports) {
  std::set<MapReference> pinned_versions;
  for (const proto::ShardStatistics& shard : reports.shards) {
    for (const proto::MapReference& version : shard.parents().pinned()) {
      pinned_versions.insert(from_proto(version));
    }
  }
  return pinned_versions;
}

bool has_unpinned_parent(const ClusterReports& reports,
                         const std::set<MapReference>& pinned_versions) {
  return std::ranges::any_of(reports.shards, [&](const proto::ShardStatistics& shard) {
    return std::ranges::any_of(shard.parents().required(), [&](const proto::MapReference& parent) {
      return !pinned_versions.contains(from_proto(parent));
    });
  });
}

}  // namespace

Task<Result<std::set<MapKey>>> find_maps_with_missing_parent(
    Context context, std::set<MapReference> known_versions) {
  std::map<MapReference, std::vector<MapKey>> children_by_parent;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kListLinks, {}, [&, shard](const auto& page) {
      for (const proto::ParentLink& link : page.links()) {
        if (const MapReference parent = from_proto(link.parent());
            !parent.is_severed() && !known_versions.contains(parent)) {
          children_by_parent[parent].emplace_back(shard, MapId(link.map()));
        }
      }
    });
  }));
  std::set<MapKey> maps;
  CO_RETURN_IF_ERROR(co_await run_for_each_item(
      children_by_parent, kConcurrentParentCount,
      [&](const auto& entry) { return check_parent(context, entry.first, entry.second, maps); }));
  co_return maps;
}

Task<> assess_missing_parents(Context context, const ClusterReports& reports,
                              ClusterStatus& status) {
  const std::set<MapReference> pinned_versions = list_pinned_versions(reports);
  if (status.health == Health::kUnavailable || !has_unpinned_parent(reports, pinned_versions)) {
    co_return;
  }
  // The shards have answered at different times, so the lists alone prove no loss.
  context.deadline = std::min(context.deadline, get_time() + context.query_timeout);
  const auto maps = co_await find_maps_with_missing_parent(context, pinned_versions);
  if (!maps) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("The parents of the clones could not be verified ({}). Run 'caldera check'.",
                    maps.error()));
  } else if (!maps->empty()) {
    status.tolerated_data_failure_count = 0;
    add_problem(status, Health::kUnavailable,
                fmt::format("Data is lost: {} clones inherit from a version that no longer exists. "
                            "Run 'caldera check' to list the affected volumes and snapshots.",
                            maps->size()));
  }
}

}  // namespace caldera::management
