#include "wal/zone_search.h"

#include "wal/batch.h"
#include "wal/salvage.h"

namespace caldera::wal {

Task<Result<std::optional<Extent>>> search_for_zone(Disk& disk, const Superblock& superblock,
                                                    uint64_t zone_index) {
  constexpr uint64_t kTransferSize = 4 * kMiB;
  const uint64_t disk_size = round_down(disk.get_size(), kPageSize);
  std::optional<Extent> zone;
  for (uint64_t start = 0; start < disk_size; start += kTransferSize) {
    const uint64_t length = std::min(kTransferSize, disk_size - start);
    CO_ASSIGN_OR_RETURN(const SalvagedData pages,
                        co_await salvage_extents(disk, {{start, length}}, 0, length));
    for (uint64_t offset = 0; offset < length; offset += kPageSize) {
      const auto header = load_record<BatchHeader>(pages.data.get_bytes().subspan(offset));
      if (header.nonce != superblock.nonce ||
          header.position / superblock.zone_size != zone_index) {
        continue;
      }
      const Extent implied{start + offset - header.position % superblock.zone_size,
                           superblock.zone_size};
      if (std::exchange(zone, implied).value_or(implied) != implied) {
        co_return std::nullopt;
      }
    }
  }
  co_return zone;
}

}  // namespace caldera::wal
