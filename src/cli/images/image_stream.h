// Raw images that are read or written from their first byte to their last.
#pragma once

#include "cli/images/byte_streams.h"
#include "cli/images/progress_bar.h"
#include "management/image_export.h"
#include "management/image_import.h"

namespace caldera::cli {

class StreamImageReader final : public management::ImageSource {
 public:
  // Fills the span with the bytes at the offset, unless the image ends, and returns their number.
  using ReadFunction = std::function<Result<size_t>(uint64_t offset, MutableByteSpan)>;

  // It fails unless the image has exactly `size_bytes`, and, without `is_raw`, no other format.
  StreamImageReader(std::string name, ReadFunction read, uint64_t size_bytes, bool is_raw,
                    ProgressBar& progress)
      : name_(std::move(name)),
        read_(std::move(read)),
        size_bytes_(size_bytes),
        is_raw_(is_raw),
        progress_(progress) {}

  uint64_t get_size() const override { return size_bytes_; }
  Result<Extent> read_next_extent() override;

 private:
  std::string name_;
  ReadFunction read_;
  uint64_t size_bytes_;
  bool is_raw_;
  ProgressBar& progress_;
  uint64_t next_offset_ = 0;
};

// Writes the holes as zeros.
class StreamImageWriter final : public management::ImageSink {
 public:
  using StreamFactory = std::function<Result<std::unique_ptr<OutputStream>>(uint64_t size_bytes)>;

  explicit StreamImageWriter(StreamFactory open_stream) : open_stream_(std::move(open_stream)) {}

  uint64_t get_size() const { return size_bytes_; }

  Status begin(const management::ExportedSnapshot& snapshot) override;
  Status write(uint64_t offset, ByteSpan data) override;
  Status write_zeroes(uint64_t /*offset*/, uint64_t /*length*/) override { return {}; }
  Status commit();

 private:
  StreamFactory open_stream_;
  std::unique_ptr<OutputStream> stream_;
  uint64_t size_bytes_ = 0;
  uint64_t position_ = 0;
  Status status_;  // Nothing follows a failed write.
};

}  // namespace caldera::cli
