#include "backup/cluster_snapshot.h"

#include "base/counters.h"
#include "blockmap/movable_snapshot.h"
#include "protocol/redirected_calls.h"
#include "protocol/shard_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/retry.h"

namespace caldera::backup {
namespace {

const Counter kReadBytes("backup_read_bytes");

constexpr Duration kProbeInterval = 5s;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kRepeatedProbeTimeout = 1s;  // For a shard whose last probe has failed.

struct LoadedSnapshot {
  format::Backup description;
  MapReference reference;
  MapReference origin;  // Unlike `reference`, it stays the same in a move between shards.
  std::shared_ptr<MovableSnapshot> view;
};

// Returns the parts of `locations` within `extents`. Both ascend.
std::vector<Location> select_locations(const LocationList& locations,
                                       std::span<const BlockInterval> extents) {
  std::vector<Location> selected;
  auto location = locations.begin();
  for (const BlockInterval& extent : extents) {
    for (uint64_t block = extent.first_block; block < extent.end_block;) {
      while (location->entry.get_end_block() <= block) {
        ++location;
      }
      selected.emplace_back(*location).entry = location->entry.get_overlap(block, extent.end_block);
      block = selected.back().entry.get_end_block();
    }
  }
  return selected;
}

void append_blocks(const BufferChain& blocks, std::string& data) {
  for (const Buffer& block : blocks) {
    data.append(to_string_view(block.get_bytes()));
  }
}

class ClusterSnapshot final : public SnapshotSource {
 public:
  ClusterSnapshot(SnapshotReaders& readers, ShardId shard) : readers_(readers), shard_(shard) {}

  Task<Status> open(proto::Target target) {
    CO_ASSIGN_OR_RETURN(snapshot_, co_await describe_snapshot(std::move(target)));
    co_return co_await load_view(snapshot_);
  }

  const format::Backup& get_description() const override { return snapshot_.description; }

  Task<Result<bool>> select_base(const format::Backup* base) override {
    base_.reset();
    if (base == nullptr) {
      co_return false;
    }
    auto found = co_await find_snapshot(*base);
    if (has_error(found, ErrorCode::kNotFound)) {
      co_return false;
    }
    CO_ASSIGN_OR_RETURN(LoadedSnapshot loaded, std::move(found));
    CO_RETURN_IF_ERROR(co_await load_view(loaded));
    base_ = std::move(loaded);
    co_return true;
  }

  Task<Result<std::vector<ComparedExtent>>> compare_blocks(BlockInterval blocks) override {
    co_await yield_to_loop();
    co_return co_await run_with_ancestor_probes(compare_with_base(blocks));
  }

  Task<Result<std::string>> read_blocks(std::vector<BlockInterval> extents) override {
    CO_ASSIGN_OR_RETURN(const auto locations,
                        co_await run_with_ancestor_probes(find_locations(extents)));
    CO_ASSIGN_OR_RETURN(std::string data,
                        co_await limit_duration(fetch_blocks(locations, extents)));
    kReadBytes.add(data.size());
    co_return data;
  }

  Task<Status> check_snapshots_exist() override {
    CO_RETURN_IF_ERROR(co_await check_unchanged(snapshot_));
    co_return base_ ? co_await check_unchanged(*base_) : Status();
  }

 private:
  // Reads of maps and data wait through faults.
  template <typename T>
  Task<Result<T>> limit_duration(Task<Result<T>> step) {
    auto result = co_await run_until_deadline(std::move(step), get_time() + readers_.timeout);
    if (!result) {
      co_return make_error(ErrorCode::kUnavailable,
                           "a read of the snapshot made no progress for {} s; 'caldera status' "
                           "shows what is down",
                           readers_.timeout / 1s);
    }
    co_return *std::move(result);
  }

  // Fails if another shard, which has an ancestor of the map of `snapshot`, does not answer.
  Task<Status> probe_ancestors(const LoadedSnapshot& snapshot) {
    for (MapReference reference = snapshot.reference; !reference.is_severed();) {
      proto::LoadMapRequest request;
      request.set_map(reference.map.value);
      const Duration timeout = readers_.unavailable_shards.contains(reference.shard)
                                   ? kRepeatedProbeTimeout
                                   : kProbeTimeout;
      const auto header = co_await run_until_deadline(
          readers_.maps.io.cluster.call_shard(reference.shard, methods::kLoadMapHeader, request),
          get_time() + timeout);
      if (header) {
        readers_.unavailable_shards.erase(reference.shard);
      } else if (reference.shard != snapshot_.reference.shard) {
        readers_.unavailable_shards.insert(reference.shard);
        co_return make_error(ErrorCode::kUnavailable,
                             "snapshot '{}' inherits blocks from shard {}, which does not answer",
                             snapshot.description.snapshot_name(), reference.shard);
      }
      if (!header || !*header || !(*header)->has_parent()) {
        break;
      }
      reference = from_proto((*header)->parent());
    }
    co_return Status();
  }

  // Returns only with an error.
  Task<Status> monitor_ancestors() {
    if (readers_.unavailable_shards.empty()) {
      co_await sleep_for(kProbeInterval);
    }
    while (true) {
      CO_RETURN_IF_ERROR(co_await probe_ancestors(snapshot_));
      if (base_) {
        CO_RETURN_IF_ERROR(co_await probe_ancestors(*base_));
      }
      co_await sleep_for(kProbeInterval);
    }
  }

  template <typename T>
  Task<Result<T>> run_with_ancestor_probes(Task<Result<T>> lookup) {
    std::optional<Result<T>> result;
    std::optional<Status> probe_status;
    TaskScope tasks;
    tasks.spawn(store_result(std::move(lookup), result));
    if (!result && readers_.probes_ancestors) {
      tasks.spawn(store_result(monitor_ancestors(), probe_status));
    }
    while (!result && !probe_status) {
      co_await tasks.wait_for_next();
    }
    if (result) {
      co_return *std::move(result);
    }
    co_return std::unexpected(probe_status.value().error());
  }

  Task<Result<std::vector<ComparedExtent>>> compare_with_base(BlockInterval blocks) {
    const auto permit = co_await acquire_lookup_window(blocks);
    co_return co_await limit_duration(snapshot_.view->compare_with(
        base_ ? base_->view.get() : nullptr, blocks.first_block, blocks.end_block));
  }

  Task<Semaphore::Permit> acquire_lookup_window(BlockInterval blocks) {
    return readers_.lookup_window.acquire(blocks.end_block - blocks.first_block);
  }

  Task<Result<std::vector<Location>>> find_locations(std::span<const BlockInterval> extents) {
    const BlockInterval blocks{extents.front().first_block, extents.back().end_block};
    const auto permit = co_await acquire_lookup_window(blocks);
    CO_ASSIGN_OR_RETURN(const LocationList locations,
                        co_await limit_duration(
                            snapshot_.view->find_locations(blocks.first_block, blocks.end_block)));
    co_return select_locations(locations, extents);
  }

  Task<Result<std::string>> fetch_blocks(std::span<const Location> locations,
                                         std::span<const BlockInterval> extents) {
    std::string data;
    if (const auto blocks =
            co_await readers_.maps.blocks.fetch_blocks(locations, ReadPriority::kRepair)) {
      data.reserve(get_total_size(*blocks));
      append_blocks(*blocks, data);
      co_return data;
    }
    // The view finds data that has moved, and decides whether it is lost.
    for (const BlockInterval& extent : extents) {
      CO_ASSIGN_OR_RETURN(const BufferChain blocks, co_await snapshot_.view->read_blocks(
                                                        extent.first_block, extent.end_block));
      append_blocks(blocks, data);
    }
    co_return data;
  }

  Task<Result<LoadedSnapshot>> describe_snapshot(proto::Target target) {
    proto::TargetsRequest request;
    *request.add_targets() = std::move(target);
    const Instant deadline = get_time() + readers_.timeout;
    CO_ASSIGN_OR_RETURN(const auto response, co_await retry_while_busy(deadline, [&] {
                          return call_with_redirects(readers_.maps.io.cluster, shard_,
                                                     methods::kGetSnapshots, request,
                                                     {.deadline = deadline});
                        }));
    CO_RETURN_IF_ERROR(from_item_status(response.statuses(0)));
    const proto::SnapshotInfo& info = response.snapshots(0);
    LoadedSnapshot snapshot{
        .reference = from_proto(info.reference()),
        .origin = from_proto(info.has_origin() ? info.origin() : info.reference())};
    snapshot.description.set_volume_id(info.volume());
    snapshot.description.set_volume_name(info.volume_name());
    snapshot.description.set_snapshot_name(info.name());
    snapshot.description.set_created_at_ms(info.created_at_ms());
    snapshot.description.set_size_bytes(info.size_bytes());
    co_return snapshot;
  }

  Task<Result<LoadedSnapshot>> find_snapshot(const format::Backup& description) {
    proto::Target target;
    target.set_volume(description.volume_id());
    target.set_snapshot(description.snapshot_name());
    CO_ASSIGN_OR_RETURN(LoadedSnapshot snapshot, co_await describe_snapshot(std::move(target)));
    if (!is_same_snapshot(snapshot.description, description)) {
      co_return make_error(ErrorCode::kNotFound, "{}@{} is now the name of a different snapshot",
                           description.volume_name(), description.snapshot_name());
    }
    co_return snapshot;
  }

  Task<Result<MapReference>> load_reference(format::Backup description, MapReference origin) {
    CO_ASSIGN_OR_RETURN(const LoadedSnapshot current, co_await find_snapshot(description));
    if (current.origin != origin) {
      co_return make_error(ErrorCode::kConflict, "{}@{} has moved to another map",
                           description.volume_name(), description.snapshot_name());
    }
    co_return current.reference;
  }

  Task<Status> check_unchanged(const LoadedSnapshot& expected) {
    CO_RETURN_IF_ERROR(co_await load_reference(expected.description, expected.origin));
    co_return Status();
  }

  Task<Status> load_view(LoadedSnapshot& snapshot) {
    MovableSnapshot::ReferenceLoader loader = [this, description = snapshot.description,
                                               origin = snapshot.origin] {
      return load_reference(description, origin);
    };
    CO_ASSIGN_OR_RETURN(snapshot.view, co_await limit_duration(MovableSnapshot::open_snapshot(
                                           readers_.maps, std::move(loader))));
    co_return Status();
  }

  SnapshotReaders& readers_;
  ShardId shard_;
  LoadedSnapshot snapshot_;
  std::optional<LoadedSnapshot> base_;
};

}  // namespace

Task<Result<std::unique_ptr<SnapshotSource>>> open_cluster_snapshot(SnapshotReaders& readers,
                                                                    ShardId shard,
                                                                    proto::Target snapshot) {
  auto source = std::make_unique<ClusterSnapshot>(readers, shard);
  CO_RETURN_IF_ERROR(co_await source->open(std::move(snapshot)));
  co_return std::move(source);
}

}  // namespace caldera::backup
