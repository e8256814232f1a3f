#include "protocol/geometry.h"

#include "base/checksum.h"

namespace caldera {
namespace {

uint32_t compute_row_checksum(ByteSpan row, uint32_t fragment_seed, uint32_t row_index) {
  CALDERA_ASSERT(row.size() == kRowSize);
  return compute_checksum(row.first(kBlockSize), fragment_seed + row_index);
}

}  // namespace

uint32_t compute_fragment_seed(ShardId shard, ObjectId chunk, uint32_t fragment_index) {
  return compute_checksum(get_record_bytes(FragmentId{chunk, shard, fragment_index}));
}

void write_row_checksum(MutableByteSpan row, uint32_t fragment_seed, uint32_t row_index) {
  const uint32_t checksum = compute_row_checksum(row, fragment_seed, row_index);
  copy_bytes(get_record_bytes(checksum), row.subspan(kBlockSize));
}

bool is_row_intact(ByteSpan row, uint32_t fragment_seed, uint32_t row_index) {
  return compute_row_checksum(row, fragment_seed, row_index) ==
         load_record<uint32_t>(row.subspan(kBlockSize));
}

}  // namespace caldera
