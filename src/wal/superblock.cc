#include "wal/superblock.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/units.h"
#include "wal/zone_table.h"

namespace caldera::wal {
namespace {

constexpr std::array<char, 8> kMagic{'C', 'A', 'L', 'D', 'E', 'R', 'A', 'W'};

// File systems, volume managers and partition tables have signatures within this prefix.
constexpr uint64_t kBlankPrefixSize = 128 * kKiB;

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

bool is_zero(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; });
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

bool has_partial_superblock_magic(ByteSpan page) {
  constexpr int kMinEqualByteCount = 6;
  return std::inner_product(kMagic.begin(), kMagic.end(), to_string_view(page).begin(), 0,
                            std::plus(), std::equal_to()) >= kMinEqualByteCount;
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

Task<Result<std::optional<Superblock>>> load_superblock(Disk& disk, Owner owner) {
  const uint64_t prefix_size = std::min(kBlankPrefixSize, round_down(disk.get_size(), kPageSize));
  CO_ASSIGN_OR_RETURN(const Buffer prefix, co_await disk.read(0, prefix_size));
  const ByteSpan first = prefix.get_bytes().first(kPageSize);
  const ByteSpan second = prefix.get_bytes().subspan(kPageSize, kPageSize);

  // The second copy is written first, so it is never the older one.
  if (is_intact(first) || is_intact(second)) {
    const bool is_second_intact = is_intact(second);
    CO_ASSIGN_OR_RETURN(Superblock superblock,
                        parse_superblock(is_second_intact ? second : first, owner));
    if (!std::ranges::equal(first, second)) {
      const BufferChain page{encode_superblock(superblock)};
      CO_RETURN_IF_ERROR(
          co_await disk.write(is_second_intact ? 0 : kPageSize, page, Disk::Durability::kDurable));
    }
    co_return superblock;
  }
  // An interrupted format may have left anything in the second page.
  if (is_zero(first) && is_zero(prefix.get_bytes().subspan(kSuperblockAreaSize))) {
    co_return std::nullopt;
  }
  if (has_partial_superblock_magic(first) || has_partial_superblock_magic(second)) {
    co_return make_error(ErrorCode::kCorrupt, "both copies of the superblock are damaged");
  }
  co_return make_error(ErrorCode::kInvalidArgument,
                       "disk holds other data: it has no superblock, and its first {} bytes are "
                       "not all zero",
                       prefix_size);
}

Task<Status> store_superblock(Disk& disk, const Superblock& superblock) {
  const BufferChain page{encode_superblock(superblock)};
  CO_RETURN_IF_ERROR(co_await disk.write(kPageSize, page, Disk::Durability::kDurable));
  co_return co_await disk.write(0, page, Disk::Durability::kDurable);
}

}  // namespace caldera::wal
