#include "metadata/shard/commit_admission.h"

#include <algorithm>

#include "base/protobuf.h"

namespace caldera {
namespace {

bool has_lost_disk(const ClusterClient& cluster, const Placement& placement) {
  return std::ranges::any_of(placement, [&](NodeId id) {
    const StorageNode* const node = cluster.find_storage_node(id);
    return node != nullptr && !node->info.is_up() && node->info.state() != proto::NODE_STATE_ACTIVE;
  });
}

bool references_lost_disk(const ClusterClient& cluster, const CommitView& request,
                          const MapCommit& commit) {
  if (commit.entry_count == 0 || commit.get_entry(0).kind == EntryKind::kZero) {
    return false;
  }
  if (commit.get_entry(0).kind == EntryKind::kJournal) {
    return has_lost_disk(cluster, request.get_placement(commit.placement_index));
  }
  const auto list = parse_message<proto::MapCommit>(commit.chunks);
  return list && std::ranges::any_of(list->chunks(), [&](const proto::Chunk& message) {
           const Result<Chunk> chunk = from_proto(message);
           return chunk && has_lost_disk(cluster, chunk->placement);
         });
}

}  // namespace

std::optional<Buffer> fence_maps_on_lost_disks(const ClusterClient& cluster,
                                               const CommitView& request) {
  std::optional<Buffer> copy;
  size_t offset = sizeof(CommitHeader);
  request.visit_maps([&](const MapCommit& commit) {
    if (references_lost_disk(cluster, request, commit)) {
      if (!copy) {
        copy = Buffer::copy_from(request.get_bytes());
      }
      std::ranges::fill(
          copy->get_bytes().subspan(offset + offsetof(MapCommitHeader, epoch), sizeof(Epoch)),
          std::byte{0});
    }
    offset += sizeof(MapCommitHeader) + commit.chunks.size() + commit.entries.size();
  });
  return copy;
}

}  // namespace caldera
