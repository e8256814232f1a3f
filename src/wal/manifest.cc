#include "wal/manifest.h"

#include "base/protobuf.h"
#include "base/units.h"
#include "wal/extent_io.h"

namespace caldera::wal {
namespace {

// Each indirection shrinks the root at least 200 times.
constexpr uint32_t kMaxRootDepth = 4;

Result<SharedAllocation> claim_extents(DiskSpace& space, std::string_view records, uint64_t size) {
  ASSIGN_OR_RETURN(ExtentList extents, parse_extents(records));
  if (get_total_length(extents) != round_up(size, kPageSize)) {
    return make_error(ErrorCode::kCorrupt, "extents of {} bytes do not match size {}",
                      get_total_length(extents), size);
  }
  return space.claim(std::move(extents));
}

proto::BlobPart encode_blob_part(const BlobPart& part) {
  proto::BlobPart message;
  message.set_extents(encode_records(part.allocation->get_extents()));
  message.set_length(part.length);
  message.set_checksum(part.checksum);
  message.set_has_parity(part.has_parity);
  return message;
}

Result<BlobPart> claim_blob_part(DiskSpace& space, const proto::BlobPart& message) {
  const uint64_t size = message.length() + (message.has_parity() ? kPageSize : 0);
  ASSIGN_OR_RETURN(auto allocation, claim_extents(space, message.extents(), size));
  return BlobPart{std::move(allocation), message.length(), message.checksum(),
                  message.has_parity()};
}

}  // namespace

Task<Result<Blob>> store_manifest(DiskSpace& space, const proto::Manifest& manifest,
                                  Superblock& superblock) {
  Blob parts;
  superblock.root = manifest.SerializeAsString();
  while (superblock.root.size() > kMaxSuperblockRootSize) {
    CO_ASSIGN_OR_RETURN(BlobPart part, co_await space.write_blob_part(
                                           Buffer::copy_from(to_bytes(superblock.root))));
    superblock.root = encode_blob_part(part).SerializeAsString();
    parts.push_back(std::move(part));
  }
  superblock.root_depth = parts.size();
  co_return parts;
}

Task<Result<proto::Manifest>> load_manifest(DiskSpace& space, const Superblock& superblock,
                                            Blob& manifest_parts) {
  if (superblock.root_depth > kMaxRootDepth) {
    co_return make_error(ErrorCode::kCorrupt, "root_depth {} exceeds {}", superblock.root_depth,
                         kMaxRootDepth);
  }
  Buffer bytes = Buffer::copy_from(to_bytes(superblock.root));
  for (uint32_t depth = 0; depth < superblock.root_depth; ++depth) {
    CO_ASSIGN_OR_RETURN(const auto message, parse_message<proto::BlobPart>(bytes.get_bytes()));
    CO_ASSIGN_OR_RETURN(const BlobPart part, claim_blob_part(space, message));
    CO_ASSIGN_OR_RETURN(bytes, co_await space.read_blob_part(part));
    manifest_parts.push_back(part);
  }
  co_return parse_message<proto::Manifest>(bytes.get_bytes());
}

proto::Blob encode_blob(const Blob& blob) {
  proto::Blob message;
  for (const BlobPart& part : blob) {
    *message.add_parts() = encode_blob_part(part);
  }
  return message;
}

proto::Zone encode_zone(uint64_t index, const ExtentAllocation& allocation) {
  proto::Zone message;
  message.set_index(index);
  message.set_extents(encode_records(allocation.get_extents()));
  return message;
}

Result<Blob> claim_blob(DiskSpace& space, const proto::Blob& message) {
  Blob blob;
  for (const proto::BlobPart& part_message : message.parts()) {
    ASSIGN_OR_RETURN(BlobPart part, claim_blob_part(space, part_message));
    blob.push_back(std::move(part));
  }
  return blob;
}

Status claim_zone(DiskSpace& space, const proto::Zone& message, ZoneTable& zones) {
  if (message.index() >= zones.get_zone_index(kMaxLogPosition)) {
    return make_error(ErrorCode::kCorrupt, "zone index {} is out of range", message.index());
  }
  if (zones.get_allocations().contains(message.index())) {
    return make_error(ErrorCode::kCorrupt, "zone index {} is a duplicate", message.index());
  }
  ASSIGN_OR_RETURN(auto allocation, claim_extents(space, message.extents(), zones.get_zone_size()));
  zones.insert_zone(message.index(), std::move(allocation));
  return {};
}

}  // namespace caldera::wal
