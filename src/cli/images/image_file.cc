#include "cli/images/image_file.h"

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
  progress_.show_progress(offset, get_size());
  next_offset_ = offset + data.size();
  return Extent{offset, data};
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
