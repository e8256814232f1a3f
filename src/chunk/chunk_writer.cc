#include "chunk/chunk_writer.h"

#include "chunk/chunk_encoder.h"
#include "chunk/failure_domain_map.h"
#include "chunk/source_list.h"
#include "chunk/source_placement.h"
#include "protocol/storage_methods.h"

namespace caldera {
namespace {

constexpr Duration kPutTimeout = 30s;
constexpr Duration kViewTimeout = 5s;
constexpr size_t kMaxAttemptCount = 4;

// A put is late once it has taken this multiple of the median time of its siblings.
constexpr int kLatenessFactor = 3;
constexpr Duration kMinForegroundLateness = 20ms;
constexpr Duration kMinBackgroundLateness = 200ms;

// A burst of 11 large puts would delay the appends in the sender's link, and at all their nodes at
// once. So a background put starts when its predecessor has finished or has had this much time.
constexpr Duration kPutIntervalPerRow = 4us;
constexpr Duration kMinPutInterval = 200us;  // A shorter one is not worth a wakeup.

using PutResult = Result<rpc::Received<proto::WriteResponse>>;

// Returns the number of blocks in `blocks`.
Result<uint32_t> validate_blocks(std::span<const ByteSpan> blocks) {
  size_t block_count = 0;
  for (const ByteSpan buffer : blocks) {
    if (buffer.size() % kBlockSize != 0) {
      return make_error(ErrorCode::kInvalidArgument, "buffer size {} is not a multiple of {}",
                        buffer.size(), kBlockSize);
    }
    block_count += buffer.size() / kBlockSize;
  }
  if (block_count == 0 || block_count > kMaxChunkBlockCount) {
    return make_error(ErrorCode::kInvalidArgument, "chunk block_count={} is not in [1, {}]",
                      block_count, kMaxChunkBlockCount);
  }
  return block_count;
}

}  // namespace

// Stores the nonempty fragments of one chunk. The chunk always names the latest attempt of each
// fragment. An abandoned attempt is never referenced, and so becomes garbage.
class ChunkWriter::Upload {
 public:
  Upload(ChunkWriter& writer, Session& session, WrittenChunk output, FragmentBuffers fragments,
         proto::SpaceClass space_class)
      : writer_(writer),
        nodes_(writer.nodes_),
        session_(session),
        output_(std::move(output)),
        fragments_(std::move(fragments)),
        space_class_(space_class) {}

  // Gives fragment `index` a new name, on `node`.
  void redirect_fragment(uint32_t index, NodeId node) {
    output_.chunk.replace_fragment(index, node, reserve_name());
  }

  // `unplaced` are the fragments that have yet to be redirected, possibly to unconfirmed disks.
  Result<NodeId> choose_replacement(uint32_t index, FragmentMask unplaced = 0) {
    // The source of a repair lacks the lost fragment, so it may not replace an eighth confirmed
    // disk. The second choice is the successor of that fragment's disk, which returns if it leaves.
    if (count_fragments((find_unconfirmed_fragments() | unplaced) & ~to_fragment_mask(index)) >=
        kParityFragmentCount) {
      if (const auto node = choose_matching_node(
              index, [](const auto& info) { return info.substitution_time() == 0; })) {
        return *node;
      }
      if (const auto node = choose_matching_node(index, [&](const auto& info) {
            return has_same_name(writer_.cluster_, NodeId(info.id()),
                                 output_.chunk.placement[index]);
          })) {
        return *node;
      }
    }
    return nodes_.choose_replacement(output_.chunk.placement, index, space_class_, failed_nodes_);
  }

  // The upload then fails instead of exposing the chunk in order to avoid a node.
  void set_optional() { is_optional_ = true; }

  bool may_redirect_fragment(uint32_t index, NodeId node) const {
    Placement placement = output_.chunk.placement;
    placement[index] = node;
    return !is_optional_ || nodes_.is_well_spread(placement);
  }

  void omit_fragment(uint32_t index) { fragments_[index] = Buffer(); }

  Task<Status> store_fragments() {
    writer_.redirect_budget_.record_request();
    const auto interval = std::chrono::duration_cast<Duration>(
        kPutIntervalPerRow * get_row_count(output_.chunk.block_count) *
        compute_pause_weight(nodes_.get_space().get_free_fraction() - get_cleaning_reserve()));
    TaskScope stores;
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      if (fragments_[index].empty()) {
        continue;
      }
      if (!is_foreground() && !stores.empty() && interval >= kMinPutInterval) {
        co_await stores.wait_for_next(get_time() + interval);
      }
      stores.spawn(store_fragment(index));
    }
    while (!stores.empty() && status_) {
      co_await stores.wait_for_next();
    }
    co_return status_;
  }

  // `source` is the chunk's previous placement. Each of its unavailable fragments that now depends
  // on an unconfirmed disk gets a copy on a confirmed one, so that `source` stays readable.
  Task<> store_source_fragments(Chunk& source) {
    const ClusterClient& cluster = writer_.cluster_;
    for (const uint32_t index :
         list_fragments(needs_sources() ? find_unconfirmed_fragments() : 0)) {
      if (fragments_[index].empty() ||
          !needs_source_fragment(cluster, source, index, output_.chunk.placement[index])) {
        continue;
      }
      // Without a node, failing the repair would not preserve the fragment either.
      while (const auto node = choose_source_node(cluster, nodes_, source, failed_nodes_)) {
        Chunk extended = source;
        extended.replace_fragment(index, *node, reserve_name());
        if (co_await send_put(extended, index, proto::SPACE_CLASS_MOVE)) {
          source = std::move(extended);
          break;
        }
        failed_nodes_.push_back(*node);
      }
    }
  }

  Task<Result<WrittenChunk>> finish_upload(SourceLister list_sources) {
    if (list_sources && needs_sources()) {
      SourceList sources(session_.get_shard());
      list_sources(sources);
      CO_RETURN_IF_ERROR(co_await sources.retain_sources(writer_.cluster_, output_.chunk));
    }
    co_return std::move(output_);
  }

 private:
  ObjectId reserve_name() {
    return output_.reservations.emplace_back(session_.reserve_object()).get_id();
  }

  std::optional<NodeId> choose_matching_node(
      uint32_t index, const std::function<bool(const proto::StorageNodeInfo&)>& predicate) {
    std::vector<NodeId> excluded = failed_nodes_;
    for (const auto& [id, node] : writer_.cluster_.get_storage_nodes()) {
      if (!predicate(node.info)) {
        excluded.push_back(id);
      }
    }
    const Result<NodeId> node =
        nodes_.choose_replacement(output_.chunk.placement, index, space_class_, excluded);
    return node && nodes_.accepts_writes(*node) ? std::optional(*node) : std::nullopt;
  }

  bool needs_sources() const {
    return count_fragments(find_unconfirmed_fragments()) > kParityFragmentCount;
  }

  FragmentMask find_unconfirmed_fragments() const {
    return possible_old_copies_ | select_fragments([&](uint32_t index) {
             const StorageNode* node =
                 writer_.cluster_.find_storage_node(output_.chunk.placement[index]);
             return node != nullptr && is_unconfirmed(node->info);
           });
  }

  bool is_foreground() const { return space_class_ == proto::SPACE_CLASS_USER; }

  // Whether the upload is too small for `lateness_`.
  bool has_few_fragments() const {
    return std::ranges::count_if(fragments_, &Buffer::empty) >= kFragmentCount / 2;
  }

  double get_cleaning_reserve() const {
    return space_class_ == proto::SPACE_CLASS_RECLAIM ? writer_.cleaning_reserve_ : 0;
  }

  Task<> store_fragment(uint32_t index) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      const NodeId node = output_.chunk.placement[index];
      const bool is_last_attempt = attempt_count == kMaxAttemptCount;
      const Status status = co_await run_attempt(index, /*may_abandon=*/!is_last_attempt);
      if (status) {
        co_return;
      }
      failed_nodes_.push_back(node);
      const Result<NodeId> replacement = choose_replacement(index);
      const bool is_full = has_error(status, ErrorCode::kNoSpace);
      // A put to a node that is down would outlast the shortage of space.
      if (!replacement || is_last_attempt ||
          (is_full && !writer_.cluster_.find_storage_node(*replacement)->info.is_up()) ||
          !may_redirect_fragment(index, *replacement)) {
        status_ = make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                             "cannot store fragment {} of chunk {}: node={} attempt_count={}: {}",
                             index, output_.chunk.id, node, attempt_count, status.error());
        co_return;
      }
      redirect_fragment(index, *replacement);
    }
  }

  // Puts the fragment. Fails with kTimeout if the put is late and a healthy node can take over.
  Task<Status> run_attempt(uint32_t index, bool may_abandon) {
    const NodeId node = output_.chunk.placement[index];
    std::optional<Status> status;
    TaskScope put;
    put.spawn(put_fragment(index, status));
    for (Instant start_time = get_time(); !status;) {
      const std::optional<Duration> lateness =
          has_few_fragments() ? writer_.repair_latency_.get_hedge_delay() : lateness_;
      if (!may_abandon || !lateness) {
        co_await put_finished_.wait();
      } else if (get_time() < start_time + *lateness) {
        co_await put_finished_.wait_until(start_time + *lateness);
      } else if (should_abandon(index)) {
        nodes_.record_failure(node);
        co_return make_error(ErrorCode::kTimeout, "the put is late");
      } else {
        start_time = get_time();
      }
    }
    co_return *status;
  }

  bool should_abandon(uint32_t index) {
    const Result<NodeId> replacement = choose_replacement(index);
    return replacement && !nodes_.is_suspect(*replacement) &&
           may_redirect_fragment(index, *replacement) &&
           (nodes_.is_suspect(output_.chunk.placement[index]) ||
            writer_.redirect_budget_.try_acquire());
  }

  Task<PutResult> send_put(const Chunk& chunk, uint32_t index, proto::SpaceClass space_class) {
    const ShardId shard = session_.get_shard();
    const NodeId node = chunk.placement[index];
    proto::PutRequest request;
    append_record(*request.mutable_fragment(), chunk.get_fragment_id(shard, index));
    request.set_fragment_seed(compute_fragment_seed(shard, chunk.id, index));
    request.set_space_class(space_class);
    request.set_cluster_used_fraction(
        static_cast<float>(1 - nodes_.get_space().get_free_fraction()));
    request.set_cleaning_reserve(static_cast<float>(get_cleaning_reserve()));
    const rpc::Lane lane = is_foreground() ? rpc::Lane::kForegroundBulk : rpc::Lane::kBulk;
    PutResult result = co_await writer_.cluster_.call_node(
        node, methods::kPut, std::move(request), {fragments_[index]}, {kPutTimeout, lane});
    nodes_.record_write(
        node,
        result ? Result<proto::NodeSpace>(result->body.space()) : std::unexpected(result.error()),
        space_class);
    if (result) {
      session_.record_incarnation(chunk.get_fragment_id(shard, index), result->body.incarnation());
    }
    co_return result;
  }

  Task<> put_fragment(uint32_t index, std::optional<Status>& status) {
    const NodeId node = output_.chunk.placement[index];
    const Instant start_time = get_time();
    const PutResult result = co_await send_put(output_.chunk, index, space_class_);
    if (result && has_few_fragments()) {
      writer_.repair_latency_.record_latency(get_time() - start_time);
    }
    possible_old_copies_ |= result && result->body.may_be_old_copy() ? to_fragment_mask(index) : 0;
    status = result ? Status() : std::unexpected(result.error());
    if (result) {
      output_.node_spaces.emplace_back(node, result->body.space());
    }
    if (result && ++stored_count_ == kFragmentCount / 2 + 1) {
      lateness_ = std::max(kLatenessFactor * (get_time() - start_time_),
                           is_foreground() ? kMinForegroundLateness : kMinBackgroundLateness);
    }
    put_finished_.notify_all();
  }

  ChunkWriter& writer_;
  NodeSelector& nodes_;
  Session& session_;
  WrittenChunk output_;
  FragmentBuffers fragments_;
  proto::SpaceClass space_class_;
  bool is_optional_ = false;
  Instant start_time_ = get_time();
  size_t stored_count_ = 0;
  std::optional<Duration> lateness_;  // Known once most fragments are stored.
  std::vector<NodeId> failed_nodes_;
  FragmentMask possible_old_copies_ = 0;  // The view may not show their restart yet.
  WaitQueue put_finished_;
  Status status_;
};

Task<Result<WrittenChunk>> ChunkWriter::write_chunk(Session& session, std::vector<Buffer> blocks,
                                                    proto::SpaceClass space_class,
                                                    SourceLister list_sources) {
  co_return co_await write_borrowed_blocks(session, list_byte_spans(blocks), space_class,
                                           std::move(list_sources));
}

Task<Result<WrittenChunk>> ChunkWriter::write_borrowed_blocks(Session& session,
                                                              std::span<const ByteSpan> blocks,
                                                              proto::SpaceClass space_class,
                                                              SourceLister list_sources) {
  CO_ASSIGN_OR_RETURN(const uint32_t block_count, validate_blocks(blocks));
  if (cluster_.get_view_count() == 0) {
    CO_RETURN_IF_ERROR(co_await cluster_.refresh_view(get_time() + kViewTimeout));
  }
  CO_ASSIGN_OR_RETURN(const Placement placement,
                      co_await nodes_.choose_responsive_placement(space_class));
  WrittenChunk output;
  output.chunk = {.id = output.reservations.emplace_back(session.reserve_object()).get_id(),
                  .placement = placement,
                  .block_count = block_count,
                  .live_block_count = block_count};
  FragmentBuffers fragments = co_await encode_chunk(session.get_shard(), output.chunk.id, blocks);
  Upload upload(*this, session, std::move(output), std::move(fragments), space_class);
  CO_RETURN_IF_ERROR(co_await upload.store_fragments());
  co_return co_await upload.finish_upload(std::move(list_sources));
}

Task<Result<WrittenChunk>> ChunkWriter::replace_fragments(Session& session, Chunk chunk,
                                                          FragmentBuffers fragments,
                                                          proto::SpaceClass space_class,
                                                          NodeId destination) {
  Upload upload(*this, session, {.chunk = chunk}, fragments, space_class);
  if (destination != NodeId() && space_class == proto::SPACE_CLASS_MOVE) {
    upload.set_optional();
  }
  const FragmentMask targets =
      select_fragments([&](uint32_t index) { return !fragments[index].empty(); });
  FragmentMask placed = 0;
  // Fails if no target gets a node.
  const auto place_targets = [&](bool allows_suspects) -> Status {
    Error error(ErrorCode::kUnavailable, "no node accepts writes");
    for (FragmentMask unplaced = targets; const uint32_t index : list_fragments(targets)) {
      unplaced &= ~to_fragment_mask(index);
      const NodeId preferred = destination != NodeId() ? destination : chunk.placement[index];
      const Result<NodeId> node = nodes_.accepts_writes(preferred)
                                      ? Result<NodeId>(preferred)
                                      : upload.choose_replacement(index, unplaced);
      if (!node) {
        error = node.error();
      } else if (*node != preferred && !upload.may_redirect_fragment(index, *node)) {
        error = Error(ErrorCode::kUnavailable,
                      fmt::format("destination={} accepts no writes, and node={} would exceed the "
                                  "rack limit of chunk {}",
                                  preferred, *node, chunk.id));
      } else if (allows_suspects || nodes_.accepts_writes(*node)) {
        upload.redirect_fragment(index, *node);
        placed |= to_fragment_mask(index);
      }
    }
    return placed != 0 ? Status() : std::unexpected(std::move(error));
  };
  // A node that counts as down must not fail the fragments that have a working one.
  if (!place_targets(/*allows_suspects=*/false)) {
    CO_RETURN_IF_ERROR(place_targets(/*allows_suspects=*/true));
  }
  for (const uint32_t index : list_fragments(targets & ~placed)) {
    upload.omit_fragment(index);
  }
  CO_RETURN_IF_ERROR(co_await upload.store_fragments());
  co_await upload.store_source_fragments(chunk);
  co_return co_await upload.finish_upload([&](SourceList& sources) {
    sources.add_blocks(session.get_shard(), chunk, {.block_count = chunk.block_count});
  });
}

}  // namespace caldera
