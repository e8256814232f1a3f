#include "protocol/volume_move.h"

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace caldera {
namespace {

// A qualified identifier has its top bit set, and its shard in the next 11 bits.
constexpr uint64_t kQualifiedBit = uint64_t{1} << 63;
constexpr int kShardShift = 52;
constexpr uint64_t kLocalMask = (uint64_t{1} << kShardShift) - 1;
static_assert((uint64_t{kMaxShardCount} << kShardShift) < kQualifiedBit);

struct RedirectRecord {
  uint64_t shard = 0;
  uint64_t operation = 0;
};

}  // namespace

Error make_redirect_error(std::optional<Redirect> redirect, ShardId previous_shard) {
  Error error{kVolumeMoved,
              fmt::format("a volume has left shard {} during the request: repeat the request",
                          previous_shard)};
  if (redirect) {
    append_record(error.detail, RedirectRecord{redirect->shard.value, redirect->operation});
  } else {
    error.detail = "divided";
  }
  return error;
}

std::optional<Redirect> find_redirect(const Error& error) {
  if (error.code != kVolumeMoved || error.detail.size() != sizeof(RedirectRecord)) {
    return std::nullopt;
  }
  const auto record = load_record<RedirectRecord>(to_bytes(error.detail));
  return Redirect{ShardId(static_cast<uint32_t>(record.shard)), record.operation};
}

uint64_t qualify_identifier(ShardId shard, uint64_t identifier) {
  return identifier == 0 || is_qualified_identifier(identifier)
             ? identifier
             : kQualifiedBit | uint64_t{shard.value} << kShardShift | (identifier & kLocalMask);
}

bool is_qualified_identifier(uint64_t identifier) { return (identifier & kQualifiedBit) != 0; }

ExportName get_original_name(ExportName name) {
  if (const uint64_t identifier = name.attachment.value; is_qualified_identifier(identifier)) {
    name.shard = ShardId(static_cast<uint32_t>((identifier & ~kQualifiedBit) >> kShardShift));
    name.attachment = AttachmentId(identifier & kLocalMask);
  }
  return name;
}

bool AttachmentLocation::follow_redirect(const Error& error) {
  const std::optional<Redirect> redirect = find_redirect(error);
  if (!redirect || redirect->operation <= operation_) {
    return false;
  }
  attachment_ = AttachmentId(qualify_identifier(shard_, attachment_.value));
  shard_ = redirect->shard;
  operation_ = redirect->operation;
  return true;
}

}  // namespace caldera
