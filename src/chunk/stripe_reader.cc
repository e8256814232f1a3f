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

proto::ReadRequest make_read_message(const StripeRequest& request, uint32_t index,
                                     bool is_salvage) {
  proto::ReadRequest message;
  append_record(*message.mutable_fragment(), request.get_fragment_id(index));
  message.set_ranges(request.ranges.data(), request.ranges.size() * sizeof(ByteRange));
  message.set_is_background(request.priority != ReadPriority::kForeground);
  message.set_is_repair(request.priority == ReadPriority::kRepair);
  message.set_is_salvage(is_salvage);
  return message;
}

rpc::CallOptions get_call_options(ReadPriority priority) {
  return priority == ReadPriority::kForeground
             ? rpc::CallOptions{kForegroundTimeout, rpc::Lane::kForeground}
             : rpc::CallOptions{kBackgroundTimeout, rpc::Lane::kBulk};
}

}  // namespace

Task<StripeData> StripeReader::read_sufficient(const StripeRequest& request,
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
    return kAllFragmentsMask & ~(unread | data.intact | data.damaged | data.unreachable);
  };

  while (!is_sufficient(data.intact, required)) {
    while (unread != 0 && !is_sufficient(data.intact | (get_pending() & ~late), required)) {
      const uint32_t index = choose_next_fragment(request, unread, required);
      unread &= ~to_fragment_mask(index);
      hedge_time = get_time() + hedge_delay;
      reads.spawn(read_fragment(request, index, /*is_salvage=*/false, data));
    }
    if (reads.empty() || !is_sufficient(kAllFragmentsMask & ~data.damaged, required)) {
      reads.cancel_all();
      co_await salvage_fragments(request, required, data);
      co_return data;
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
  co_await salvage_fragments(request, /*required=*/0, data);
  co_return data;
}

// Reads the fragments that are neither intact nor unreachable in `data`.
Task<> StripeReader::salvage_fragments(const StripeRequest& request, FragmentMask required,
                                       StripeData& data) {
  data.damaged = 0;
  TaskScope reads;
  for (const uint32_t index : list_fragments(~(data.intact | data.unreachable))) {
    reads.spawn(read_fragment(request, index, /*is_salvage=*/true, data));
  }
  // A read of a deleted object does not wait for late nodes.
  const bool is_partial =
      request.chunk != nullptr && request.skipped_blocks != SkippedBlocks::kNone;
  const auto get_possible_fragments = [&] {
    return (kAllFragmentsMask & ~data.damaged) | data.get_received_fragments();
  };
  while (!reads.empty() && (is_partial || is_sufficient(get_possible_fragments(), required))) {
    co_await reads.wait_for_next();
  }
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

Task<> StripeReader::read_fragment(const StripeRequest& request, uint32_t index, bool is_salvage,
                                   StripeData& data) {
  const NodeId node = request.get_node(index);
  const FragmentMask fragment = to_fragment_mask(index);
  if (!excluded_nodes_.empty() && excluded_nodes_.contains(node)) {
    data.unreachable |= fragment;
    co_return;
  }
  const Instant start_time = get_time();
  auto response = co_await cluster_.call_node(node, methods::kRead,
                                              make_read_message(request, index, is_salvage), {},
                                              get_call_options(request.priority));
  if (response) {
    get_policy(request).latency.record_latency(get_time() - start_time -
                                               get_transfer_allowance(request));
    Buffer& payload = response->payload;
    const bool is_intact = is_payload_intact(request, index, payload.get_bytes());
    if (!is_intact) {
      start_corruption_report(request, index);
    }
    // Only the checksums of the blocks can verify the salvaged cells of a segment.
    const bool is_verified = is_intact && (request.chunk != nullptr || !is_salvage);
    (is_verified ? data.intact : data.damaged) |= fragment;
    if (payload.size() == request.length) {
      data.buffers[index] = std::move(payload);
    }
    co_return;
  }
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt || code == ErrorCode::kIo) {
    data.damaged |= fragment;
    co_return;
  }
  if (code != ErrorCode::kOverloaded) {
    nodes_.record_failure(node);
  }
  const StorageNode* storage_node = cluster_.find_storage_node(node);
  const bool is_retired =
      storage_node != nullptr && storage_node->info.state() == proto::NODE_STATE_RETIRED;
  (is_retired ? data.damaged : data.unreachable) |= fragment;
}

void StripeReader::start_corruption_report(const StripeRequest& request, uint32_t index) {
  if (!has_fragment(request.get_missing_fragments(), index) &&
      reported_fragments_.size() < kMaxConcurrentReports &&
      reported_fragments_.insert(request.get_fragment_id(index)).second) {
    reports_.spawn(report_corruption(request.get_node(index), request.get_fragment_id(index)));
  }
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

}  // namespace caldera
