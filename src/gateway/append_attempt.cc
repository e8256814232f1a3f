#include "gateway/append_attempt.h"

#include "base/log.h"
#include "gateway/shard_session.h"
#include "protocol/storage_methods.h"

namespace caldera {
namespace {

// After one reply, the thread sleeps until the others have arrived, but at most this long.
constexpr Duration kMaxReplyCoalescingDelay = 150us;

}  // namespace

void AppendAttempt::send_batch(const JournalBatch& batch, uint32_t max_segment_block_count,
                               Duration timeout) {
  AppendMessage message;
  std::vector<AppendExtent>& extents = message.extents;
  extents.reserve(batch.groups.size());
  positions_.reserve(batch.groups.size());
  for (const WriteGroup& group : batch.groups) {
    Session& session = group.lease->session->get_session();
    std::shared_ptr<OpenSegment> segment =
        group.lease->segments.get_open_segment(session, placement_, max_segment_block_count);
    const uint32_t block_offset = segment->block_count;
    segment->block_count += group.entry_count;
    extents.push_back({.fragment = {segment->id, session.get_shard()},
                       .offset = block_offset * kCellSize,
                       .length = group.entry_count * kCellSize});
    positions_.push_back({std::move(segment), block_offset});
  }
  std::string body;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    for (size_t group = 0; group < extents.size(); ++group) {
      extents[group].fragment.index = index;
      extents[group].checksum = batch.cell_checksums[group][index];
    }
    const NodeId node = (*placement_)[index];
    message.node = node;
    encode_append_message(message, body);
    const Buffer cells = batch.get_cells(index);
    calls_[index].attempt = this;
    rpc::Channel(io_.cluster.get_rpc(), io_.cluster.find_storage_node(node)->address)
        .start_call(calls_[index], methods::kAppend,
                    {.body = to_bytes(body), .payload = {&cells, 1}, .flushes = true}, timeout);
  }
}

void AppendAttempt::handle_reply(uint32_t fragment_index,
                                 const Result<rpc::IncomingMessage>& reply) {
  const NodeId node = (*placement_)[fragment_index];
  const Result<proto::NodeSpace> result =
      reply ? parse_space_report(reply->body) : std::unexpected(reply.error());
  // A conflict only shows that an earlier append to the segment was lost.
  if (!has_error(result, ErrorCode::kConflict)) {
    io_.nodes.record_write(node, result);
  }
  if (!result) {
    log_debug("append failed", {{"node", node}, {"error", result.error()}});
    placer_.record_failure(*placement_, node);
    has_failed_ = true;
    was_rejected_ |= has_error(result, ErrorCode::kNoSpace);
    has_timed_out_ |= has_error(result, ErrorCode::kTimeout);
    ended_.notify_all();
    return;
  }
  if (reply->payload.size() == sizeof(Incarnation)) {
    incarnations_[fragment_index] = load_record<Incarnation>(reply->payload);
  }
  durable_fragments_ |= 1U << fragment_index;
  const uint32_t durable_count = count_fragments(durable_fragments_);
  if (durable_count == kDataFragmentCount) {
    quorum_latency_ = get_cached_time() - start_time_;
  }
  if (is_complete()) {
    ended_.notify_all();
  }
  Scheduler::get_current().coalesce_next_wakeup(
      {std::max(kFragmentCount - durable_count, 1U), kMaxReplyCoalescingDelay});
}

void AppendAttempt::assign_segments(JournalBatch& batch) {
  CALDERA_ASSERT(is_complete() && positions_.size() == batch.groups.size());
  for (size_t index = 0; index < positions_.size(); ++index) {
    positions_[index].segment->incarnations = incarnations_;
    batch.groups[index].segment = std::move(positions_[index].segment);
    batch.groups[index].segment_offset = positions_[index].block_offset;
    batch.groups[index].store_time = start_time_;
    batch.groups[index].store_duration = get_cached_time() - start_time_;
  }
}

std::vector<NodeId> AppendAttempt::list_late_nodes() const {
  std::vector<NodeId> nodes;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (!has_fragment(durable_fragments_, index)) {
      nodes.push_back((*placement_)[index]);
    }
  }
  return nodes;
}

}  // namespace caldera
