#include "management/image_export.h"

#include "management/map_scanner.h"
#include "management/snapshots.h"
#include "management/targets.h"

namespace caldera::management {
namespace {

constexpr Duration kDeletionCheckInterval = 5s;

Task<Result<ExportedSnapshot>> describe_snapshot(Context context, SnapshotName name) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {name}));
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
  const proto::SnapshotInfo& info = snapshots.front();
  co_return ExportedSnapshot{
      name,
      {info.volume(), info.reference().map(), info.reference().version(), info.created_at_ms()},
      info.size_bytes()};
}

Task<Status> check_snapshot_exists(Context context, ExportedSnapshot expected) {
  CO_ASSIGN_OR_RETURN(const auto current, co_await describe_snapshot(context, expected.name));
  if (current.identity != expected.identity) {
    co_return make_error(ErrorCode::kNotFound, "'{}' is now the name of a different snapshot",
                         format_snapshot_name(expected.name));
  }
  co_return Status();
}

class SnapshotExport {
 public:
  SnapshotExport(Context context, ExportedSnapshot snapshot, ImageSink& image,
                 ExportOptions options)
      : steps_(context),
        snapshot_(std::move(snapshot)),
        image_(image),
        options_(std::move(options)),
        stall_detector_(context.deadline - get_time(), failure_) {
    if (auto& base = options_.base;
        base && base->identity.volume_id == snapshot_.identity.volume_id) {
      base->name.volume = snapshot_.name.volume;  // It may have been renamed.
    }
  }

  // Nothing pins the snapshots, and compaction changes what the version of a deleted one shows. A
  // snapshot that exists before and after the copy has existed throughout.
  Task<Result<uint64_t>> run_export() {
    CO_RETURN_IF_ERROR(co_await check_snapshots_exist());
    TaskScope watcher;
    watcher.spawn(report_deletion());
    const Result<uint64_t> byte_count = co_await run_until_interrupted(copy_changes(), failure_);
    CO_RETURN_IF_ERROR(co_await check_snapshots_exist());
    co_return byte_count;
  }

 private:
  Task<Status> check_snapshots_exist() {
    if (options_.base) {
      Status status = co_await check_snapshot_exists(steps_.renew_deadline(), *options_.base);
      if (has_error(status, ErrorCode::kNotFound)) {
        status.error().message = fmt::format(
            "the base's snapshot no longer exists: {}; make a full backup", status.error());
      }
      CO_RETURN_IF_ERROR(status);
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
    if (options_.base) {
      CO_ASSIGN_OR_RETURN(base, co_await scanner.load_snapshot(options_.base->name));
    }
    CO_ASSIGN_OR_RETURN(const MappedDisk disk, co_await scanner.load_snapshot(snapshot_.name));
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
    TransferWindow window;
    for (const ComparedRange& range : ranges) {
      if (range.is_zero) {
        CO_RETURN_IF_ERROR(image_.write_zeroes(range.offset, range.length));
        continue;
      }
      const uint64_t end = range.offset + range.length;
      for (uint64_t offset = range.offset; offset < end; offset += kMaxTransferSize) {
        const uint64_t size = std::min(kMaxTransferSize, end - offset);
        CO_RETURN_IF_ERROR(
            co_await window.start_transfer(size, copy_range(*disk.view, offset, size)));
      }
    }
    CO_RETURN_IF_ERROR(co_await window.finish_transfers());
    co_return copied_bytes_;
  }

  Task<Status> copy_range(MapView& view, uint64_t offset, uint64_t size) {
    CO_ASSIGN_OR_RETURN(
        const BufferChain blocks,
        co_await view.read_blocks(offset / kBlockSize, divide_round_up(offset + size, kBlockSize)));
    stall_detector_.record_progress();
    options_.report_progress(copied_bytes_ += size, total_bytes_);
    co_return image_.write(offset, flatten_chain(blocks).get_bytes().first(size));
  }

  RenewableContext steps_;
  ExportedSnapshot snapshot_;
  ImageSink& image_;
  ExportOptions options_;
  Interruption failure_;
  StallDetector stall_detector_;
  uint64_t copied_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

Task<Result<uint64_t>> copy_snapshot(RenewableContext steps, SnapshotName name, ImageSink& image,
                                     ExportOptions options) {
  CO_ASSIGN_OR_RETURN(auto snapshot, co_await describe_snapshot(steps.renew_deadline(), name));
  SnapshotExport operation(steps.renew_deadline(), std::move(snapshot), image, options);
  co_return co_await operation.run_export();
}

Task<Result<uint64_t>> export_snapshot(RenewableContext steps, SnapshotName name, ImageSink& image,
                                       const ExportOptions& options) {
  return run_until_interrupted(copy_snapshot(steps, std::move(name), image, options),
                               options.interruption);
}

}  // namespace

Task<Result<uint64_t>> export_image(Context context, std::string source, ImageSink& image,
                                    ExportOptions options) {
  const RenewableContext steps(context);
  if (source.contains('@')) {
    CO_ASSIGN_OR_RETURN(const SnapshotName name, parse_snapshot_name(source));
    co_return co_await export_snapshot(steps, name, image, options);
  }
  const SnapshotName name{source, make_temporary_name(context, "export-")};
  CO_RETURN_IF_ERROR(co_await create_snapshots(steps.renew_deadline(), {name}));
  const Result<uint64_t> byte_count = co_await export_snapshot(steps, name, image, options);
  const Status deleted = co_await delete_snapshots(steps.renew_deadline(), {name});
  co_return byte_count && !deleted ? std::unexpected(deleted.error()) : byte_count;
}

}  // namespace caldera::management
