#include "gateway/commit_result.h"

#include "base/log.h"
#include "gateway/shard_session.h"

namespace caldera {
namespace {

using Outcome = PendingWrite::Outcome;

// Returns one block of `write` in an allocation of its own, so that the write buffer's accounting
// is exact.
Buffer get_buffer_block(const PendingWrite& write, uint32_t block_index) {
  return write.block_count == 1 ? write.data
                                : Buffer::copy_from(write.data.get_bytes().subspan(
                                      block_index * kBlockSize, kBlockSize));
}

void apply_to_view(const StoredWrites& stored, Version last_snapshot_version) {
  Tail& tail = stored.get_lease().view->get_tail();
  if (stored.segment) {
    tail.add_segment(*stored.segment);
  }
  if (stored.chunk) {
    tail.add_chunk(stored.chunk->chunk);
  }
  stored.visit_entries([&](MapEntry entry, const PendingWrite& write, uint32_t block_index) {
    entry.version = tail.get_last_version() + 1;
    tail.append(entry, stored.segment ? get_buffer_block(write, block_index) : Buffer(),
                last_snapshot_version);
  });
  CALDERA_ASSERT(tail.get_last_version() == stored.writes.back()->last_version);
}

}  // namespace

void finish_commit(const CommitResult& result) {
  const Result<proto::CommitResponse>& response = result.response;
  for (int index = 0; const StoredWrites& stored : result.items) {
    AttachmentLease& lease = stored.get_lease();
    if (result.is_applied(index)) {
      if (!lease.is_ended) {
        apply_to_view(stored, Version(response->last_snapshot_versions(index)));
        lease.view->observe_edit_count(response->edit_counts(index));
      }
      finish_writes(stored.writes, Outcome::kApplied);
    } else {
      if (!lease.is_ended) {
        log_warning(
            "commit not applied",
            {{"shard", lease.session->get_session().get_shard()},
             {"map", lease.view->get_map()},
             {"epoch", lease.epoch},
             {"error", response ? proto::CommitResponse::Outcome_Name(response->outcomes(index))
                                : response.error().message}});
        lease.end();
      }
      finish_writes(stored.writes,
                    result.may_be_applied ? Outcome::kUnknown : Outcome::kNotApplied);
    }
    ++index;
  }
}

}  // namespace caldera
