#include "chunk/fragment_verification.h"

#include <array>
#include <map>
#include <set>

#include "chunk/chunk_repair.h"
#include "chunk/fragment_mask.h"
#include "chunk/stripe_data.h"

namespace caldera {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16 * kFragmentCount;
constexpr size_t kMaxConcurrentRebuildCount = 4;

// As long as that of a put, so that a slow disk that has stored a fragment can also confirm it.
constexpr Duration kVerificationTimeout = 30s;

// A reset connection or an overloaded node must not discard a job's work.
constexpr size_t kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 100ms;

// Each round verifies all fragments again, because a rebuild takes time. The first ones replace a
// late node, so that a hung disk does not stall the writes that wait for a destage.
constexpr std::array<Duration, 4> kRoundTimeouts{2s, 8s, kVerificationTimeout,
                                                 kVerificationTimeout};

using NodeErrors = std::map<NodeId, Error>;

struct ReadResults {
  NodeErrors errors;
  std::map<NodeId, Instant> last_reply_times;
};

Task<> verify_fragment(ClusterClient& cluster, ShardId shard, const Chunk& chunk, uint32_t index,
                       Duration timeout, ReadResults& results) {
  StripeRequest request{.shard = shard, .chunk = &chunk};
  request.add_range((get_row_count(chunk.block_count) - 1) * kRowSize, kRowSize);
  const ReadMessage message{
      {request.get_fragment_id(index), request.get_node(index), ReadClass::kForeground},
      {request.ranges.front()}};
  const Instant deadline = get_time() + timeout;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const Result<Buffer> row =
        co_await cluster.read_from_node(message, {deadline - get_time(), rpc::Lane::kBulk});
    if (row && is_payload_intact(request, index, row->get_bytes())) {
      results.last_reply_times[request.get_node(index)] = get_time();
      co_return;
    }
    if (const bool is_late = get_time() + kRetryDelay >= deadline;
        is_late || attempt_count == kMaxAttemptCount) {
      results.errors[request.get_node(index)] = {
          is_late ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
          fmt::format("fragment {} of the new chunk {} is no longer readable: node={}: {}", index,
                      chunk.id, request.get_node(index),
                      row ? "checksum mismatch" : row.error().message)};
      co_return;
    }
    co_await sleep_for(kRetryDelay);
  }
}

// Reads no further fragment from a node that has failed.
Task<ReadResults> read_fragments(ClusterClient& cluster, ShardId shard,
                                 std::span<const NewFragments> chunks,
                                 const std::set<NodeId>& excluded_nodes, Duration timeout) {
  ReadResults results;
  TaskScope reads;
  for (const NewFragments& added : chunks) {
    for (const uint32_t index : list_fragments(added.fragments)) {
      if (const NodeId node = added.chunk.placement[index];
          !results.errors.contains(node) && !excluded_nodes.contains(node)) {
        reads.spawn(verify_fragment(cluster, shard, added.chunk, index, timeout, results));
      }
    }
    while (reads.size() >= kMaxConcurrentReadCount) {
      co_await reads.wait_for_next();
    }
  }
  co_await reads.join();
  co_return results;
}

// Reads again from the nodes whose replies exceed kMaxUnverifiedAge during the wait for slower
// ones.
Task<NodeErrors> find_failed_nodes(ClusterClient& cluster, ShardId shard,
                                   std::span<const NewFragments> chunks, Duration timeout) {
  for (std::set<NodeId> slower_nodes;;) {
    ReadResults results = co_await read_fragments(cluster, shard, chunks, slower_nodes, timeout);
    bool has_expired_reply = false;
    for (const auto& [node, reply_time] : results.last_reply_times) {
      if (get_time() - reply_time > kMaxUnverifiedAge) {
        has_expired_reply = true;
      } else {
        slower_nodes.insert(node);
      }
    }
    if (!has_expired_reply || !results.errors.empty()) {
      co_return std::move(results.errors);
    }
  }
}

Task<Status> move_fragments(ObjectIo& io, Session& session, NewFragments& added,
                            std::span<const NodeId> failed_nodes,
                            std::vector<ObjectReservation>& reservations) {
  for (const uint32_t index : list_fragments(added.fragments)) {
    if (std::ranges::count(failed_nodes, added.chunk.placement[index]) == 0) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const NodeId destination,
                        io.nodes.choose_replacement(added.chunk.placement, index,
                                                    proto::SPACE_CLASS_USER, failed_nodes));
    Chunk degraded = added.chunk;
    degraded.missing_fragments |= to_fragment_mask(index);
    CO_ASSIGN_OR_RETURN(RebuiltChunk rebuilt,
                        co_await rebuild_fragments(io, session, degraded, to_fragment_mask(index),
                                                   proto::SPACE_CLASS_USER, destination));
    CO_RETURN_IF_ERROR(rebuilt.status);
    rebuilt.chunk.has_lost_rows = added.chunk.has_lost_rows;
    added.chunk = std::move(rebuilt.chunk);
    if (added.message != nullptr) {
      *added.message = to_proto(added.chunk);
    }
    std::ranges::move(rebuilt.reservations, std::back_inserter(reservations));
  }
  co_return Status();
}

}  // namespace

google::protobuf::RepeatedPtrField<proto::NodeIncarnation> list_incarnations(
    const Session& session, std::span<const NewFragments> chunks) {
  std::set<std::pair<NodeId, Incarnation>> entries;
  for (const auto& [chunk, fragments, message] : chunks) {
    for (const uint32_t index : list_fragments(fragments)) {
      entries.emplace(chunk.placement[index],
                      session.get_incarnation(chunk.get_fragment_id(session.get_shard(), index)));
    }
  }
  google::protobuf::RepeatedPtrField<proto::NodeIncarnation> messages;
  for (const auto& [node, incarnation] : entries) {
    proto::NodeIncarnation& message = *messages.Add();
    message.set_node(node.value);
    message.set_incarnation(incarnation);
  }
  return messages;
}

Task<Status> restore_fragments(ObjectIo& io, Session& session, std::span<NewFragments> chunks,
                               std::vector<ObjectReservation>& reservations) {
  Status status;
  for (size_t round = 0; round < kRoundTimeouts.size(); ++round) {
    const NodeErrors errors =
        co_await find_failed_nodes(io.cluster, session.get_shard(), chunks, kRoundTimeouts[round]);
    if (errors.empty()) {
      co_return Status();
    }
    status = make_error(ErrorCode::kUnavailable, "{}", errors.begin()->second);
    std::vector<NodeId> failed_nodes;
    size_t late_count = 0;
    for (const auto& [node, error] : errors) {
      failed_nodes.push_back(node);
      late_count += error.code == ErrorCode::kTimeout ? 1 : 0;
    }
    // Many late nodes indicate overload, which a rebuild would add to.
    if (late_count > kParityFragmentCount || round + 1 == kRoundTimeouts.size()) {
      continue;
    }
    Status rebuild_status;
    for (auto added = chunks.begin(); rebuild_status && added != chunks.end();) {
      std::vector<Task<Status>> moves;
      for (; added != chunks.end() && moves.size() < kMaxConcurrentRebuildCount; ++added) {
        moves.push_back(move_fragments(io, session, *added, failed_nodes, reservations));
      }
      for (Status& move_status : co_await wait_for_all(std::move(moves))) {
        if (rebuild_status) {
          rebuild_status = std::move(move_status);
        }
      }
    }
    if (!rebuild_status && late_count == 0) {
      co_return make_error(ErrorCode::kUnavailable, "{}; the rebuild failed: {}", status.error(),
                           rebuild_status.error());
    }
  }
  co_return status;
}

}  // namespace caldera
