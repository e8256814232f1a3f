#include "gateway/committer.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "base/log.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

using Outcome = PendingWrite::Outcome;

const StageHistogram kCommitStage("commit");

// Further writes wait, and share the next commit.
constexpr uint64_t kMaxCommitsInFlight = 2;

// Calls `visit(entry, write, block_index)` for each map entry of `stored`, without its version.
template <typename Visitor>
void visit_entries(const StoredWrites& stored, Visitor visit) {
  uint32_t object_offset = stored.segment_offset;
  for (PendingWrite* write : stored.writes) {
    MapEntry entry{.first_block = write->first_block, .block_count = write->block_count};
    if (stored.segment) {
      entry.kind = EntryKind::kJournal;
      entry.object = stored.segment->id;
      entry.block_count = 1;
      for (uint32_t index = 0; index < write->block_count; ++index, ++entry.first_block) {
        entry.object_offset = object_offset++;
        entry.checksum = write->checksums[index];
        visit(entry, *write, index);
      }
      continue;
    }
    if (stored.chunk) {
      entry.kind = EntryKind::kChunk;
      entry.object = stored.chunk->chunk.id;
      entry.object_offset = std::exchange(object_offset, object_offset + write->block_count);
    }
    visit(entry, *write, 0);
  }
}

// Assigns versions to the writes, and returns the request that commits them.
proto::CommitRequest build_request(const std::vector<StoredWrites>& items) {
  proto::CommitRequest request;
  std::vector<const Placement*> placements;
  for (const StoredWrites& stored : items) {
    Hold& hold = *stored.hold;
    proto::MapCommit& commit = *request.add_commits();
    commit.set_map(hold.view->get_map().value);
    commit.set_epoch(hold.epoch.value);
    commit.set_base_version(hold.sent_version.value);
    std::string& entries = *commit.mutable_entries();
    entries.reserve(stored.writes.size() * sizeof(CommitEntry));
    visit_entries(stored, [&](const MapEntry& entry, PendingWrite& write, uint32_t /*index*/) {
      append_record(entries, CommitEntry{.first_block = entry.first_block,
                                         .block_count = entry.block_count,
                                         .object_offset = entry.object_offset,
                                         .checksum = entry.checksum,
                                         .kind = entry.kind});
      write.last_version = hold.sent_version = hold.sent_version + 1;
    });
    if (stored.chunk) {
      *commit.add_chunks() = to_proto(stored.chunk->chunk);
    }
    if (stored.segment) {
      const Placement* placement = stored.segment->placement.get();
      const auto position = std::ranges::find(placements, placement);
      commit.set_segment_sequence(stored.segment->id.sequence);
      commit.set_placement_index(position - placements.begin());
      if (position == placements.end()) {
        placements.push_back(placement);
        auto& nodes = *request.add_placements()->mutable_nodes();
        std::ranges::for_each(*placement, [&](NodeId node) { nodes.Add(node.value); });
      }
    }
  }
  return request;
}

// Returns one block of `write` in an allocation of its own, so that the write buffer's accounting
// is exact.
Buffer get_buffer_block(const PendingWrite& write, uint32_t block_index) {
  return write.block_count == 1 ? write.data
                                : Buffer::copy_from(write.data.get_bytes().subspan(
                                      block_index * kBlockSize, kBlockSize));
}

void apply_to_view(const StoredWrites& stored, Version last_snapshot_version) {
  Tail& tail = stored.hold->view->get_tail();
  if (stored.segment) {
    tail.add_segment({.id = stored.segment->id, .placement = *stored.segment->placement});
    stored.hold->segments.mark_committed(stored.segment);
  }
  if (stored.chunk) {
    tail.add_chunk(stored.chunk->chunk);
  }
  visit_entries(stored, [&](MapEntry entry, const PendingWrite& write, uint32_t block_index) {
    entry.version = tail.get_last_version() + 1;
    tail.append(entry, stored.segment ? get_buffer_block(write, block_index) : Buffer(),
                last_snapshot_version);
  });
  CALDERA_ASSERT(tail.get_last_version() == stored.writes.back()->last_version);
}

bool has_outcome(const proto::CommitResponse& response, proto::CommitResponse::Outcome outcome) {
  return std::ranges::find(response.outcomes(), outcome) != response.outcomes().end();
}

Task<Result<proto::CommitResponse>> send_commit(Session& session, proto::CommitRequest request,
                                                bool& may_be_applied) {
  const int count = request.commits_size();
  request.set_watermark(session.get_watermark());
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await session.call(methods::kCommit, std::move(request),
                                            {.attempt_timeout = kDataPathAttemptTimeout,
                                             .has_unknown_attempt = &may_be_applied}));
  if (response.outcomes_size() != count || response.last_snapshot_versions_size() != count ||
      response.edit_counts_size() != count) {
    may_be_applied = true;
    co_return make_error(ErrorCode::kCorrupt, "commit response has {} outcomes, expected {}",
                         response.outcomes_size(), count);
  }
  co_return response;
}

}  // namespace

void Committer::submit(StoredWrites stored) {
  const Session& session = stored.hold->session->get_session();
  Queue& queue = queues_[{session.get_shard(), session.get_id()}];
  queue.session = stored.hold->session;
  queue.waiting.push_back(std::move(stored));
  send_callback_.schedule_last();
}

void Committer::send_waiting_commits() {
  for (auto& [key, queue] : queues_) {
    if (queue.sent_count - queue.resolved_count >= kMaxCommitsInFlight) {
      continue;
    }
    std::vector<StoredWrites> items;
    items.reserve(queue.waiting.size());
    for (StoredWrites& stored : queue.waiting) {
      if (stored.hold->is_ended) {
        stored.finish(Outcome::kNotApplied);
      } else {
        items.push_back(std::move(stored));
      }
    }
    queue.waiting.clear();
    if (!items.empty()) {
      commits_.spawn(run_commit(queue, std::move(items)));
    }
  }
  std::erase_if(queues_, [](const auto& element) {
    return element.second.waiting.empty() &&
           element.second.sent_count == element.second.resolved_count;
  });
}

Task<> Committer::run_commit(Queue& queue, std::vector<StoredWrites> items) {
  const Instant start_time = get_time();
  const uint64_t turn = queue.sent_count++;
  Session& session = queue.session->get_session();
  const proto::CommitRequest request = build_request(items);
  bool may_be_applied = false;
  auto response = co_await send_commit(session, request, may_be_applied);
  while (queue.resolved_count != turn) {
    co_await queue.commit_resolved.wait();
  }
  // The request overtook its predecessor, which is resolved now.
  if (response && has_outcome(*response, proto::CommitResponse::OUT_OF_ORDER)) {
    may_be_applied |= has_outcome(*response, proto::CommitResponse::APPLIED);
    response = co_await send_commit(session, request, may_be_applied);
  }
  kCommitStage.add(get_time() - start_time);

  for (int index = 0; const StoredWrites& stored : items) {
    Hold& hold = *stored.hold;
    if (response && response->outcomes(index) == proto::CommitResponse::APPLIED) {
      if (!hold.is_ended) {
        apply_to_view(stored, Version(response->last_snapshot_versions(index)));
        hold.view->observe_edit_count(response->edit_counts(index));
      }
      stored.finish(Outcome::kApplied);
    } else {
      if (!hold.is_ended) {
        log_warning("commit not applied: shard={} map={} epoch={}: {}", session.get_shard(),
                    hold.view->get_map(), hold.epoch,
                    response ? proto::CommitResponse::Outcome_Name(response->outcomes(index))
                             : response.error().message);
        hold.end();
      }
      stored.finish(may_be_applied ? Outcome::kUnknown : Outcome::kNotApplied);
    }
    ++index;
  }
  ++queue.resolved_count;
  queue.commit_resolved.notify_all();
  send_callback_.schedule_last();
}

}  // namespace caldera
