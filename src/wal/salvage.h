// Gets as much as possible out of damaged bytes.
#pragma once

#include "base/units.h"
#include "runtime/disk.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {

struct SalvagedData {
  Buffer data;  // Zeros stand for the unreadable sectors.
  bool has_unreadable_sectors = false;
};

// As read_extents(), but continues past unreadable sectors. `offset` and `length` are multiples of
// the sector size. Fails with kIo if no superblock can be read either, if the sector is in an
// unreadable region of over 128 KiB, or if sectors all over the disk are unreadable: a device has
// then failed, and its sectors may well be intact.
Task<Result<SalvagedData>> salvage_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length);

// As salvage_extents(), with any alignment, and also past unreadable regions.
Task<Result<Buffer>> read_readable_sectors(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length);

inline constexpr uint32_t kMaxCorrectableSize = kMiB;

// Inverts the one bit of `data` that explains `syndrome`, the XOR of the computed and the expected
// checksum, and returns false if there is none. The checksum also covers `suffix_size` intact bytes
// after `data`. Other damage is mistaken for one bit with a probability of data.size() / 2^29.
bool correct_bit_flip(MutableByteSpan data, uint32_t syndrome, size_t suffix_size = 0);

}  // namespace caldera::wal
