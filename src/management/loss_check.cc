#include "management/loss_check.h"

#include <algorithm>
#include <map>
#include <set>

#include "blockmap/map_view.h"
#include "management/concurrent_tasks.h"
#include "management/map_walker.h"
#include "management/missing_parents.h"
#include "management/targets.h"
#include "protocol/shard_methods.h"

namespace caldera::management {
namespace {

constexpr size_t kMapCacheSize = 64 * kMiB;
constexpr uint64_t kStepBlockCount = kGiB / kBlockSize;  // Bounds the map entries in memory.
constexpr size_t kConcurrentHeaderCount = 256;
constexpr int kMaxScanAttemptCount = 8;
constexpr Duration kRescanDelay = 200ms;

// In format version 1 a disk returns under a new identifier, and still serves reads for its retired
// one.
auto list_unreadable_nodes(const ClusterClient& cluster, const InventoryDefects& defects) {
  std::set<Address> reachable_addresses;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (!defects.unreachable_nodes.contains(id) && node.info.is_up()) {
      reachable_addresses.insert(node.address);
    }
  }
  auto nodes = defects.unreachable_nodes;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.state() == proto::NODE_STATE_RETIRED &&
        reachable_addresses.contains(node.address)) {
      nodes.erase(id);
    }
  }
  return nodes;
}

class LossCheck {
 public:
  LossCheck(Context context, const InventoryDefects& defects, size_t max_range_count,
            CheckReport& report)
      : context_(context),
        defects_(defects),
        remaining_range_count_(max_range_count),
        report_(report),
        io_(context.cluster) {
    io_.reader.get_stripe_reader().exclude_nodes(list_unreadable_nodes(context.cluster, defects));
  }

  Task<Status> run() {
    CO_RETURN_IF_ERROR(co_await run_for_each_shard(
        context_, [this](ShardId shard) { return find_suspect_maps(shard); }));
    CO_ASSIGN_OR_RETURN(maps_with_missing_parent_,
                        co_await find_maps_with_missing_parent(context_));
    if (suspect_maps_.empty() && maps_with_missing_parent_.empty()) {
      co_return Status();
    }
    std::map<ShardId, std::vector<Disk>> disks_by_shard;
    CO_RETURN_IF_ERROR(co_await run_for_each_shard(
        context_, [&](ShardId shard) { return list_disks(shard, disks_by_shard[shard]); }));
    std::vector<Disk> disks;
    for (auto& [shard, shard_disks] : disks_by_shard) {
      std::ranges::move(shard_disks, std::back_inserter(disks));
    }
    CO_RETURN_IF_ERROR(
        co_await run_for_each_item(disks, kConcurrentHeaderCount,
                                   [this](const Disk& disk) { return prefetch_ancestors(disk); }));
    std::ranges::partition(disks, [](const Disk& disk) { return !disk.snapshot; });
    for (const Disk& disk : disks) {
      co_await check_disk(disk);
    }
    co_return Status();
  }

 private:
  using MapKey = std::pair<ShardId, MapId>;

  struct Disk {
    std::string volume;
    std::optional<std::string> snapshot;
    MapReference map;  // The version applies to a snapshot only.
    uint64_t size_bytes = 0;
  };

  bool is_suspect(const StripeRequest& object) const {
    FragmentMask unusable = object.get_missing_fragments();
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      if (defects_.unreachable_nodes.contains(object.get_node(index)) ||
          defects_.fragments.contains(object.get_fragment_id(index))) {
        unusable |= to_fragment_mask(index);
      }
    }
    return count_fragments(unusable) > kParityFragmentCount;
  }

  Task<Status> find_suspect_maps(ShardId shard) {
    proto::GetShardStatisticsRequest request;
    for (const NodeId node : defects_.unreachable_nodes) {
      request.add_down_nodes(node.value);
    }
    CO_ASSIGN_OR_RETURN(
        const auto statistics,
        co_await call_shard(context_, shard, methods::kGetShardStatistics, request));
    if (statistics.lost_object_count() == 0 &&
        statistics.max_lost_fragment_count() + defects_.node_count <= kParityFragmentCount) {
      co_return Status();
    }
    co_return co_await walk_maps(context_, shard,
                                 {std::bind_front(&LossCheck::examine_root, this, shard),
                                  std::bind_front(&LossCheck::examine_chunk, this, shard)});
  }

  Status examine_root(ShardId shard, const proto::MapRoot& root) {
    if (root.header().has_parent() && from_proto(root.header().parent()).is_severed()) {
      suspect_maps_.emplace(shard, MapId(root.header().map()));
    }
    for (const proto::Segment& message : root.segments()) {
      ASSIGN_OR_RETURN(const Segment segment, from_proto(message));
      if (is_suspect({.shard = shard, .segment = &segment})) {
        add_suspect(shard, root, segment.id);
      }
    }
    return {};
  }

  Task<> examine_chunk(ShardId shard, const proto::MapRoot& root, Chunk chunk) {
    if (chunk.has_lost_rows || is_suspect({.shard = shard, .chunk = &chunk})) {
      add_suspect(shard, root, chunk.id);
    }
    co_return;
  }

  void add_suspect(ShardId shard, const proto::MapRoot& root, ObjectId object) {
    suspect_objects_.emplace(shard, object);
    suspect_maps_.emplace(shard, MapId(root.header().map()));
  }

  Task<Status> list_disks(ShardId shard, std::vector<Disk>& disks) {
    CO_RETURN_IF_ERROR(
        co_await read_pages(context_, shard, methods::kListVolumes, {}, [&](const auto& page) {
          for (const proto::VolumeInfo& volume : page.volumes()) {
            disks.push_back(
                {volume.name(), std::nullopt, {shard, MapId(volume.map())}, volume.size_bytes()});
          }
        }));
    CO_ASSIGN_OR_RETURN(const auto snapshots, co_await load_shard_snapshots(context_, shard, 0));
    for (const proto::SnapshotInfo& snapshot : snapshots) {
      disks.push_back({snapshot.volume_name(), snapshot.name(), from_proto(snapshot.reference()),
                       snapshot.size_bytes()});
    }
    co_return Status();
  }

  // Whether `map` or one of its ancestors is in `maps`.
  Task<Result<bool>> inherits_from_any(std::optional<MapKey> map, const std::set<MapKey>& maps) {
    for (; map && !maps.contains(*map); map = parents_.at(*map)) {
      if (parents_.contains(*map)) {
        continue;
      }
      proto::LoadMapRequest request;
      request.set_map(map->second.value);
      CO_ASSIGN_OR_RETURN(
          const proto::MapHeader header,
          co_await call_shard(context_, map->first, methods::kLoadMapHeader, request));
      const MapReference parent = from_proto(header.parent());
      parents_[*map] = header.has_parent() && !parent.is_severed()
                           ? std::optional(MapKey(parent.shard, parent.map))
                           : std::nullopt;
    }
    co_return map.has_value();
  }

  // scan_disk() repeats a request that has failed, and handles its error.
  Task<Status> prefetch_ancestors(const Disk& disk) {
    const std::set<MapKey> no_maps;
    std::ignore = co_await inherits_from_any(MapKey(disk.map.shard, disk.map.map), no_maps);
    co_return Status();
  }

  Task<> check_disk(const Disk& disk) {
    UnreadableDisk result;
    Status status;
    const StripeReader& stripes = io_.reader.get_stripe_reader();
    for (int attempt = 0; attempt < kMaxScanAttemptCount; ++attempt) {
      result = {disk.volume, disk.snapshot};
      const uint64_t failure_count = stripes.get_transient_failure_count();
      status = co_await scan_disk(disk, result);
      if (has_error(status, ErrorCode::kNotFound)) {
        co_return;  // It was deleted after the listing.
      }
      // Blocks behind a broken connection or an overloaded node also look lost.
      if (stripes.get_transient_failure_count() != failure_count) {
        unreadable_blocks_.clear();
        if (result.get_unreadable_bytes() != 0 && attempt + 1 < kMaxScanAttemptCount) {
          co_await sleep_for(kRescanDelay);
          continue;
        }
      }
      if (status) {
        if (result.get_unreadable_bytes() != 0) {
          remaining_range_count_ -= result.ranges.size();
          report_.unreadable_disks.push_back(std::move(result));
        }
        co_return;
      }
    }
    report_.problems.push_back(
        fmt::format("'{}' may have unreadable blocks, but its scan failed: {}.", result.get_name(),
                    status.error()));
  }

  Task<Status> scan_disk(const Disk& disk, UnreadableDisk& result) {
    const MapKey map(disk.map.shard, disk.map.map);
    if (!maps_with_missing_parent_.empty()) {
      CO_ASSIGN_OR_RETURN(const bool lacks_ancestor,
                          co_await inherits_from_any(map, maps_with_missing_parent_));
      if (lacks_ancestor) {
        co_return make_error(ErrorCode::kDataLost,
                             "a version that it inherits from does not exist");
      }
    }
    CO_ASSIGN_OR_RETURN(const bool is_affected, co_await inherits_from_any(map, suspect_maps_));
    if (!is_affected) {
      co_return Status();
    }
    MapContext maps(io_, kMapCacheSize, 0);
    maps.unreadable_pages = UnreadablePages::kSkip;
    CO_ASSIGN_OR_RETURN(
        const auto view,
        co_await (disk.snapshot ? MapView::load_snapshot(maps, disk.map)
                                : MapView::load_head(maps, disk.map.shard, disk.map.map)));
    const uint64_t block_count = divide_round_up(disk.size_bytes, kBlockSize);
    for (uint64_t block = 0; block < block_count; block += kStepBlockCount) {
      CO_ASSIGN_OR_RETURN(
          const LocationList locations,
          co_await view->find_locations(block, std::min(block + kStepBlockCount, block_count)));
      for (const Location& location : locations) {
        const MapEntry& entry = location.entry;
        if (entry.kind == EntryKind::kUnknown ||
            suspect_objects_.contains({location.shard, entry.object})) {
          CO_RETURN_IF_ERROR(co_await scan_location(location, disk.size_bytes, result));
        }
      }
      co_await yield_to_loop();
    }
    co_return Status();
  }

  Task<Status> scan_location(const Location& location, uint64_t disk_size, UnreadableDisk& result) {
    const MapEntry& entry = location.entry;
    const bool is_chunk = entry.kind == EntryKind::kChunk;
    const ReadKey key{location.shard, entry.object, is_chunk ? 0 : entry.object_offset};
    if (!unreadable_blocks_.contains(key)) {
      CO_ASSIGN_OR_RETURN(unreadable_blocks_[key], co_await find_unreadable_blocks(location));
    }
    const std::vector<bool>& is_unreadable = unreadable_blocks_.at(key);
    for (uint32_t index = 0; index < entry.block_count; ++index) {
      if (is_unreadable.at(is_chunk ? entry.object_offset + index : 0)) {
        append_block(result, entry.first_block + index, disk_size);
      }
    }
    co_return Status();
  }

  void append_block(UnreadableDisk& result, uint64_t block, uint64_t disk_size) const {
    const uint64_t offset = block * kBlockSize;
    const uint64_t length = std::min<uint64_t>(kBlockSize, disk_size - offset);
    std::vector<DiskRange>& ranges = result.ranges;
    if (!ranges.empty() && ranges.back().offset + ranges.back().length == offset) {
      ranges.back().length += length;
    } else if (ranges.size() < remaining_range_count_) {
      ranges.push_back({offset, length});
    } else {
      result.unlisted_bytes += length;
    }
  }

  // Returns one flag for each block of the data chunk of `location`, or else one for `location`.
  Task<Result<std::vector<bool>>> find_unreadable_blocks(Location location) {
    if (location.entry.kind == EntryKind::kChunk) {
      location.entry.object_offset = 0;
      location.entry.block_count = location.chunk->block_count;
    }
    BufferChain blocks(1);
    if (location.entry.kind != EntryKind::kUnknown) {
      CO_ASSIGN_OR_RETURN(blocks,
                          co_await fetcher_.fetch_blocks({&location, 1}, ReadPriority::kRepair,
                                                         SkippedBlocks::kLostOrUnavailable));
    }
    if ((location.chunk || location.segment) && std::ranges::any_of(blocks, &Buffer::empty)) {
      CO_RETURN_IF_ERROR(co_await check_still_referenced(location));
    }
    std::vector<bool> is_unreadable;
    std::ranges::transform(blocks, std::back_inserter(is_unreadable), &Buffer::empty);
    co_return is_unreadable;
  }

  // The fragments that a compaction, a destage or a repair has released also look lost.
  Task<Status> check_still_referenced(const Location& location) {
    const StripeRequest object{location.shard, location.chunk.get(), location.segment.get()};
    std::array<FragmentId, kFragmentCount> fragments;
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      fragments[index] = object.get_fragment_id(index);
    }
    CO_ASSIGN_OR_RETURN(const auto garbage,
                        co_await find_garbage_fragments(context_, location.shard, fragments));
    if (!garbage.empty()) {
      co_return make_error(ErrorCode::kConflict, "fragment {} was released during the scan",
                           garbage.front());
    }
    co_return Status();
  }

  // A chunk, or a block of a segment.
  using ReadKey = std::tuple<ShardId, ObjectId, uint32_t>;

  Context context_;
  const InventoryDefects& defects_;
  size_t remaining_range_count_;
  CheckReport& report_;
  ObjectIo io_;
  BlockFetcher fetcher_{io_.reader};
  HashSet<std::pair<ShardId, ObjectId>> suspect_objects_;
  std::set<MapKey> suspect_maps_;
  std::set<MapKey> maps_with_missing_parent_;
  std::map<MapKey, std::optional<MapKey>> parents_;
  std::map<ReadKey, std::vector<bool>> unreadable_blocks_;  // Snapshots and clones share objects.
};

}  // namespace

Task<Status> find_unreadable_disks(Context context, const InventoryDefects& defects,
                                   size_t max_range_count, CheckReport& report) {
  LossCheck check(context, defects, max_range_count, report);
  co_return co_await check.run();
}

}  // namespace caldera::management
