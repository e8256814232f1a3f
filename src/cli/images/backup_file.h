#pragma once

#include "cli/images/backup_format.h"
#include "cli/images/large_files.h"

namespace caldera::cli {

// How an incremental backup names the backup that it extends.
struct BaseReference {
  std::filesystem::path relative_path;  // From the directory of the incremental backup.
  Digest digest{};
};

// Writes to `file`, which must be empty.
class BackupWriter final : public management::ImageSink {
 public:
  BackupWriter(OutputStream& file, std::optional<BaseReference> base)
      : file_(file), base_(std::move(base)) {}

  uint64_t get_size() const { return size_bytes_; }

  Status begin(const management::ExportedSnapshot& snapshot) override;
  Status write(uint64_t offset, ByteSpan data) override;
  Status write_zeroes(uint64_t offset, uint64_t length) override;

  // Writes the trailer, without which the file is invalid, and commits the file.
  Status commit();

 private:
  Status append_bytes(ByteSpan bytes);

  OutputStream& file_;
  std::optional<BaseReference> base_;
  Sha256Hasher hasher_;
  uint64_t size_bytes_ = 0;
};

// Reads one file once. Its errors are kCorrupt for damage, and name the file.
class BackupReader {
 public:
  struct Range {
    uint64_t offset = 0;
    uint64_t length = 0;
    Buffer data;  // Empty for zeros.
  };

  // Checks the header and the trailer, but not the digest. For kStandardStreamName, the trailer and
  // the file's size are known only at the end.
  static Result<BackupReader> open(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_file_size() const { return file_ ? file_->get_size() : position_; }
  const management::ExportedSnapshot& get_snapshot() const { return snapshot_; }
  const std::optional<BaseReference>& get_base() const { return base_; }
  const Digest& get_digest() const { return trailer_.digest; }
  uint64_t get_position() const { return position_; }

  // Returns nullopt at the end, once the digest has confirmed all earlier results.
  Result<std::optional<Range>> read_next_range();

 private:
  explicit BackupReader(std::filesystem::path path) : path_(std::move(path)) {}

  Status read_header();
  Result<std::optional<BackupRecord>> read_record();
  Status read_bytes(MutableByteSpan destination);
  Status consume_bytes(MutableByteSpan destination);
  std::unexpected<Error> make_damage_error(std::string_view cause) const;

  std::filesystem::path path_;
  std::optional<InputFile> file_;  // Absent for the standard input.
  management::ExportedSnapshot snapshot_;
  std::optional<BaseReference> base_;
  BackupTrailer trailer_;
  Sha256Hasher hasher_;
  uint64_t position_ = 0;
  uint64_t trailer_position_ = UINT64_MAX;
};

}  // namespace caldera::cli
