#include "cli/device_check.h"

#include "base/units.h"

namespace caldera::cli {
namespace {

constexpr uint64_t kBlankSize = 4 * kMiB;

}  // namespace

Task<Status> check_device_holds_no_other_data(Disk& disk, std::string path) {
  if (disk.get_size() < 2 * kBlankSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "device {} is too small: size_bytes={}", path,
                         disk.get_size());
  }
  co_return Status();
}

}  // namespace caldera::cli
