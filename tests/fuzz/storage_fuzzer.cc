// Applies or salvages arbitrary records. The resulting index must survive a checkpoint.
#include <cstdint>

#include "base/units.h"
#include "storage/records.h"

namespace caldera::storage {
namespace {

constexpr uint32_t kZoneSize = 4 * kMiB;

std::string encode_index(const FragmentIndex& index) {
  std::string records;
  for (const auto& [group, position] : index.get_history_positions()) {
    records += encode_history_record(group, position);
  }
  for (const auto& [group, commits] : index.get_witnessed_commits()) {
    records += encode_commits_prefix(group, commits);
    records += to_string_view(commits.entries.get_bytes());
  }
  for (const auto& [id, chunk] : index.get_chunks().list_after()) {
    append_fragment_record(records, id, chunk);
  }
  for (const auto& [id, segment] : index.get_segments().list_after()) {
    append_fragment_record(records, id, segment);
  }
  return records;
}

void fuzz_records(ByteSpan input) {
  (void)parse_identity(to_string_view(input));
  FragmentIndex index(kZoneSize);
  ReplayState state{index};
  if (!apply_records(state, 0, input)) {
    salvage_fragment_records(state, input, true);
  }
  const std::string checkpoint = encode_index(index);
  CALDERA_ASSERT(checkpoint.size() == get_checkpoint_size(index));
  FragmentIndex restored(kZoneSize);
  ReplayState restored_state{restored};
  CALDERA_ASSERT(apply_records(restored_state, 0, to_bytes(checkpoint)).has_value());
  CALDERA_ASSERT(encode_index(restored) == checkpoint);
  CALDERA_ASSERT(restored.get_used_bytes() == index.get_used_bytes());
}

}  // namespace
}  // namespace caldera::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  caldera::storage::fuzz_records(std::as_bytes(std::span(data, size)));
  return 0;
}
