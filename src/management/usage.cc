#include "management/usage.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "blockmap/map_measurement.h"
#include "management/shard_moves.h"
#include "management/targets.h"
#include "protocol/trash_name.h"
#include "protocol/usage_methods.h"
#include "protocol/volume_move.h"

namespace caldera::management {
namespace {

// describe_volume() stays fast for large volumes, and works while storage nodes are unreachable.
constexpr uint64_t kMaxPromptlyMeasuredBytes = 4 * kGiB;
constexpr Duration kPromptMeasurementTimeout = 2s;
constexpr Duration kDependentLookupTimeout = 5s;

using MapKey = std::pair<ShardId, MapId>;

class UsageListing {
 public:
  explicit UsageListing(UsageFilter is_selected = {}) : is_selected_(std::move(is_selected)) {}

  void add_page(ShardId shard, const proto::ListUsageResponse& page) {
    for (const proto::MapUsage& map : page.maps()) {
      add_map(shard, map);
    }
    add_dependents(shard, page);
  }

  // take_rows() filters the rows without a volume, because a move may have left them.
  void add_map(ShardId shard, const proto::MapUsage& map) {
    if (map.is_narrowing()) {
      narrowed_versions_.insert(from_proto(map.parent()));
    }
    std::optional<uint64_t> previous_version;
    for (const proto::MapUsage::Row& row : map.rows()) {
      const bool is_first = !previous_version;
      const bool is_oldest = std::exchange(previous_version, row.version()) != row.version();
      Usage usage = make_usage(shard, map, row);
      const bool is_added = !is_selected_ || !usage.volume || is_selected_(usage.name);
      if (is_first && (is_qualified_identifier(map.pin_owner()) || map.is_narrowing())) {
        successors_.try_emplace(from_proto(map.parent()),
                                is_added ? std::optional(rows_.size()) : std::nullopt);
      }
      if (!is_added) {
        continue;
      }
      if (is_oldest) {
        indexes_.try_emplace({shard, MapId(map.map()), Version(row.version())}, rows_.size());
      }
      rows_.push_back(std::move(usage));
    }
  }

  // Returns the maps that moves have left, and that have no rows yet.
  std::set<std::pair<ShardId, MapId>> list_missing_earlier_maps() const {
    std::set<std::pair<ShardId, MapId>> maps;
    for (const auto& [version, successor] : successors_) {
      if (!version.is_severed() && !indexes_.contains(version)) {
        maps.emplace(version.shard, version.map);
      }
    }
    return maps;
  }

  void add_dependents(ShardId shard, const proto::ListUsageResponse& page) {
    for (const proto::MapUsage& map : page.maps()) {
      if (map.has_parent() && !map.rows().empty()) {
        const Usage row = make_usage(shard, map, *map.rows().rbegin());
        const MapReference parent = from_proto(map.parent());
        const ChildMap child{
            row.volume.value_or(row.name), row.volume.has_value(), {shard, MapId(map.map())}};
        if (!is_qualified_identifier(map.pin_owner())) {
          dependents_[parent].push_back(child);
        } else if (const MapKey key{parent.shard, parent.map};
                   child.has_volume || !moved_maps_.contains(key)) {
          moved_maps_.insert_or_assign(key, child);
        }
        pin_owners_.insert(map.pin_owner());
      }
    }
  }

  // Returns the dependents without a volume, whose volumes may have moved to other maps.
  std::set<MapKey> list_unnamed_dependents() const {
    std::set<MapKey> maps;
    for (const auto& [parent, children] : dependents_) {
      for (const ChildMap& child : children) {
        if (const ChildMap& current = follow_moves(child); !current.has_volume) {
          maps.insert(current.key);
        }
      }
    }
    return maps;
  }

  bool has_pin_owner(uint64_t pin_owner) const { return pin_owners_.contains(pin_owner); }

  std::vector<Usage> take_rows() {
    for (const auto& [parent, children] : dependents_) {
      if (const auto position = indexes_.find(parent);
          position != indexes_.end() && !narrowed_versions_.contains(parent)) {
        std::set<std::string> names;
        for (const ChildMap& child : children) {
          names.insert(follow_moves(child).name);
        }
        rows_[position->second].dependents.assign(names.begin(), names.end());
      }
    }
    const std::map<size_t, std::optional<size_t>> merged_rows = merge_earlier_rows();
    std::multimap<std::optional<std::string>, Usage*> rows_by_volume;
    for (size_t index = 0; index < rows_.size(); ++index) {
      Usage& row = rows_[index];
      if (!merged_rows.contains(index) && (row.volume || !is_selected_ || is_selected_(row.name))) {
        rows_by_volume.emplace(row.volume, &row);
      }
    }
    std::vector<Usage> sorted;
    sorted.reserve(rows_.size());
    for (const auto& [volume, row] : rows_by_volume) {
      sorted.push_back(std::move(*row));
    }
    return sorted;
  }

 private:
  struct ChildMap {
    std::string name;  // Of its volume, or else of its newest deleted snapshot.
    bool has_volume = false;
    MapKey key;
  };

  const ChildMap& follow_moves(const ChildMap& child) const {
    const ChildMap* current = &child;
    // The bound matters only if a recovery has reused the identifier of a map.
    for (size_t move_count = 0; move_count < moved_maps_.size() && !current->has_volume &&
                                moved_maps_.contains(current->key);
         ++move_count) {
      current = &moved_maps_.at(current->key);
    }
    return *current;
  }

  // Adds each version that a move or a narrowing has left to the snapshot or volume that continues
  // it. Returns the index of the successor of each such row.
  std::map<size_t, std::optional<size_t>> merge_earlier_rows() {
    std::map<size_t, std::optional<size_t>> merged_rows;
    for (const auto& [version, successor] : successors_) {
      if (const auto row = indexes_.find(version);
          row != indexes_.end() &&
          (!rows_[row->second].volume || narrowed_versions_.contains(version))) {
        merged_rows[row->second] = successor;
      }
    }
    for (auto [index, owner] : merged_rows) {
      while (owner && merged_rows.contains(*owner)) {
        owner = merged_rows.at(*owner);
      }
      if (owner) {
        Usage& row = rows_[*owner];
        row.figures.used_bytes += rows_[index].figures.used_bytes;
        row.figures.is_current &= rows_[index].figures.is_current;
        row.dependents.insert(row.dependents.end(), rows_[index].dependents.begin(),
                              rows_[index].dependents.end());
      }
    }
    return merged_rows;
  }

  static Usage make_usage(ShardId shard, const proto::MapUsage& map,
                          const proto::MapUsage::Row& row) {
    const std::string& volume = map.volume_name();
    const std::string snapshot =
        row.is_deleted() ? fmt::format("deleted:{}.{}.{}", shard, map.map(), row.version())
                         : row.snapshot();
    return {.name = snapshot.empty() ? volume : format_snapshot_name({volume, snapshot}),
            .volume = volume.empty() ? std::nullopt : std::optional(volume),
            .is_deleted = row.is_deleted(),
            .size_bytes = row.size_bytes(),
            .figures = make_usage_figures(row.figures())};
  }

  UsageFilter is_selected_;
  std::vector<Usage> rows_;
  std::map<MapReference, size_t> indexes_;  // Of the oldest row of each version.
  std::map<MapReference, std::vector<ChildMap>> dependents_;
  std::map<MapKey, ChildMap> moved_maps_;  // The successor of each map that a move has left.
  std::set<MapReference> narrowed_versions_;
  // For each of those, and each version that a move has pinned: the oldest row of its child, if
  // that is selected.
  std::map<MapReference, std::optional<size_t>> successors_;
  HashSet<uint64_t> pin_owners_;  // Of the maps in `dependents_`.
};

// If `request` has parents, adds only the dependents.
Task<Status> load_shard_usage(Context context, ShardId shard, UsageListing& listing,
                              proto::ListUsageRequest request = {}) {
  const auto add_page = [&](const auto& page) {
    request.parents().empty() ? listing.add_page(shard, page) : listing.add_dependents(shard, page);
  };
  CO_RETURN_IF_ERROR(co_await read_pages(context, shard, methods::kListUsage, request, add_page));
  request.set_lists_maps_without_volume(true);
  co_return co_await read_pages(context, shard, methods::kListUsage, request, add_page);
}

// Adds the dependents of the maps in `page`, which lists one volume of `volume_shard`. A pin does
// not name the shard of its clone, so all are asked, until the clone of each pin is found.
Task<Status> load_dependents(Context context, ShardId volume_shard,
                             const proto::ListUsageResponse& page, UsageListing& listing) {
  proto::ListUsageRequest request;
  for (const proto::MapUsage& map : page.maps()) {
    if (map.may_have_children()) {
      *request.add_parents() = to_proto(MapReference{volume_shard, MapId(map.map()), Version()});
    }
  }
  if (request.parents().empty()) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await load_shard_usage(context, volume_shard, listing, request));
  const auto is_complete = [&] {
    return std::ranges::all_of(page.pin_owners(),
                               [&](uint64_t owner) { return listing.has_pin_owner(owner); });
  };
  if (is_complete()) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  std::map<ShardId, std::optional<Status>> statuses;
  TaskScope calls;
  for (const ShardId shard : context.cluster.get_shards()) {
    if (shard != volume_shard) {
      calls.spawn(
          store_result(load_shard_usage(context, shard, listing, request), statuses[shard]));
    }
  }
  while (!calls.empty()) {
    co_await calls.wait_for_next();
    if (is_complete()) {
      co_return Status();
    }
  }
  for (const auto& [shard, status] : statuses) {
    CO_RETURN_IF_ERROR(status.value());
  }
  co_return Status();
}

// Adds the maps to which the volumes of the dependents have moved. The listed volume does not
// depend on their shards, so a dependent keeps the name of its map if one does not answer in time.
Task<> load_moved_dependents(Context context, UsageListing& listing) {
  context.deadline =
      get_time() + std::min(kDependentLookupTimeout, (context.deadline - get_time()) / 2);
  std::set<MapKey> requested_maps;
  while (true) {
    proto::ListUsageRequest request;
    for (const auto& [shard, map] : listing.list_unnamed_dependents()) {
      if (requested_maps.emplace(shard, map).second) {
        *request.add_parents() = to_proto(MapReference{shard, map, Version()});
      }
    }
    if (request.parents().empty()) {
      co_return;
    }
    (void)co_await run_for_each_shard(
        context, [&](ShardId shard) { return load_shard_usage(context, shard, listing, request); });
  }
}

// Adds the maps that the moves of the listed volume have left.
Task<Status> load_earlier_maps(Context context, UsageListing& listing) {
  std::set<std::pair<ShardId, MapId>> requested_maps;
  proto::ListUsageRequest request;
  request.set_lists_maps_without_volume(true);
  while (true) {
    std::map<ShardId, std::set<MapId>> missing_maps;
    for (const auto& [shard, map] : listing.list_missing_earlier_maps()) {
      if (requested_maps.emplace(shard, map).second) {
        missing_maps[shard].insert(map);
      }
    }
    if (missing_maps.empty()) {
      co_return Status();
    }
    for (const auto& entry : missing_maps) {
      const auto add_page = [&](const proto::ListUsageResponse& page) {
        for (const proto::MapUsage& map : page.maps()) {
          if (entry.second.contains(MapId(map.map()))) {
            listing.add_map(entry.first, map);
          }
        }
      };
      CO_RETURN_IF_ERROR(
          co_await read_pages(context, entry.first, methods::kListUsage, request, add_page));
    }
  }
}

// `rows` is sorted by volume.
void set_used_bytes(std::span<const Usage> rows, VolumeInfo& volume) {
  const auto own_rows =
      std::ranges::equal_range(rows, std::optional(volume.name), {}, &Usage::volume);
  volume.usage.is_current &= !own_rows.empty();
  volume.snapshot_used_bytes = 0;
  for (const Usage& row : own_rows) {
    volume.usage.is_current &= row.figures.is_current;
    if (row.name == volume.name) {
      volume.usage.used_bytes = row.figures.used_bytes;
    } else {
      volume.snapshot_used_bytes += row.figures.used_bytes;
    }
  }
}

Task<Status> add_earlier_usage(Context context, VolumeInfo& volume) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {volume.name}));
  ShardId shard = targets.front().shard;
  proto::ListUsageRequest request;
  request.set_volume(targets.front().id.volume());
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await call_current_shard(context, shard, methods::kListUsage, request));
  UsageListing listing;
  listing.add_page(shard, page);
  CO_RETURN_IF_ERROR(co_await load_earlier_maps(context, listing));
  set_used_bytes(listing.take_rows(), volume);
  co_return Status();
}

// Follows the volume to its `shard`. Fails with kVolumeMoved if it leaves that during the scan.
Task<Result<proto::ListUsageResponse>> measure_in_shard(Context context, uint64_t volume,
                                                        ShardId& shard) {
  const RenewableContext steps(context);
  proto::ListUsageRequest request;
  request.set_volume(volume);
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await call_current_shard(context, shard, methods::kListUsage, request));
  ObjectIo io(context.cluster);
  for (const proto::MapUsage& map : page.maps()) {
    if (!map.job().measurements().empty()) {
      proto::MeasureJob job = map.job();
      auto measured = co_await measure_map(io, shard, job);
      // Only this kind of job passes over a lost ancestor or map page.
      if (has_error(measured, ErrorCode::kDataLost)) {
        job.set_counts_lost_blocks(true);
        measured = co_await measure_map(io, shard, job);
      }
      // A move drops the maps without entries.
      if (has_error(measured, ErrorCode::kNotFound)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(auto record, std::move(measured));
      if (!co_await call_shard(steps.renew_deadline(), shard, methods::kRecordUsage, record)) {
        *request.add_unrecorded() = std::move(record);
      }
    }
  }
  co_return co_await call_shard_without_redirect(steps.renew_deadline(), shard, methods::kListUsage,
                                                 request);
}

// Returns the shard of `volume` and its current figures.
Task<Result<std::pair<ShardId, proto::ListUsageResponse>>> measure_volume(Context context,
                                                                          std::string volume) {
  const RenewableContext steps(context);
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {volume}));
  for (ShardId shard = targets.front().shard;;) {
    auto page =
        co_await measure_in_shard(steps.renew_deadline(), targets.front().id.volume(), shard);
    if (page) {
      co_return std::pair(shard, *std::move(page));
    }
    if (!find_redirect(page.error())) {
      co_return std::unexpected(std::move(page).error());
    }
  }
}

}  // namespace

Task<Result<std::vector<Usage>>> list_usage(Context context, std::string volume) {
  const RenewableContext steps(context);
  CO_ASSIGN_OR_RETURN(const auto measurement, co_await measure_volume(context, volume));
  const auto& [volume_shard, page] = measurement;
  UsageListing listing;
  listing.add_page(volume_shard, page);
  CO_RETURN_IF_ERROR(co_await load_dependents(steps.renew_deadline(), volume_shard, page, listing));
  co_await load_moved_dependents(steps.renew_deadline(), listing);
  CO_RETURN_IF_ERROR(co_await load_earlier_maps(steps.renew_deadline(), listing));
  std::vector<Usage> rows = listing.take_rows();
  std::erase_if(rows, [](const Usage& row) { return !row.volume; });
  co_return rows;
}

Task<Result<std::vector<Usage>>> list_cluster_usage(Context context, UsageFilter is_selected) {
  UsageListing listing;
  CO_RETURN_IF_ERROR(co_await read_between_moves(context, [&] {
    listing = UsageListing(is_selected);
    return run_for_each_shard(
        context, [&](ShardId shard) { return load_shard_usage(context, shard, listing); });
  }));
  co_return listing.take_rows();
}

UsageTotal sum_usage(const std::vector<Usage>& rows) {
  UsageTotal total;
  for (const Usage& row : rows) {
    total.exclusive_bytes += row.figures.exclusive_bytes;
    total.shared_bytes += row.figures.used_bytes - row.figures.exclusive_bytes;
    if (is_trash_name(row.name)) {
      total.trash_bytes += row.figures.used_bytes;
    } else if (row.is_deleted) {
      total.deleted_snapshot_bytes += row.figures.used_bytes;
    }
    total.is_current &= row.figures.is_current;
  }
  return total;
}

Task<Result<VolumeInfo>> describe_volume(Context context, std::string name) {
  CO_ASSIGN_OR_RETURN(VolumeInfo volume, co_await get_volume_info(context, name));
  const auto get_step_deadline = [&] {
    return get_time() + std::min(kPromptMeasurementTimeout, (context.deadline - get_time()) / 2);
  };
  if (!volume.usage.is_current && volume.stored_bytes <= kMaxPromptlyMeasuredBytes &&
      context.cluster.get_format_version() >= kFormatVersion2) {
    (void)co_await run_until_deadline(measure_volume(context, name), get_step_deadline());
    CO_ASSIGN_OR_RETURN(volume, co_await get_volume_info(context, name));
  }
  // The description does not depend on the volume's earlier shards.
  if (volume.has_earlier_maps) {
    const auto status =
        co_await run_until_deadline(add_earlier_usage(context, volume), get_step_deadline());
    volume.usage.is_current &= status && *status;
  }
  co_return volume;
}

Task<Status> add_moved_used_bytes(Context context, std::vector<VolumeInfo>& volumes) {
  if (std::ranges::any_of(volumes, &VolumeInfo::has_earlier_maps)) {
    CO_ASSIGN_OR_RETURN(const std::vector<Usage> rows, co_await list_cluster_usage(context));
    for (VolumeInfo& volume : volumes) {
      if (volume.has_earlier_maps) {
        set_used_bytes(rows, volume);
      }
    }
  }
  co_return Status();
}

Task<Result<std::vector<VolumeInfo>>> describe_volumes(Context context) {
  CO_ASSIGN_OR_RETURN(std::vector<VolumeInfo> volumes, co_await list_volumes(context));
  CO_RETURN_IF_ERROR(co_await add_moved_used_bytes(context, volumes));
  co_return volumes;
}

}  // namespace caldera::management
