#include "cli/device_check.h"

#include <algorithm>

#include "base/units.h"
#include "wal/superblock.h"

namespace caldera::cli {
namespace {

constexpr uint64_t kBlankSize = 4 * kMiB;

}  // namespace

Task<Status> check_device_holds_no_other_data(Disk& disk, std::string path) {
  if (disk.get_size() < 2 * kBlankSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "device {} is too small: size_bytes={}", path,
                         disk.get_size());
  }
  for (const uint64_t offset : {uint64_t{0}, disk.get_size() - kBlankSize}) {
    CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await disk.read(offset, kBlankSize));
    const ByteSpan bytes = buffer.get_bytes();
    if (offset == 0 && (wal::has_partial_superblock_magic(bytes) ||
                        wal::has_partial_superblock_magic(bytes.subspan(wal::kPageSize)))) {
      break;
    }
    const auto data =
        std::ranges::find_if(bytes, [](std::byte value) { return value != std::byte{0}; });
    if (data != bytes.end()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "device {} holds other data at offset {}, and was not formatted: if "
                           "that data is not needed, zero the first and the last {} MiB",
                           path, offset + (data - bytes.begin()), kBlankSize / kMiB);
    }
  }
  co_return Status();
}

}  // namespace caldera::cli
