// How requests and identifiers follow a volume that has moved to another shard.
#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/export_name.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"
#include "runtime/clock.h"

namespace caldera {

// The request names a volume or an attachment that has left the shard, and was not applied. It has
// a Redirect, unless the volumes that it names are now in different shards.
inline constexpr ErrorCode kVolumeMoved = ErrorCode::kFenced;

// The most volumes in one move. It bounds the pause of their writes.
inline constexpr size_t kMaxMovedVolumeCount = 16;

// See proto::GetLastMoveRequest.
inline constexpr Duration kMoveHoldLifetime = 10s;

struct Redirect {
  ShardId shard;
  uint64_t operation = 0;  // Of the move. It grows along a chain of redirects.
};

// The detail of the error is never empty.
Error make_redirect_error(std::optional<Redirect> redirect, ShardId previous_shard);
std::optional<Redirect> find_redirect(const Error& error);

// Makes an identifier of `shard` unique in the cluster. Has no effect on 0 and on a qualified one.
uint64_t qualify_identifier(ShardId shard, uint64_t identifier);
bool is_qualified_identifier(uint64_t identifier);

// Returns the name that the attachment had before its first move, which identifies it in all URIs.
ExportName get_original_name(ExportName name);

// The shard that has an attachment, as far as the redirects have shown.
class AttachmentLocation {
 public:
  explicit AttachmentLocation(const ExportName& name)
      : shard_(name.shard), attachment_(name.attachment) {}

  ShardId get_shard() const { return shard_; }
  AttachmentId get_attachment() const { return attachment_; }

  // Returns false unless `error` has a redirect that is newer than the last one.
  bool follow_redirect(const Error& error);

 private:
  ShardId shard_;
  AttachmentId attachment_;
  uint64_t operation_ = 0;
};

namespace methods {

inline constexpr rpc::Method<proto::GetLastMoveRequest, proto::LastMove> kGetLastMove{360};
inline constexpr rpc::Method<proto::RemoveShardRequest, proto::Empty> kRemoveShard{361};

}  // namespace methods
}  // namespace caldera
