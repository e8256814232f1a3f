#include "management/usage.h"

#include <algorithm>
#include <map>
#include <set>

#include "blockmap/map_measurement.h"
#include "management/targets.h"
#include "protocol/trash_name.h"
#include "protocol/usage_methods.h"

namespace caldera::management {
namespace {

// describe_volume() stays fast for large volumes, and works while storage nodes are unreachable.
constexpr uint64_t kMaxPromptlyMeasuredBytes = 4 * kGiB;
constexpr Duration kPromptMeasurementTimeout = 2s;

class UsageListing {
 public:
  explicit UsageListing(UsageFilter is_selected = {}) : is_selected_(std::move(is_selected)) {}

  void add_page(ShardId shard, const proto::ListUsageResponse& page) {
    for (const proto::MapUsage& map : page.maps()) {
      std::optional<uint64_t> previous_version;
      for (const proto::MapUsage::Row& row : map.rows()) {
        const bool is_oldest = std::exchange(previous_version, row.version()) != row.version();
        Usage usage = make_usage(shard, map, row);
        if (is_selected_ && !is_selected_(usage.name)) {
          continue;
        }
        if (is_oldest) {
          indexes_.try_emplace({shard, MapId(map.map()), Version(row.version())}, rows_.size());
        }
        rows_.push_back(std::move(usage));
      }
    }
    add_dependents(shard, page);
  }

  void add_dependents(ShardId shard, const proto::ListUsageResponse& page) {
    for (const proto::MapUsage& map : page.maps()) {
      if (map.has_parent() && !map.rows().empty()) {
        const Usage row = make_usage(shard, map, *map.rows().rbegin());
        dependents_[from_proto(map.parent())].insert(row.volume.value_or(row.name));
        pin_owners_.insert(map.pin_owner());
      }
    }
  }

  bool has_pin_owner(uint64_t pin_owner) const { return pin_owners_.contains(pin_owner); }

  std::vector<Usage> take_rows() {
    for (const auto& [parent, names] : dependents_) {
      if (const auto position = indexes_.find(parent); position != indexes_.end()) {
        rows_[position->second].dependents.assign(names.begin(), names.end());
      }
    }
    std::multimap<std::optional<std::string>, Usage*> rows_by_volume;
    for (Usage& row : rows_) {
      rows_by_volume.emplace(row.volume, &row);
    }
    std::vector<Usage> sorted;
    sorted.reserve(rows_.size());
    for (const auto& [volume, row] : rows_by_volume) {
      sorted.push_back(std::move(*row));
    }
    return sorted;
  }

 private:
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
  std::map<MapReference, std::set<std::string>> dependents_;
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

// Returns the shard of `volume` and its current figures.
Task<Result<std::pair<ShardId, proto::ListUsageResponse>>> measure_volume(Context context,
                                                                          std::string volume) {
  const RenewableContext steps(context);
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {volume}));
  const ShardId shard = targets.front().shard;
  proto::ListUsageRequest request;
  request.set_volume(targets.front().id.volume());
  CO_ASSIGN_OR_RETURN(auto page, co_await call_shard(context, shard, methods::kListUsage, request));
  ObjectIo io(context.cluster);
  for (const proto::MapUsage& map : page.maps()) {
    if (!map.job().measurements().empty()) {
      CO_ASSIGN_OR_RETURN(auto record, co_await measure_map(io, shard, map.job()));
      if (!co_await call_shard(steps.renew_deadline(), shard, methods::kRecordUsage, record)) {
        *request.add_unrecorded() = std::move(record);
      }
    }
  }
  CO_ASSIGN_OR_RETURN(
      page, co_await call_shard(steps.renew_deadline(), shard, methods::kListUsage, request));
  co_return std::pair(shard, std::move(page));
}

}  // namespace

Task<Result<std::vector<Usage>>> list_usage(Context context, std::string volume) {
  const RenewableContext steps(context);
  CO_ASSIGN_OR_RETURN(const auto measurement, co_await measure_volume(context, volume));
  const auto& [volume_shard, page] = measurement;
  UsageListing listing;
  listing.add_page(volume_shard, page);
  CO_RETURN_IF_ERROR(co_await load_dependents(steps.renew_deadline(), volume_shard, page, listing));
  co_return listing.take_rows();
}

Task<Result<std::vector<Usage>>> list_cluster_usage(Context context, UsageFilter is_selected) {
  UsageListing listing(std::move(is_selected));
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(
      context, [&](ShardId shard) { return load_shard_usage(context, shard, listing); }));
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
  if (volume.usage.is_current || volume.stored_bytes > kMaxPromptlyMeasuredBytes ||
      context.cluster.get_format_version() < kFormatVersion2) {
    co_return volume;
  }
  const Duration timeout = std::min(kPromptMeasurementTimeout, (context.deadline - get_time()) / 2);
  (void)co_await run_until_deadline(measure_volume(context, name), get_time() + timeout);
  co_return co_await get_volume_info(context, name);
}

}  // namespace caldera::management
