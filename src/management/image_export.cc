#include "management/image_export.h"

#include "management/map_scanner.h"
#include "management/snapshots.h"
#include "management/targets.h"
#include "protocol/export_snapshot.h"
#include "runtime/semaphore.h"

namespace caldera::management {
namespace {

constexpr Duration kDeletionCheckInterval = 5s;

// Names are resolved once, so that a rename of a volume does not affect the export.
struct LocatedSnapshot : ExportedSnapshot {
  Target target;
};

Task<Result<LocatedSnapshot>> describe_snapshot(Context context, SnapshotName name, Target target) {
  const Targets targets{target};
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
  const proto::SnapshotInfo& info = snapshots.front();
  const proto::MapReference& origin = info.has_origin() ? info.origin() : info.reference();
  co_return LocatedSnapshot{{name,
                             {info.volume(), origin.map(), origin.version(), info.created_at_ms()},
                             info.size_bytes()},
                            targets.front()};
}

Task<Status> check_snapshot_exists(Context context, LocatedSnapshot expected) {
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await describe_snapshot(context, expected.name, expected.target));
  if (current.identity != expected.identity) {
    co_return make_error(ErrorCode::kNotFound, "'{}' is now the name of a different snapshot",
                         expected.target.name);
  }
  co_return Status();
}

Task<Result<LocatedSnapshot>> locate_base(Context context, ExportedSnapshot base) {
  std::map<uint64_t, Target> volumes;
  CO_RETURN_IF_ERROR(co_await locate_volume_ids(context, {base.identity.volume_id}, volumes));
  if (volumes.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         "its volume '{}' was deleted, or is in another cluster", base.name.volume);
  }
  Target& target = volumes.begin()->second;
  target.name = format_snapshot_name({target.name, base.name.snapshot});
  target.id.set_snapshot(base.name.snapshot);
  CO_ASSIGN_OR_RETURN(const auto current, co_await describe_snapshot(context, base.name, target));
  co_return LocatedSnapshot{std::move(base), current.target};
}

template <typename T>
Result<T> explain_missing_base(Result<T> result) {
  if (has_error(result, ErrorCode::kNotFound)) {
    result.error().message =
        fmt::format("the base's snapshot no longer exists: {}; make a full backup", result.error());
  }
  return result;
}

class SnapshotExport {
 public:
  SnapshotExport(Context context, LocatedSnapshot snapshot, ImageSink& image, ExportOptions options)
      : steps_(context),
        snapshot_(std::move(snapshot)),
        image_(image),
        options_(std::move(options)),
        stall_detector_(context.deadline - get_time(), failure_) {}

  // Nothing pins the snapshots, and compaction changes what the version of a deleted one shows. A
  // snapshot that exists before and after the copy has existed throughout.
  Task<Result<uint64_t>> run_export() {
    if (options_.base) {
      CO_ASSIGN_OR_RETURN(base_, explain_missing_base(co_await locate_base(steps_.renew_deadline(),
                                                                           *options_.base)));
    }
    CO_RETURN_IF_ERROR(co_await check_snapshots_exist());
    TaskScope watcher;
    watcher.spawn(report_deletion());
    const Result<uint64_t> byte_count = co_await run_until_interrupted(copy_changes(), failure_);
    CO_RETURN_IF_ERROR(co_await check_snapshots_exist());
    co_return byte_count;
  }

 private:
  Task<Status> check_snapshots_exist() {
    if (base_) {
      CO_RETURN_IF_ERROR(
          explain_missing_base(co_await check_snapshot_exists(steps_.renew_deadline(), *base_)));
    }
    co_return co_await check_snapshot_exists(steps_.renew_deadline(), snapshot_);
  }

  // A read of reclaimed data may wait without end.
  Task<> report_deletion() {
    Status status;
    while (!has_error(status, ErrorCode::kNotFound)) {
      co_await sleep_for(kDeletionCheckInterval);
      status = co_await check_snapshots_exist();
    }
    failure_.set_value(status.error());
  }

  Task<Result<uint64_t>> copy_changes() {
    MapScanner scanner(steps_.renew_deadline());
    MappedDisk base;
    if (base_) {
      CO_ASSIGN_OR_RETURN(base, co_await scanner.load_target(base_->target));
    }
    CO_ASSIGN_OR_RETURN(const MappedDisk disk, co_await scanner.load_target(snapshot_.target));
    std::vector<ComparedRange> ranges;
    CO_RETURN_IF_ERROR(
        co_await MapScanner::compare_disks(base, disk, [&](const ComparedRange& range) {
          stall_detector_.record_progress();
          if (range.is_changed) {
            ranges.push_back(range);
            total_bytes_ += range.is_zero ? 0 : range.length;
          }
        }));
    CO_RETURN_IF_ERROR(image_.begin(snapshot_));
    Semaphore write_order(1);
    TransferWindow window(kTransferWindowSize);
    for (const ComparedRange& range : ranges) {
      if (range.is_zero) {
        CO_RETURN_IF_ERROR(image_.write_zeroes(range.offset, range.length));
        continue;
      }
      const uint64_t end = range.offset + range.length;
      for (uint64_t offset = range.offset; offset < end; offset += kMaxTransferSize) {
        const uint64_t size = std::min(kMaxTransferSize, end - offset);
        CO_RETURN_IF_ERROR(co_await window.start_transfer(
            size, copy_range(*disk.snapshot, offset, size, write_order)));
      }
    }
    CO_RETURN_IF_ERROR(co_await window.finish_transfers());
    co_return copied_bytes_;
  }

  Task<Status> copy_range(MovableSnapshot& snapshot, uint64_t offset, uint64_t size,
                          Semaphore& write_order) {
    std::optional<Result<BufferChain>> result;
    TaskScope read;
    read.spawn(store_result(
        snapshot.read_blocks(offset / kBlockSize, divide_round_up(offset + size, kBlockSize)),
        result));
    const Semaphore::Permit permit = co_await write_order.acquire();
    co_await read.join();
    CO_ASSIGN_OR_RETURN(const BufferChain blocks, std::move(result).value());
    stall_detector_.record_progress();
    options_.report_progress(copied_bytes_ += size, total_bytes_);
    co_return image_.write(offset, flatten_chain(blocks).get_bytes().first(size));
  }

  RenewableContext steps_;
  LocatedSnapshot snapshot_;
  std::optional<LocatedSnapshot> base_;
  ImageSink& image_;
  ExportOptions options_;
  Interruption failure_;
  StallDetector stall_detector_;
  uint64_t copied_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

Task<Result<uint64_t>> copy_snapshot(RenewableContext steps, SnapshotName name, Target target,
                                     ImageSink& image, ExportOptions options) {
  CO_ASSIGN_OR_RETURN(auto snapshot,
                      co_await describe_snapshot(steps.renew_deadline(), name, target));
  SnapshotExport operation(steps.renew_deadline(), std::move(snapshot), image, options);
  co_return co_await operation.run_export();
}

Task<Result<uint64_t>> export_snapshot(RenewableContext steps, SnapshotName name, Target target,
                                       ImageSink& image, const ExportOptions& options) {
  return run_until_interrupted(
      copy_snapshot(steps, std::move(name), std::move(target), image, options),
      options.interruption);
}

std::unexpected<Error> add_remaining_snapshot(const Error& error, const SnapshotName& name) {
  return make_error(error.code, "{}; delete the temporary snapshot '{}' if it exists", error,
                    format_snapshot_name(name));
}

}  // namespace

Task<Result<uint64_t>> export_image(Context context, std::string source, ImageSink& image,
                                    ExportOptions options) {
  const RenewableContext steps(context);
  const bool is_snapshot = source.contains('@');
  CO_ASSIGN_OR_RETURN(
      const SnapshotName name,
      is_snapshot
          ? parse_snapshot_name(source)
          : Result<SnapshotName>({source, make_temporary_name(context, kExportSnapshotPrefix)}));
  CO_ASSIGN_OR_RETURN(const Targets targets,
                      co_await run_until_interrupted(
                          resolve_snapshots(steps.renew_deadline(), {name}), options.interruption));
  const Target& target = targets.front();
  if (is_snapshot) {
    co_return co_await export_snapshot(steps, name, target, image, options);
  }
  if (const Status status = co_await create_target_snapshot(steps.renew_deadline(), target);
      !status) {
    co_return add_remaining_snapshot(status.error(), name);
  }
  const Result<uint64_t> byte_count = co_await export_snapshot(steps, name, target, image, options);
  const Status deleted = co_await delete_target_snapshot(steps.renew_deadline(), target);
  // Before format version 5, a snapshot in the trash also gives kNotFound.
  const bool is_absent = has_error(deleted, ErrorCode::kNotFound) &&
                         context.cluster.get_format_version() >= kFormatVersion5;
  if (deleted || (!byte_count && is_absent)) {
    co_return byte_count;
  }
  co_return add_remaining_snapshot(byte_count ? deleted.error() : byte_count.error(), name);
}

}  // namespace caldera::management
