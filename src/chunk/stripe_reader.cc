#include "chunk/stripe_reader.h"

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kForegroundTimeout = 5s;
constexpr Duration kBackgroundTimeout = 15s;
constexpr size_t kMaxConcurrentReports = 16;

// The part of a latency that a large transfer explains: 100 MB/s.
Duration get_transfer_allowance(const StripeRequest& request) {
  return 10ns * std::max<int64_t>(request.length, request.concurrent_bytes);
}

bool is_sufficient(FragmentMask available, FragmentMask required) {
  return (required & ~available) == 0 || count_fragments(available) >= kDataFragmentCount;
}

// Calls `function` with the index of each row of `request` and its offset in a payload.
template <typename Function>
void for_each_row(const StripeRequest& request, Function function) {
  size_t payload_offset = 0;
  for (const ByteRange& range : request.ranges) {
    for (uint32_t row = 0; row < range.length / kRowSize; ++row, payload_offset += kRowSize) {
      function(range.offset / kRowSize + row, payload_offset);
    }
  }
}

proto::ReadRequest make_read_message(const StripeRequest& request, uint32_t index) {
  proto::ReadRequest message;
  append_record(*message.mutable_fragment(), request.get_fragment_id(index));
  message.set_ranges(request.ranges.data(), request.ranges.size() * sizeof(ByteRange));
  message.set_is_background(request.priority != ReadPriority::kForeground);
  message.set_is_repair(request.priority == ReadPriority::kRepair);
  return message;
}

rpc::CallOptions get_call_options(ReadPriority priority) {
  return priority == ReadPriority::kForeground
             ? rpc::CallOptions{kForegroundTimeout, rpc::Lane::kForeground}
             : rpc::CallOptions{kBackgroundTimeout, rpc::Lane::kBulk};
}

}  // namespace

void StripeRequest::add_range(uint32_t offset, uint32_t range_length) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == offset) {
    ranges.back().length += range_length;
  } else {
    ranges.push_back({offset, range_length});
  }
  length += range_length;
}

NodeId StripeRequest::get_node(uint32_t index) const {
  return chunk != nullptr ? chunk->placement[index] : segment->placement[index];
}

FragmentId StripeRequest::get_fragment_id(uint32_t index) const {
  return chunk != nullptr ? chunk->get_fragment_id(shard, index)
                          : FragmentId{segment->id, shard, index};
}

FragmentMask StripeRequest::get_missing_fragments() const {
  return chunk != nullptr ? chunk->missing_fragments : segment->missing_fragments;
}

std::unexpected<Error> StripeData::make_read_error(const StripeRequest& request) const {
  const bool is_lost = count_fragments(lost) > kParityFragmentCount || unreachable == 0;
  return make_error(is_lost ? ErrorCode::kDataLost : ErrorCode::kUnavailable,
                    "cannot read object {} of shard {}: lost_fragments=[{}] "
                    "unreachable_fragments=[{}]",
                    request.chunk != nullptr ? request.chunk->id : request.segment->id,
                    request.shard, fmt::join(list_fragments(lost), ","),
                    fmt::join(list_fragments(unreachable), ","));
}

Task<Result<StripeData>> StripeReader::read_sufficient(const StripeRequest& request,
                                                       FragmentMask required) {
  HedgePolicy& policy = get_policy(request);
  policy.budget.record_request();
  const Duration hedge_delay = policy.latency.get_hedge_delay() + get_transfer_allowance(request);
  StripeData data;
  FragmentMask unread = kAllFragmentsMask;
  FragmentMask late = 0;
  Instant hedge_time;
  TaskScope reads;
  const auto get_pending = [&]() -> FragmentMask {
    return kAllFragmentsMask & ~(unread | data.intact | data.lost | data.unreachable);
  };

  while (!is_sufficient(data.intact, required)) {
    while (unread != 0 && !is_sufficient(data.intact | (get_pending() & ~late), required)) {
      const uint32_t index = choose_next_fragment(request, unread, required);
      unread &= ~to_fragment_mask(index);
      hedge_time = get_time() + hedge_delay;
      reads.spawn(read_fragment(request, index, data));
    }
    if (reads.empty() ||
        ((data.lost & required) != 0 && count_fragments(data.lost) > kParityFragmentCount)) {
      co_return data.make_read_error(request);
    }
    co_await reads.wait_for_next(unread != 0 ? hedge_time : Instant::max());
    const FragmentMask timely = get_pending() & ~late;
    if (timely != 0 && unread != 0 && get_time() >= hedge_time) {
      if (find_avoided_fragments(request, timely) == timely || policy.budget.try_acquire()) {
        late |= timely;
      }
      hedge_time = get_time() + hedge_delay;
    }
  }
  for (const uint32_t index : list_fragments(late & get_pending())) {
    nodes_.record_failure(request.get_node(index));
  }
  co_return data;
}

Task<StripeData> StripeReader::read_all(const StripeRequest& request) {
  StripeData data;
  TaskScope reads;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    reads.spawn(read_fragment(request, index, data));
  }
  co_await reads.join();
  co_return data;
}

StripeReader::HedgePolicy& StripeReader::get_policy(const StripeRequest& request) {
  if (request.priority == ReadPriority::kRepair) {
    return repair_;
  }
  return request.priority == ReadPriority::kForeground ? foreground_ : background_;
}

FragmentMask StripeReader::find_avoided_fragments(const StripeRequest& request,
                                                  FragmentMask fragments) const {
  FragmentMask avoided = fragments & request.get_missing_fragments();
  for (const uint32_t index : list_fragments(fragments)) {
    if (nodes_.is_suspect(request.get_node(index))) {
      avoided |= to_fragment_mask(index);
    }
  }
  return avoided;
}

// Prefers healthy fragments to suspect ones, those to missing ones, and required ones within each.
uint32_t StripeReader::choose_next_fragment(const StripeRequest& request, FragmentMask unread,
                                            FragmentMask required) const {
  for (const FragmentMask group : {FragmentMask(unread & required), FragmentMask(unread)}) {
    for (const uint32_t index : list_fragments(group)) {
      if (find_avoided_fragments(request, to_fragment_mask(index)) == 0) {
        return index;
      }
    }
  }
  const FragmentMask present = unread & ~request.get_missing_fragments();
  const FragmentMask group = present != 0 ? present : unread;
  return std::countr_zero<FragmentMask>((group & required) != 0 ? group & required : group);
}

Task<> StripeReader::read_fragment(const StripeRequest& request, uint32_t index, StripeData& data) {
  const NodeId node = request.get_node(index);
  const FragmentMask fragment = to_fragment_mask(index);
  const Instant start_time = get_time();
  auto response =
      co_await cluster_.call_node(node, methods::kRead, make_read_message(request, index), {},
                                  get_call_options(request.priority));
  if (response) {
    get_policy(request).latency.record_latency(get_time() - start_time -
                                               get_transfer_allowance(request));
    if (verify_payload(request, index, response->payload.get_bytes())) {
      data.buffers[index] = std::move(response->payload);
      data.intact |= fragment;
    } else {
      data.lost |= fragment;
    }
    co_return;
  }
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt || code == ErrorCode::kIo) {
    data.lost |= fragment;
    co_return;
  }
  if (code != ErrorCode::kOverloaded) {
    nodes_.record_failure(node);
  }
  const StorageNode* storage_node = cluster_.find_storage_node(node);
  const bool is_retired =
      storage_node != nullptr && storage_node->info.state() == proto::NODE_STATE_RETIRED;
  (is_retired || has_fragment(request.get_missing_fragments(), index) ? data.lost
                                                                      : data.unreachable) |=
      fragment;
}

bool StripeReader::verify_payload(const StripeRequest& request, uint32_t index, ByteSpan payload) {
  bool is_intact = payload.size() == request.length;
  if (is_intact && request.chunk != nullptr) {
    const uint32_t seed = compute_fragment_seed(request.shard, request.chunk->id, index);
    for_each_row(request, [&](uint32_t row_index, size_t offset) {
      is_intact = is_intact && is_row_intact(payload.subspan(offset, kRowSize), seed, row_index);
    });
  }
  if (!is_intact && reported_fragments_.size() < kMaxConcurrentReports &&
      reported_fragments_.insert(request.get_fragment_id(index)).second) {
    reports_.spawn(report_corruption(request.get_node(index), request.get_fragment_id(index)));
  }
  return is_intact;
}

Task<> StripeReader::report_corruption(NodeId node, FragmentId fragment) {
  log_warning("corrupt fragment read: fragment={} node={}", fragment, node);
  proto::VerifyRequest request;
  append_record(*request.mutable_fragments(), fragment);
  // If the report is lost, the next read or the node's scrub finds the damage again.
  (void)co_await cluster_.call_node(node, methods::kVerify, std::move(request), {},
                                    get_call_options(ReadPriority::kBackground));
  reported_fragments_.erase(fragment);
}

void reconstruct_rows(const StripeRequest& request, StripeData& data, FragmentMask targets) {
  targets &= ~data.intact;
  if (targets == 0) {
    return;
  }
  const FragmentMask sources = select_source_fragments(data.intact);
  for (const uint32_t index : list_fragments(targets)) {
    data.buffers[index] = Buffer::allocate(request.length);
  }
  Stripe stripe;
  std::ranges::transform(data.buffers, stripe.begin(), &Buffer::data);
  // One call codes all rows. It also codes the checksum fields, which are then overwritten.
  reconstruct_stripe(stripe, request.length, sources, targets);
  for (const uint32_t index : list_fragments(targets)) {
    const uint32_t seed = compute_fragment_seed(request.shard, request.chunk->id, index);
    for_each_row(request, [&](uint32_t row_index, size_t offset) {
      write_row_checksum({stripe[index] + offset, kRowSize}, seed, row_index);
    });
  }
  data.intact |= targets;
}

}  // namespace caldera
