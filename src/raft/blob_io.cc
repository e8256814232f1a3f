#include "raft/blob_io.h"

#include "base/protobuf.h"
#include "raft/raft.pb.h"
#include "runtime/wait.h"

namespace caldera::raft {
namespace {

constexpr size_t kPartSize = 512 * kKiB;

Task<Status> append_part(wal::DiskSpace& space, proto::BlobPart part, wal::Blob& blob) {
  const Buffer data = Buffer::allocate(part.ByteSizeLong());
  part.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(data.data()));
  CO_ASSIGN_OR_RETURN(wal::BlobPart written, co_await space.write_blob_part(data));
  blob.push_back(std::move(written));
  co_return Status();
}

}  // namespace

Task<Result<wal::Blob>> write_blob(wal::DiskSpace& space, Checkpoint& source) {
  wal::Blob blob;
  proto::BlobPart part;
  size_t part_size = 0;
  while (std::optional<std::string> piece = source.read_piece()) {
    part_size += piece->size();
    part.add_pieces(*std::move(piece));
    if (part_size >= kPartSize) {
      CO_RETURN_IF_ERROR(co_await append_part(space, std::exchange(part, {}), blob));
      part_size = 0;
    }
    co_await yield_to_loop();
  }
  if (part.pieces_size() > 0) {
    CO_RETURN_IF_ERROR(co_await append_part(space, std::move(part), blob));
  }
  co_return blob;
}

Task<Result<std::vector<std::string>>> read_blob(wal::DiskSpace& space, const wal::Blob& blob) {
  std::vector<std::string> pieces;
  for (const wal::BlobPart& location : blob) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await space.read_blob_part(location));
    CO_ASSIGN_OR_RETURN(auto part, parse_message<proto::BlobPart>(data.get_bytes()));
    std::ranges::move(*part.mutable_pieces(), std::back_inserter(pieces));
  }
  co_return pieces;
}

}  // namespace caldera::raft
