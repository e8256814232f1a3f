#include "cli/images/backup_file.h"

#include "nbd/wire.h"

namespace caldera::cli {
namespace {

using nbd::get_writable_bytes;

constexpr std::string_view kTruncationCause =
    "it has no trailer, so it is truncated or was never completed";

bool is_valid_record(const BackupRecord& record, uint64_t volume_size) {
  return record.length > 0 && record.offset < volume_size &&
         record.length <= volume_size - record.offset &&
         (record.type == BackupRecordType::kZeroes ||
          (record.type == BackupRecordType::kData && record.length <= kMaxBackupDataLength));
}

}  // namespace

Status BackupWriter::begin(const management::ExportedSnapshot& snapshot) {
  size_bytes_ = snapshot.size_bytes;
  const std::string name = management::format_snapshot_name(snapshot.name);
  const auto [base_path, base_digest] = base_.value_or(BaseReference());
  const BackupHeader header{.name_length = static_cast<uint16_t>(name.size()),
                            .base_path_length = static_cast<uint16_t>(base_path.native().size()),
                            .size_bytes = size_bytes_,
                            .identity = snapshot.identity,
                            .base_digest = base_digest};
  RETURN_IF_ERROR(append_bytes(get_record_bytes(header)));
  return append_bytes(to_bytes(name + base_path.native()));
}

Status BackupWriter::write(uint64_t offset, ByteSpan data) {
  const BackupRecord record{BackupRecordType::kData, offset, data.size()};
  CALDERA_ASSERT(is_valid_record(record, size_bytes_));
  RETURN_IF_ERROR(append_bytes(get_record_bytes(record)));
  return append_bytes(data);
}

Status BackupWriter::write_zeroes(uint64_t offset, uint64_t length) {
  return append_bytes(get_record_bytes(BackupRecord{BackupRecordType::kZeroes, offset, length}));
}

Status BackupWriter::commit() {
  const BackupTrailer trailer{.digest = hasher_.finish_digest()};
  RETURN_IF_ERROR(file_.append_bytes(get_record_bytes(trailer)));
  return file_.commit();
}

Status BackupWriter::append_bytes(ByteSpan bytes) {
  hasher_.add_bytes(bytes);
  return file_.append_bytes(bytes);
}

Result<BackupReader> BackupReader::open(const std::filesystem::path& path) {
  BackupReader reader(path);
  if (path == kStandardStreamName) {
    RETURN_IF_ERROR(check_standard_input());
  } else {
    ASSIGN_OR_RETURN(reader.file_, InputFile::open(path));
  }
  RETURN_IF_ERROR(reader.read_header());
  return reader;
}

Status BackupReader::read_header() {
  BackupHeader header;
  RETURN_IF_ERROR(consume_bytes(get_writable_bytes(header)));
  if (header.magic != kBackupMagic || header.version != kBackupVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is damaged, or is not a Caldera backup of version {}", path_.string(),
                      kBackupVersion);
  }
  if (file_) {
    trailer_position_ = std::max(file_->get_size(), sizeof(trailer_)) - sizeof(trailer_);
    RETURN_IF_ERROR(file_->read(trailer_position_, get_writable_bytes(trailer_)));
    if (trailer_.magic != kBackupEndMagic || trailer_position_ < position_) {
      return make_damage_error(kTruncationCause);
    }
  }
  std::string text(header.name_length + header.base_path_length, '\0');
  RETURN_IF_ERROR(consume_bytes(std::as_writable_bytes(std::span(text))));
  const auto name = management::parse_snapshot_name(text.substr(0, header.name_length));
  if (!name || !management::validate_volume_size(header.size_bytes)) {
    return make_damage_error("its header has an invalid snapshot name or size");
  }
  snapshot_ = {*name, header.identity, header.size_bytes};
  if (header.base_path_length > 0) {
    base_ = {text.substr(header.name_length), header.base_digest};
  }
  return {};
}

// Returns nullopt at the trailer.
Result<std::optional<BackupRecord>> BackupReader::read_record() {
  if (position_ == trailer_position_) {
    return std::nullopt;
  }
  BackupRecord record;
  RETURN_IF_ERROR(read_bytes(get_writable_bytes(record)));
  if (file_ || load_record<BackupMagic>(get_record_bytes(record)) != kBackupEndMagic) {
    hasher_.add_bytes(get_record_bytes(record));
    return record;
  }
  copy_bytes(get_record_bytes(record), get_writable_bytes(trailer_));
  RETURN_IF_ERROR(read_bytes(get_writable_bytes(trailer_).subspan(sizeof(record))));
  std::byte extra_byte{};
  ASSIGN_OR_RETURN(const size_t extra_count, read_standard_input(std::span(&extra_byte, 1)));
  if (extra_count != 0) {
    return make_damage_error("it continues after its trailer");
  }
  return std::nullopt;
}

Result<std::optional<BackupReader::Range>> BackupReader::read_next_range() {
  ASSIGN_OR_RETURN(const std::optional<BackupRecord> next_record, read_record());
  if (!next_record) {
    if (hasher_.finish_digest() != trailer_.digest) {
      return make_damage_error("its contents do not match its SHA-256 digest");
    }
    return std::nullopt;
  }
  const BackupRecord& record = *next_record;
  if (!is_valid_record(record, snapshot_.size_bytes)) {
    return make_damage_error(fmt::format("the record before offset {} is invalid", position_));
  }
  Range range{record.offset, record.length};
  if (record.type == BackupRecordType::kData) {
    range.data = Buffer::allocate(record.length);
    RETURN_IF_ERROR(consume_bytes(range.data.get_bytes()));
  }
  return range;
}

Status BackupReader::read_bytes(MutableByteSpan destination) {
  if (destination.size() > trailer_position_ - position_) {
    return make_damage_error(fmt::format("the field at offset {} passes its end", position_));
  }
  const uint64_t offset = std::exchange(position_, position_ + destination.size());
  if (file_) {
    return file_->read(offset, destination);
  }
  ASSIGN_OR_RETURN(const size_t byte_count, read_standard_input(destination));
  return byte_count == destination.size() ? Status() : make_damage_error(kTruncationCause);
}

Status BackupReader::consume_bytes(MutableByteSpan destination) {
  RETURN_IF_ERROR(read_bytes(destination));
  hasher_.add_bytes(destination);
  return {};
}

std::unexpected<Error> BackupReader::make_damage_error(std::string_view cause) const {
  return make_error(ErrorCode::kCorrupt, "{} is damaged: {}", path_.string(), cause);
}

}  // namespace caldera::cli
