#include "gateway/committer.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/duration_histogram.h"
#include "base/log.h"
#include "base/prefetch.h"
#include "chunk/fragment_verification.h"
#include "gateway/commit_sender.h"
#include "gateway/shard_session.h"
#include "gateway/write_verification.h"

namespace caldera {
namespace {

using Outcome = BlockWrite::Outcome;

const StageHistogram kCommitStage("commit");

// Further writes wait, and share the next commit.
constexpr uint64_t kMaxCommitsInFlight = 3;

// Further writes wait for the next commit, so that each fits in a log entry.
constexpr size_t kMaxCommitSize = 2 * kMiB;
constexpr size_t kMaxGroupHeaderSize = 512;  // The identifiers, and a placement or a chunk.

// Sets BlockWrite::records for a commit of `group` that follows `version`, and returns them all.
std::vector<WriteRecord> assign_write_records(WriteGroup& group, Version version) {
  std::vector<WriteRecord> records;
  if (std::ranges::all_of(group.writes,
                          [](const BlockWrite& write) { return write.ids.empty(); })) {
    return records;
  }
  group.visit_entries([&](MapEntry entry, BlockWrite& write, uint32_t block_index) {
    if (block_index != 0) {
      return;
    }
    entry.version = version = version + write.entry_count;
    entry.block_count = write.block_count;
    entry.checksum = 0;
    write.records.clear();
    for (const WriteId id : write.ids) {
      if (id.sender != 0) {
        records.push_back(write.records.emplace_back(id, entry));
      }
    }
  });
  return records;
}

const Placement* find_placement(const WriteGroup& group) {
  if (group.segment) {
    return group.segment->placement.get();
  }
  return group.chunk ? &group.chunk->chunk.placement : nullptr;
}

FragmentIncarnations get_incarnations(const Session& session, const WriteGroup& group) {
  if (group.segment) {
    return group.segment->incarnations;
  }
  FragmentIncarnations incarnations{};
  for (uint32_t index = 0; group.chunk && index < kFragmentCount; ++index) {
    incarnations[index] =
        session.get_incarnation(group.chunk->chunk.get_fragment_id(session.get_shard(), index));
  }
  return incarnations;
}

// Assigns versions to the writes, and returns the request that commits them.
std::string build_request(const Session& session, std::span<WriteGroup> groups) {
  CommitBuilder builder(session.get_shard(), session.get_id());
  for (WriteGroup& group : groups) {
    AttachmentLease& lease = *group.lease;
    CALDERA_ASSERT(&lease.session->get_session() == &session && !lease.is_ended);
    builder.add_map({.map = lease.view->get_map(),
                     .epoch = lease.epoch,
                     .base_version = lease.sent_version,
                     .segment_sequence = group.segment ? group.segment->id.sequence : 0},
                    find_placement(group),
                    group.chunk ? std::span(&group.chunk->chunk, 1) : std::span<Chunk>(),
                    assign_write_records(group, lease.sent_version), lease.attachment,
                    get_incarnations(session, group));
    group.visit_entries([&](const MapEntry& entry, BlockWrite& write, uint32_t /*block_index*/) {
      builder.add_entry({.first_block = entry.first_block,
                         .block_count = entry.block_count,
                         .object_offset = entry.object_offset,
                         .checksum = entry.checksum,
                         .kind = entry.kind});
      write.last_version = lease.sent_version = lease.sent_version + 1;
    });
  }
  return builder.finish(session.get_watermark());
}

bool has_outcome(const Result<CommitResults>& results, proto::CommitResponse::Outcome outcome) {
  return results &&
         std::ranges::find(*results, outcome, &MapCommitResult::outcome) != results->end();
}

// Returns one block of `write` in an allocation of its own, so that the write buffer's accounting
// is exact.
Buffer take_block(BlockWrite& write, uint32_t block_index) {
  return write.block_count == 1 && !write.data.is_shared() && !write.unverified_location
             ? std::move(write.data)
             : copy_to_block(write.data.get_bytes().subspan(block_index * kBlockSize, kBlockSize));
}

// Calls `visit(tail, write, block)` for each block that `groups` have in the journal.
template <typename Visitor>
void visit_journal_blocks(std::span<const WriteGroup> groups, Visitor visit) {
  for (const WriteGroup& group : groups) {
    if (!group.segment || group.lease->is_ended) {
      continue;
    }
    const Tail& tail = group.lease->view->get_tail();
    for (const BlockWrite& write : group.writes) {
      for (uint32_t index = 0; index < write.block_count; ++index) {
        visit(tail, write, write.first_block + index);
      }
    }
  }
}

// Loads what finish_group() modifies. Each pass follows the pointers that the previous has loaded.
void prefetch_groups(std::span<const WriteGroup> groups) {
  for (const WriteGroup& group : groups) {
    prefetch_object(*group.lease);
    prefetch_object(group.writes.front());
  }
  visit_journal_blocks(groups, [](const Tail& tail, const BlockWrite& write, uint64_t block) {
    if (block == write.first_block) {
      prefetch_object(write);
    }
    tail.prefetch_indexes(block);
  });
  visit_journal_blocks(groups, [](const Tail& tail, const BlockWrite& write, uint64_t block) {
    write.operation.prefetch_request();
    tail.prefetch_item(block);
  });
}

void apply_to_view(WriteGroup& group, const MapCommitResult& result) {
  Tail& tail = group.lease->view->get_tail();
  if (group.segment) {
    tail.add_segment({.id = group.segment->id, .placement = *group.segment->placement});
  }
  if (group.chunk) {
    tail.add_chunk(group.chunk->chunk);
  }
  group.visit_entries([&](MapEntry entry, BlockWrite& write, uint32_t block_index) {
    entry.version = tail.get_last_version() + 1;
    tail.append(entry, group.segment ? take_block(write, block_index) : Buffer(),
                result.last_snapshot_version);
  });
  CALDERA_ASSERT(tail.get_last_version() == group.writes.back().last_version);
  group.lease->view->observe_edit_count(result.edit_count);
}

void require_verification(WriteGroup& group) {
  if (!group.chunk && !group.segment) {
    return;
  }
  Location location = make_group_location(group);
  const auto make_verification = [&](bool is_copy) {
    return std::make_shared<SharedVerification>(location, group.store_duration, is_copy);
  };
  const auto original_verification = make_verification(/*is_copy=*/false);
  const auto copy_verification = make_verification(/*is_copy=*/true);
  group.visit_entries([&](const MapEntry& entry, BlockWrite& write, uint32_t block_index) {
    if (block_index == 0) {
      location.entry = entry;
      location.entry.block_count = write.block_count;
      write.verification = write.is_copy ? copy_verification : original_verification;
      write.unverified_location = std::make_unique<Location>(location);
    }
  });
}

}  // namespace

void Committer::submit(WriteGroup&& group) {
  CALDERA_ASSERT(!group.writes.empty() && !(group.segment && group.chunk));
  CALDERA_ASSERT(group.writes.front().data.empty() == (!group.segment && !group.chunk));
  const Session& session = group.lease->session->get_session();
  queues_[{session.get_shard(), session.get_id()}].waiting.push_back(std::move(group));
  send_callback_.schedule_last();
}

void Committer::send_waiting_commits() {
  for (auto& [key, queue] : queues_) {
    if (queue.sent_count - queue.resolved_count >= kMaxCommitsInFlight ||
        queue.resolved_count < queue.barrier_count) {
      continue;
    }
    std::vector<WriteGroup> groups;
    groups.reserve(queue.waiting.size());
    auto group = queue.waiting.begin();
    for (size_t size = 0; group != queue.waiting.end() && size < kMaxCommitSize; ++group) {
      if (group->lease->is_ended ||
          std::ranges::any_of(group->writes, &BlockWrite::is_superseded)) {
        group->finish_writes(Outcome::kNotApplied);
      } else {
        size += kMaxGroupHeaderSize + group->entry_count * sizeof(CommitEntry);
        for (const BlockWrite& write : group->writes) {
          size += write.ids.size() * sizeof(WriteRecord);
        }
        groups.push_back(std::move(*group));
      }
    }
    queue.waiting.erase(queue.waiting.begin(), group);
    if (!groups.empty()) {
      commits_.spawn(run_commit(queue, std::move(groups)));
    }
  }
  std::erase_if(queues_, [](const auto& element) {
    return element.second.waiting.empty() &&
           element.second.sent_count == element.second.resolved_count;
  });
}

Task<> Committer::run_commit(Queue& queue, std::vector<WriteGroup> groups) {
  const Instant start_time = get_cached_time();
  const uint64_t sequence = queue.sent_count++;
  const std::string request = build_request(groups.front().lease->session->get_session(), groups);
  bool may_be_applied = false;
  const RetryOptions options{.hedge_delay = kDataPathHedgeDelay,
                             .has_unknown_attempt = &may_be_applied};
  Result<CommitResults> results = co_await send_commit(cluster_, request, groups, options);
  while (queue.resolved_count != sequence) {
    co_await queue.commit_resolved.wait();
  }
  // The request overtook its predecessor, which is resolved now. Without the barrier, each new
  // request would in turn overtake a repeated one, for as long as the load lasts.
  if (has_outcome(results, proto::CommitResponse::OUT_OF_ORDER)) {
    queue.barrier_count = queue.sent_count;
    may_be_applied |= has_outcome(results, proto::CommitResponse::APPLIED);
    results = co_await send_commit(cluster_, request, groups, options);
  }
  last_latency_ = get_cached_time() - start_time;
  kCommitStage.add(last_latency_);
  CALDERA_ASSERT(!results || results->size() == groups.size());
  prefetch_groups(groups);
  for (size_t index = 0; index < groups.size(); ++index) {
    finish_group(
        groups[index],
        results ? Result<MapCommitResult>((*results)[index]) : std::unexpected(results.error()),
        may_be_applied);
  }
  ++queue.resolved_count;
  queue.commit_resolved.notify_all();
  send_callback_.schedule_last();
}

// `group` keeps its segment open, so a seal ends only after the view has these entries.
void Committer::finish_group(WriteGroup& group, const Result<MapCommitResult>& result,
                             bool may_be_applied) {
  AttachmentLease& lease = *group.lease;
  if (result && result->outcome == proto::CommitResponse::APPLIED) {
    if (get_cached_time() > group.store_time + kMaxUnverifiedAge) {
      require_verification(group);
    }
    lease.known_version.set_version(group.writes.back().last_version.value);
    lease.session->get_session().record_commit(lease.known_version);
    if (group.segment) {
      lease.segments.mark_committed(group.segment);
    }
    if (!lease.is_ended) {
      apply_to_view(group, *result);
      destager_.check_budgets(lease);
    }
    group.finish_writes(Outcome::kApplied);
    return;
  }
  if (!lease.is_ended) {
    log_warning("commit not applied",
                {{"shard", lease.session->get_session().get_shard()},
                 {"map", lease.view->get_map()},
                 {"epoch", lease.epoch},
                 {"error", result ? proto::CommitResponse::Outcome_Name(result->outcome)
                                  : result.error().message}});
    lease.end();
  }
  if (may_be_applied) {
    require_verification(group);
  }
  group.finish_writes(may_be_applied ? Outcome::kUnknown : Outcome::kNotApplied);
}

}  // namespace caldera
