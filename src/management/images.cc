#include "management/images.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "management/attachments.h"
#include "management/map_scanner.h"
#include "management/requests.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "nbd/client.h"

namespace caldera::management {
namespace {

constexpr uint64_t kTransferSize = 8 * kMiB;
constexpr uint64_t kWindowSize = 8 * kTransferSize;
constexpr size_t kMaxTransferCount = 256;

// Bounds the number and the total size of the transfers in progress, and keeps the first error.
class TransferWindow {
 public:
  // Fails without starting `transfer` once an earlier one has failed.
  Task<Status> start_transfer(uint64_t size, Task<Status> transfer) {
    while (transfers_.size() >= kMaxTransferCount || total_size_ + size > kWindowSize) {
      co_await transfers_.wait_for_next();
    }
    if (status_) {
      total_size_ += size;
      transfers_.spawn(run_transfer(size, std::move(transfer)));
    }
    co_return status_;
  }

  Task<Status> finish_transfers() {
    co_await transfers_.join();
    co_return status_;
  }

 private:
  Task<> run_transfer(uint64_t size, Task<Status> transfer) {
    if (Status status = co_await transfer; status_) {
      status_ = std::move(status);
    }
    total_size_ -= size;
  }

  Status status_;
  uint64_t total_size_ = 0;
  TaskScope transfers_;
};

// Returns the offset of the first block of `data` from `offset` on that is all zeros if `is_zero`,
// and otherwise of the first that is not. Returns the size if there is none.
size_t find_block(ByteSpan data, size_t offset, bool is_zero) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  for (; offset < data.size(); offset += kBlockSize) {
    const size_t length = std::min<size_t>(kBlockSize, data.size() - offset);
    if ((std::memcmp(&data[offset], kZeros.data(), length) == 0) == is_zero) {
      return offset;
    }
  }
  return data.size();
}

// Writes the blocks of `data` that are not zero.
Task<Status> upload_data(nbd::Client& client, uint64_t offset, Buffer data, uint64_t& byte_count) {
  std::vector<Task<Result<Buffer>>> writes;
  for (size_t start = find_block(data.get_bytes(), 0, false); start < data.size();) {
    const size_t end = find_block(data.get_bytes(), start, true);
    writes.push_back(client.call(nbd::Command::kWrite, offset + start, end - start,
                                 data.get_slice(start, end - start)));
    byte_count += end - start;
    start = find_block(data.get_bytes(), end, false);
  }
  for (const Result<Buffer>& result : co_await wait_for_all(std::move(writes))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return Status();
}

Task<Result<uint64_t>> upload_to_export(Network& network, TlsStarter start_tls, Image& image,
                                        nbd::Uri uri) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      co_await nbd::Client::connect(network, uri, std::move(start_tls)));
  uint64_t byte_count = 0;
  uint64_t data_end = 0;
  TransferWindow window;
  for (uint64_t offset = image.find_data(0); offset < image.get_size();) {
    if (offset >= data_end) {
      data_end = std::min(round_up(image.find_hole(offset), kBlockSize), client->get_size());
    }
    offset = round_down(offset, kBlockSize);
    const Buffer data = Buffer::allocate(std::min(kTransferSize, data_end - offset));
    CO_RETURN_IF_ERROR(image.read(offset, data.get_bytes()));
    CO_RETURN_IF_ERROR(co_await window.start_transfer(
        data.size(), upload_data(*client, offset, data, byte_count)));
    image.report_progress(offset);
    offset = image.find_data(offset + data.size());
  }
  CO_RETURN_IF_ERROR(co_await window.finish_transfers());
  co_return byte_count;
}

Task<Result<uint64_t>> upload_image(Context context, Network& network, TlsStarter start_tls,
                                    Image& image, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto attachments, co_await attach_volumes(context, {name}, {}));
  CO_ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
  const auto byte_count = co_await upload_to_export(network, std::move(start_tls), image, uri);
  if (has_error(byte_count, ErrorCode::kUnavailable)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the NBD connection to gateway '{}' failed: {}; run the import again",
                         attachments.front().gateway, byte_count.error());
  }
  co_return byte_count;
}

Task<Status> download_range(MapView& view, uint64_t offset, uint64_t end, Image& image) {
  CO_ASSIGN_OR_RETURN(
      const BufferChain blocks,
      co_await view.read_blocks(offset / kBlockSize, divide_round_up(end, kBlockSize)));
  co_return image.write(offset, flatten_chain(blocks).get_bytes().first(end - offset));
}

Task<Result<uint64_t>> export_snapshot(Context context, SnapshotName name, Image& image) {
  MapScanner scanner(context);
  CO_ASSIGN_OR_RETURN(const MappedDisk disk, co_await scanner.load_snapshot(name));
  CO_RETURN_IF_ERROR(image.resize(disk.size_bytes));
  std::vector<ComparedRange> ranges;
  CO_RETURN_IF_ERROR(co_await MapScanner::compare_disks({}, disk, [&](const ComparedRange& range) {
    if (!range.is_zero) {
      ranges.push_back(range);
    }
  }));
  uint64_t byte_count = 0;
  TransferWindow window;
  for (const ComparedRange& range : ranges) {
    const uint64_t end = range.offset + range.length;
    for (uint64_t offset = range.offset; offset < end; offset += kTransferSize) {
      const uint64_t size = std::min(kTransferSize, end - offset);
      CO_RETURN_IF_ERROR(co_await window.start_transfer(
          size, download_range(*disk.view, offset, offset + size, image)));
      image.report_progress(offset);
    }
    byte_count += range.length;
  }
  CO_RETURN_IF_ERROR(co_await window.finish_transfers());
  co_return byte_count;
}

std::string make_temporary_name(const Context& context, std::string_view prefix) {
  return fmt::format("{}-{}", prefix, boost::algorithm::hex_lower(generate_request_id(context)));
}

}  // namespace

Task<Result<uint64_t>> import_image(Context context, Network& nbd_network, TlsStarter start_tls,
                                    Image& image, std::string name) {
  const RenewableContext steps(context);
  if (const auto volume = co_await get_volume_info(steps.renew_deadline(), name);
      !has_error(volume, ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(volume);
    co_return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
  }
  const std::string partial_name = make_temporary_name(context, "import");
  CO_RETURN_IF_ERROR(co_await create_volumes(steps.renew_deadline(), {partial_name},
                                             round_up(image.get_size(), kVolumeSizeAlignment)));
  Result<uint64_t> byte_count = co_await upload_image(steps.renew_deadline(), nbd_network,
                                                      std::move(start_tls), image, partial_name);
  const Status detached = co_await detach_volumes(steps.renew_deadline(), {partial_name});
  if (byte_count) {
    const Status renamed =
        detached ? co_await rename_volume(steps.renew_deadline(), partial_name, name) : detached;
    if (!renamed) {
      co_return make_error(renamed.error().code,
                           "{}; the image was copied to volume '{}', which may need a rename",
                           renamed.error(), partial_name);
    }
  } else if (!detached || !co_await delete_volumes(steps.renew_deadline(), {partial_name})) {
    byte_count.error().message += fmt::format("; delete the incomplete volume '{}'", partial_name);
  }
  co_return byte_count;
}

Task<Result<uint64_t>> export_image(Context context, std::string source, Image& image) {
  if (source.contains('@')) {
    CO_ASSIGN_OR_RETURN(const SnapshotName name, parse_snapshot_name(source));
    co_return co_await export_snapshot(context, name, image);
  }
  const RenewableContext steps(context);
  const SnapshotName name{source, make_temporary_name(context, "export")};
  CO_RETURN_IF_ERROR(co_await create_snapshots(steps.renew_deadline(), {name}));
  const Result<uint64_t> byte_count = co_await export_snapshot(steps.renew_deadline(), name, image);
  const Status deleted = co_await delete_snapshots(steps.renew_deadline(), {name});
  co_return byte_count && !deleted ? std::unexpected(deleted.error()) : byte_count;
}

}  // namespace caldera::management
