#include "cli/images/image_file.h"

#include "base/checksum.h"
#include "protocol/geometry.h"

namespace caldera::cli {

Result<RawImageReader::Extent> RawImageReader::read_next_extent() {
  const uint64_t data_start = file_.find_data(next_offset_);
  if (data_start >= get_size()) {
    // A truncation looks like a hole, and a download in progress like a small image.
    RETURN_IF_ERROR(file_.check_is_unchanged());
    return Extent();
  }
  if (data_start >= data_end_) {
    data_end_ = std::min(round_up(file_.find_hole(data_start), kBlockSize),
                         round_up(get_size(), management::kVolumeSizeAlignment));
  }
  const uint64_t offset = round_down(data_start, kBlockSize);
  const Buffer data = Buffer::allocate(std::min(management::kMaxTransferSize, data_end_ - offset));
  RETURN_IF_ERROR(file_.read(offset, data.get_bytes()));
  progress_.show_progress(first_pass_checksum_ ? get_size() : offset, get_size());
  next_offset_ = offset + data.size();
  // Zeros are left out, because a preallocated range counts as a hole only until it is cached.
  const ByteSpan bytes = data.get_bytes();
  for (size_t start = management::find_block(bytes, 0, false); start < bytes.size();
       start = management::find_block(bytes, start + kBlockSize, false)) {
    const uint64_t block_offset = offset + start;
    checksum_ = compute_checksum(std::as_bytes(std::span(&block_offset, 1)), checksum_);
    checksum_ = compute_checksum(
        bytes.subspan(start, std::min<size_t>(kBlockSize, bytes.size() - start)), checksum_);
  }
  return Extent{offset, data};
}

Result<bool> RawImageReader::verify_next_extent() {
  if (!first_pass_checksum_) {
    first_pass_checksum_ = std::exchange(checksum_, 0);
    next_offset_ = data_end_ = 0;
  }
  ASSIGN_OR_RETURN(const Extent extent, read_next_extent());
  if (extent.data.empty() && checksum_ != first_pass_checksum_) {
    return file_.make_modification_error();
  }
  return !extent.data.empty();
}

Status RawImageWriter::begin(const management::ExportedSnapshot& snapshot) {
  size_bytes_ = snapshot.size_bytes;
  return file_.resize(size_bytes_);
}

Status RawImageWriter::write(uint64_t offset, ByteSpan data) {
  // Without this, ext4 searches for megabytes of free space around each scattered block at
  // writeback.
  file_.preallocate_range(offset, data.size());
  return file_.write(offset, data);
}

}  // namespace caldera::cli
