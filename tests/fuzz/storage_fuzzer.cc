// Applies arbitrary records to a fragment index. An accepted index must survive a checkpoint.
#include <cstdint>

#include "base/units.h"
#include "storage/records.h"

namespace caldera::storage {
namespace {

constexpr uint32_t kZoneSize = 4 * kMiB;

std::string encode_index(const FragmentIndex& index) {
  std::string records;
  for (const auto& [id, chunk] : index.get_chunks()) {
    append_fragment_record(records, id, chunk);
  }
  for (const auto& [id, segment] : index.get_segments()) {
    append_fragment_record(records, id, segment);
  }
  return records;
}

void fuzz_records(ByteSpan input) {
  (void)parse_identity(to_string_view(input));
  FragmentIndex index(kZoneSize);
  if (!apply_records(index, 0, input)) {
    return;
  }
  const std::string checkpoint = encode_index(index);
  CALDERA_ASSERT(checkpoint.size() == get_checkpoint_size(index));
  FragmentIndex restored(kZoneSize);
  CALDERA_ASSERT(apply_records(restored, 0, to_bytes(checkpoint)).has_value());
  CALDERA_ASSERT(encode_index(restored) == checkpoint);
  CALDERA_ASSERT(restored.get_used_bytes() == index.get_used_bytes());
}

}  // namespace
}  // namespace caldera::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  caldera::storage::fuzz_records(std::as_bytes(std::span(data, size)));
  return 0;
}
