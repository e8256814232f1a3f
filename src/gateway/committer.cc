#include "gateway/committer.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "gateway/commit_result.h"
#include "gateway/shard_session.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

const StageHistogram kCommitStage("commit");

// Further writes wait, and share the next commit.
constexpr uint64_t kMaxCommitsInFlight = 2;

// Further writes wait for the next commit, so that each fits in a log entry.
constexpr size_t kMaxCommitSize = 2 * kMiB;

size_t estimate_commit_size(const StoredWrites& stored) {
  size_t size = 512;  // The identifiers, and a placement or a chunk.
  for (const PendingWrite* write : stored.writes) {
    size += write->entry_count * sizeof(CommitEntry);
  }
  return size;
}

// Assigns versions to the writes, and returns the request that commits them.
proto::CommitRequest build_request(const std::vector<StoredWrites>& items) {
  proto::CommitRequest request;
  std::vector<const Placement*> placements;
  for (const StoredWrites& stored : items) {
    AttachmentLease& lease = stored.get_lease();
    CALDERA_ASSERT(lease.session == items.front().get_lease().session);
    Version& sent_version = lease.pipeline_state.sent_version;
    proto::MapCommit& commit = *request.add_commits();
    commit.set_map(lease.view->get_map().value);
    commit.set_epoch(lease.epoch.value);
    commit.set_base_version(sent_version.value);
    std::string& entries = *commit.mutable_entries();
    entries.reserve(stored.writes.size() * sizeof(CommitEntry));
    stored.visit_entries([&](const MapEntry& entry, PendingWrite& write, uint32_t /*index*/) {
      append_record(entries, CommitEntry{.first_block = entry.first_block,
                                         .block_count = entry.block_count,
                                         .object_offset = entry.object_offset,
                                         .checksum = entry.checksum,
                                         .kind = entry.kind});
      write.last_version = sent_version = sent_version + 1;
    });
    if (stored.chunk) {
      *commit.add_chunks() = to_proto(stored.chunk->chunk);
    }
    if (stored.segment) {
      const Placement* placement = stored.open_segment->placement.get();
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

bool has_outcome(const proto::CommitResponse& response, proto::CommitResponse::Outcome outcome) {
  return std::ranges::find(response.outcomes(), outcome) != response.outcomes().end();
}

Task<Result<proto::CommitResponse>> send_commit(ClusterClient& cluster, const Session& session,
                                                proto::CommitRequest request,
                                                bool& may_be_applied) {
  const int count = request.commits_size();
  request.set_session(session.get_id().value);
  request.set_watermark(session.get_watermark());
  CO_ASSIGN_OR_RETURN(auto response, co_await cluster.call_shard(
                                         session.get_shard(), methods::kCommit, std::move(request),
                                         {.hedge_delay = kDataPathHedgeDelay,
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
  CALDERA_ASSERT(!stored.writes.empty() && !(stored.segment && stored.chunk));
  CALDERA_ASSERT(stored.writes.front()->data.empty() == (!stored.segment && !stored.chunk));
  const Session& session = stored.get_lease().session->get_session();
  queues_[{session.get_shard(), session.get_id()}].waiting.push_back(std::move(stored));
  send_callback_.schedule_last();
}

void Committer::send_waiting_commits() {
  for (auto& [key, queue] : queues_) {
    if (queue.sent_count - queue.resolved_count >= kMaxCommitsInFlight) {
      continue;
    }
    std::vector<StoredWrites> items;
    items.reserve(queue.waiting.size());
    auto position = queue.waiting.begin();
    for (size_t size = 0; position != queue.waiting.end() && size < kMaxCommitSize; ++position) {
      StoredWrites& stored = *position;
      if (stored.get_lease().is_ended) {
        stored.open_segment = nullptr;
        post_outcome(std::move(stored.writes), PendingWrite::Outcome::kNotApplied);
      } else {
        size += estimate_commit_size(stored);
        items.push_back(std::move(stored));
      }
    }
    queue.waiting.erase(queue.waiting.begin(), position);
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
  const AttachmentLease& first_lease = items.front().get_lease();
  const Session& session = first_lease.session->get_session();
  const proto::CommitRequest request = build_request(items);
  bool may_be_applied = false;
  auto response = co_await send_commit(cluster_, session, request, may_be_applied);
  while (queue.resolved_count != turn) {
    co_await queue.commit_resolved.wait();
  }
  // The request overtook its predecessor, which is resolved now.
  if (response && has_outcome(*response, proto::CommitResponse::OUT_OF_ORDER)) {
    may_be_applied |= has_outcome(*response, proto::CommitResponse::APPLIED);
    response = co_await send_commit(cluster_, session, request, may_be_applied);
  }
  kCommitStage.add(get_time() - start_time);

  CommitResult result{std::move(items), std::move(response), may_be_applied};
  // The segments belong to this thread. Nothing suspends between their release and the post, so a
  // seal cannot overtake the result.
  for (int index = 0; auto& stored : result.items) {
    const std::shared_ptr<OpenSegment> segment = std::exchange(stored.open_segment, nullptr);
    if (segment && result.is_applied(index)) {
      stored.get_lease().pipeline_state.segments.mark_committed(segment);
    }
    ++index;
  }
  (*first_lease.owner_executor)(std::bind_front(finish_commit, std::move(result)));
  ++queue.resolved_count;
  queue.commit_resolved.notify_all();
  send_callback_.schedule_last();
}

}  // namespace caldera
