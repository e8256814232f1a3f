#include "wal/superblock.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "wal/extent_io.h"
#include "wal/salvage.h"
#include "wal/zone_table.h"

namespace caldera::wal {
namespace {

constexpr std::array<char, 8> kMagic{'C', 'A', 'L', 'D', 'E', 'R', 'A', 'W'};

// `magic`, `checksum` and `version` keep their offsets and meaning in every version.
struct SuperblockHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t checksum = 0;  // Of the rest of the page.
  FormatVersion version = 0;
  Uuid uuid{};
  uint64_t nonce = 0;
  Owner owner{};
  uint32_t zone_size = 0;
  uint32_t root_depth = 0;
  uint32_t root_size = 0;
};
static_assert(sizeof(SuperblockHeader) == 56);

uint32_t compute_page_checksum(ByteSpan page) {
  return compute_checksum(page.subspan(offsetof(SuperblockHeader, version)));
}

bool has_magic(ByteSpan page) { return load_record<SuperblockHeader>(page).magic == kMagic; }

bool is_intact(ByteSpan page) {
  return has_magic(page) &&
         load_record<SuperblockHeader>(page).checksum == compute_page_checksum(page);
}

// Whether `page` was a superblock of any version, even if the damage includes its magic.
bool has_partial_magic(ByteSpan page) {
  constexpr int kMinEqualByteCount = 6;
  return std::inner_product(kMagic.begin(), kMagic.end(), to_string_view(page).begin(), 0,
                            std::plus(), std::equal_to()) >= kMinEqualByteCount;
}

// Returns whether the checksummed bytes of `page` are intact, after at most one bit is inverted.
bool correct_copy(MutableByteSpan page) {
  const uint32_t syndrome =
      load_record<SuperblockHeader>(page).checksum ^ compute_page_checksum(page);
  return std::popcount(syndrome) <= 1 ||
         correct_bit_flip(page.subspan(offsetof(SuperblockHeader, version)), syndrome);
}

Task<Result<SalvagedData>> read_copy(Disk& disk, uint64_t offset) {
  return salvage_extents(disk, {{offset, kPageSize}}, 0, kPageSize);
}

Result<Superblock> parse_superblock(ByteSpan page, Owner owner) {
  const auto header = load_record<SuperblockHeader>(page);
  RETURN_IF_ERROR(check_format_supported(header.version, "disk"));
  if (header.owner != owner) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk belongs to another role: owner={} expected_owner={}",
                      std::to_underlying(header.owner), std::to_underlying(owner));
  }
  if (header.root_size > kMaxSuperblockRootSize || !is_valid_zone_size(header.zone_size)) {
    return make_error(ErrorCode::kCorrupt, "superblock is invalid: root_size={} zone_size={}",
                      header.root_size, header.zone_size);
  }
  return Superblock{
      .format_version = header.version,
      .owner = header.owner,
      .uuid = header.uuid,
      .nonce = header.nonce,
      .zone_size = header.zone_size,
      .root_depth = header.root_depth,
      .root = std::string(to_string_view(page.subspan(sizeof(header), header.root_size)))};
}

}  // namespace

bool is_torn_first_superblock(ByteSpan page) {
  const size_t written_size =
      std::ranges::mismatch(kMagic, to_string_view(page)).in1 - kMagic.begin();
  return has_magic(page) || is_zero(page.subspan(written_size));
}

Buffer encode_superblock(const Superblock& superblock) {
  CALDERA_ASSERT(superblock.root.size() <= kMaxSuperblockRootSize);
  SuperblockHeader header{.version = superblock.format_version,
                          .uuid = superblock.uuid,
                          .nonce = superblock.nonce,
                          .owner = superblock.owner,
                          .zone_size = superblock.zone_size,
                          .root_depth = superblock.root_depth,
                          .root_size = static_cast<uint32_t>(superblock.root.size())};
  Buffer page = Buffer::allocate_zeroed(kPageSize);
  copy_bytes(get_record_bytes(header), page.get_bytes());
  copy_bytes(to_bytes(superblock.root), page.get_bytes().subspan(sizeof(header)));
  header.checksum = compute_page_checksum(page.get_bytes());
  copy_bytes(get_record_bytes(header), page.get_bytes());
  return page;
}

Task<Result<std::optional<Superblock>>> load_superblock(Disk& disk, Owner owner, bool salvages) {
  CO_ASSIGN_OR_RETURN(const SalvagedData first, co_await read_copy(disk, 0));
  CO_ASSIGN_OR_RETURN(const SalvagedData second, co_await read_copy(disk, kPageSize));
  // The second copy is written first, so it is never the older one.
  const std::array pages{second.data.get_bytes(), first.data.get_bytes()};
  if (const auto* const page = std::ranges::find_if(pages, is_intact); page != pages.end()) {
    co_return parse_superblock(*page, owner);
  }
  // A format that was interrupted in the second copy has not touched the first one.
  if (std::ranges::none_of(pages, has_partial_magic) ||
      (is_zero(first.data.get_bytes()) && !first.has_unreadable_sectors)) {
    co_return std::nullopt;
  }
  for (const MutableByteSpan page : pages) {
    if (salvages && correct_copy(page)) {
      co_return parse_superblock(page, owner);
    }
  }
  co_return make_error(ErrorCode::kCorrupt, "both copies of the superblock are damaged");
}

Task<Status> repair_superblocks(Disk& disk, const Superblock& superblock) {
  const BufferChain page{encode_superblock(superblock)};
  for (const uint64_t offset : {kPageSize, uint64_t{0}}) {
    CO_ASSIGN_OR_RETURN(const SalvagedData copy, co_await read_copy(disk, offset));
    if (copy.has_unreadable_sectors ||
        !std::ranges::equal(copy.data.get_bytes(), page.front().get_bytes())) {
      CO_RETURN_IF_ERROR(co_await disk.write(offset, page, Disk::Durability::kDurable));
    }
  }
  co_return Status();
}

Task<Status> store_superblock(Disk& disk, const Superblock& superblock) {
  const BufferChain page{encode_superblock(superblock)};
  CO_RETURN_IF_ERROR(co_await disk.write(kPageSize, page, Disk::Durability::kDurable));
  co_return co_await disk.write(0, page, Disk::Durability::kDurable);
}

}  // namespace caldera::wal
