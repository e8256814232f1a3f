// Raw images, which may be sparse.
#pragma once

#include "cli/images/large_files.h"
#include "cli/images/progress_bar.h"
#include "management/image_export.h"
#include "management/image_import.h"

namespace caldera::cli {

class RawImageReader final : public management::ImageSource {
 public:
  RawImageReader(const InputFile& file, ProgressBar& progress) : file_(file), progress_(progress) {}

  uint64_t get_size() const override { return file_.get_size(); }
  Result<Extent> read_next_extent() override;

  // Reads the image again: a write to a block device or through a memory mapping may leave the
  // modification time unchanged.
  Result<bool> verify_next_extent() override;

 private:
  const InputFile& file_;
  ProgressBar& progress_;
  uint64_t next_offset_ = 0;
  uint64_t data_end_ = 0;  // The next hole, rounded up to a block.
  uint32_t checksum_ = 0;  // Of the nonzero blocks of this pass, with their offsets.
  std::optional<uint32_t> first_pass_checksum_;
};

// `file` must be empty.
class RawImageWriter final : public management::ImageSink {
 public:
  explicit RawImageWriter(OutputFile& file) : file_(file) {}

  uint64_t get_size() const { return size_bytes_; }

  Status begin(const management::ExportedSnapshot& snapshot) override;
  Status write(uint64_t offset, ByteSpan data) override;
  Status write_zeroes(uint64_t /*offset*/, uint64_t /*length*/) override { return {}; }
  Status commit() { return file_.commit(); }

 private:
  OutputFile& file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace caldera::cli
