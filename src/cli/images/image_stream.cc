#include "cli/images/image_stream.h"

#include <algorithm>

#include "cli/images/format_detection.h"

namespace caldera::cli {

Result<StreamImageReader::Extent> StreamImageReader::read_next_extent() {
  constexpr size_t kSectorSize = management::kVolumeSizeAlignment;
  const uint64_t offset = next_offset_;
  const size_t length = std::min(management::kMaxTransferSize, size_bytes_ - offset);
  // At the end, one byte tests for more.
  const Buffer data = Buffer::allocate_zeroed(round_up(std::max<size_t>(length, 1), kSectorSize));
  ASSIGN_OR_RETURN(const size_t byte_count,
                   read_(offset, data.get_bytes().first(std::max<size_t>(length, 1))));
  if (!is_raw_) {
    const std::string_view text = to_string_view(data.get_bytes().first(byte_count));
    const bool has_footer = offset + byte_count == size_bytes_ && byte_count >= kSectorSize;
    RETURN_IF_ERROR(check_sectors_are_raw(
        name_, std::string(text.substr(0, offset == 0 ? kSectorSize : 0)),
        std::string(text.substr(byte_count - (has_footer ? kSectorSize : 0)))));
  }
  if (byte_count != length) {
    return make_error(ErrorCode::kIo, "{} has {} {} bytes, expected exactly {}", name_,
                      length == 0 ? "more than" : "only", offset + std::min(byte_count, length),
                      size_bytes_);
  }
  next_offset_ += length;
  progress_.show_progress(next_offset_, size_bytes_);
  return length == 0 ? Extent() : Extent{offset, data};
}

Status StreamImageWriter::begin(const management::ExportedSnapshot& snapshot) {
  size_bytes_ = snapshot.size_bytes;
  ASSIGN_OR_RETURN(stream_, open_stream_(size_bytes_));
  return {};
}

Status StreamImageWriter::write(uint64_t offset, ByteSpan data) {
  static const std::vector<std::byte> zeros(kMiB);
  CALDERA_ASSERT(offset >= position_);
  while (status_ && position_ < offset) {
    const size_t length = std::min<uint64_t>(offset - position_, zeros.size());
    status_ = stream_->append_bytes(std::span(zeros).first(length));
    position_ += length;
  }
  if (status_) {
    status_ = stream_->append_bytes(data);
    position_ += data.size();
  }
  return status_;
}

Status StreamImageWriter::commit() {
  RETURN_IF_ERROR(write(size_bytes_, {}));
  return stream_->commit();
}

}  // namespace caldera::cli
