#include "management/object_ids.h"

#include <charconv>

#include "management/targets.h"

namespace caldera::management {
namespace {

Status compare_ids(std::string_view name, std::string_view id, std::string_view expected_id) {
  if (id != expected_id) {
    return make_error(ErrorCode::kNotFound, "'{}' has the ID {:?}, expected {:?}", name, id,
                      expected_id);
  }
  return {};
}

}  // namespace

std::string format_volume_id(uint64_t volume) { return fmt::format("vol-{:016x}", volume); }

// A snapshot has no stored identifier, but these fields never change.
std::string format_snapshot_id(const proto::SnapshotInfo& snapshot) {
  constexpr size_t kDigestPrefixSize = 8;
  const std::string digest =
      compute_fingerprint(fmt::format("{} {} {} {}", snapshot.volume(), snapshot.request_index(),
                                      snapshot.created_at_ms(), snapshot.name()));
  return fmt::format("snap-{:02x}", fmt::join(to_bytes(digest).first(kDigestPrefixSize), ""));
}

std::string format_attachment_id(AttachmentId attachment) {
  return fmt::format("att-{:016x}", attachment.value);
}

Result<AttachmentId> parse_attachment_id(std::string_view text) {
  const std::string_view digits = text.substr(text.find('-') + 1);
  AttachmentId attachment;
  std::from_chars(digits.begin(), digits.end(), attachment.value, 16);
  if (attachment == AttachmentId() || format_attachment_id(attachment) != text) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid attachment ID {:?}: expected \"att-\" and 16 hexadecimal digits",
                      text);
  }
  return attachment;
}

Task<Status> check_volume_id(Context context, std::string volume, std::string expected_id) {
  CALDERA_ASSERT(context.attempt != nullptr);
  if (context.is_replay()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {volume}));
  co_return compare_ids(volume, format_volume_id(targets.front().id.volume()), expected_id);
}

Task<Status> check_snapshot_id(Context context, SnapshotName name, std::string expected_id) {
  CALDERA_ASSERT(context.attempt != nullptr);
  if (context.is_replay()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {name}));
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
  co_return compare_ids(targets.front().name, format_snapshot_id(snapshots.front()), expected_id);
}

}  // namespace caldera::management
