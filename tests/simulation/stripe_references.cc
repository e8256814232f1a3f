#include "simulation/stripe_references.h"

#include <algorithm>

#include "protocol/shard_methods.h"

namespace caldera::simulation {
namespace {

using ReferenceList = std::vector<StripeReference>;

void add_chunks(ReferenceList& references, uint32_t shard, const auto& messages,
                int commit_index = 0) {
  for (const proto::Chunk& message : messages) {
    references.push_back({ShardId(shard), from_proto(message).value(),
                          uint64_t{get_row_count(message.block_count())} * kRowSize, commit_index});
  }
}

void add_commit(ReferenceList& references, const proto::CommitRequest& request, int index) {
  const proto::MapCommit& commit = request.commits(index);
  add_chunks(references, request.shard(), commit.chunks(), index);
  if (const uint64_t block_count = count_segment_blocks(commit); block_count != 0) {
    Chunk stripe{.id = {SessionId(request.session()), commit.segment_sequence()}};
    std::ranges::transform(request.placements(commit.placement_index()).nodes(),
                           stripe.placement.begin(), [](uint32_t node) { return NodeId(node); });
    references.push_back({ShardId(request.shard()), stripe, block_count * kCellSize, index});
  }
}

}  // namespace

uint64_t count_segment_blocks(const proto::MapCommit& commit) {
  uint64_t block_count = 0;
  const auto entries = parse_records<CommitEntry>(commit.entries());
  for (const CommitEntry& entry : entries.value()) {
    if (entry.kind == EntryKind::kJournal) {
      block_count = std::max<uint64_t>(block_count, entry.object_offset + entry.block_count);
    }
  }
  return block_count;
}

ReferenceList list_stripe_references(const Request& request) {
  ReferenceList references;
  if (request.method_id == methods::kCommit.id) {
    const auto commit = parse_commit_request(request.body);
    for (int index = 0; index < commit.commits_size(); ++index) {
      add_commit(references, commit, index);
    }
  } else if (request.method_id == methods::kDestage.id) {
    const auto destage = parse_message<proto::DestageRequest>(request.body);
    for (const proto::Range& range : destage.additions()) {
      add_chunks(references, destage.shard(), range.chunks());
    }
  } else if (request.method_id == methods::kCompact.id) {
    const auto compaction = parse_message<proto::CompactRequest>(request.body);
    add_chunks(references, compaction.shard(), compaction.added_chunks());
  } else if (request.method_id == methods::kFlatten.id) {
    const auto flatten = parse_message<proto::FlattenRequest>(request.body);
    add_chunks(references, flatten.shard(), flatten.addition().chunks());
    add_chunks(references, flatten.shard(), flatten.merge().added_chunks());
  } else if (request.method_id == methods::kRepair.id) {
    const auto repair = parse_message<proto::RepairRequest>(request.body);
    add_chunks(references, repair.shard(), std::array{repair.repaired()});
  }
  return references;
}

}  // namespace caldera::simulation
