#include "chunk/stripe_reader.h"

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kBackgroundTimeout = 15s;
constexpr int kOutlierFactor = 2;
constexpr size_t kMaxConcurrentReports = 16;

// The part of a latency that a large transfer explains: 100 MB/s.
Duration get_transfer_allowance(const StripeRequest& request) {
  return 10ns * std::max<int64_t>(request.length, request.concurrent_bytes);
}

// A hedge reads 8 times the length, so a burst of large ones would saturate the disks for seconds.
double get_hedge_cost(const StripeRequest& request) {
  constexpr double kLengthPerToken = 32 * kKiB;
  return request.priority == ReadPriority::kForeground
             ? std::max(request.length / kLengthPerToken, 1.0)
             : 1;
}

ReadClass get_read_class(ReadPriority priority) {
  if (priority == ReadPriority::kForeground) {
    return ReadClass::kForeground;
  }
  return priority == ReadPriority::kRepair ? ReadClass::kRepair : ReadClass::kBackground;
}

ReadMessage make_read_message(const StripeRequest& request, uint32_t index, bool is_salvage) {
  return {{request.get_fragment_id(index), request.get_node(index),
           get_read_class(request.priority), static_cast<uint16_t>(is_salvage)},
          {request.ranges.begin(), request.ranges.end()}};
}

rpc::CallOptions get_call_options(ReadPriority priority, uint64_t length = 0) {
  constexpr uint64_t kMinBulkLength = 96 * kKiB;
  if (priority != ReadPriority::kForeground) {
    return {kBackgroundTimeout, rpc::Lane::kBulk};
  }
  return {kForegroundReadTimeout,
          length >= kMinBulkLength ? rpc::Lane::kForegroundBulk : rpc::Lane::kForeground};
}

bool indicates_damage(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt || code == ErrorCode::kIo;
}

bool indicates_node_failure(ErrorCode code) {
  return !indicates_damage(code) && code != ErrorCode::kOverloaded;
}

}  // namespace

Task<StripeData> StripeReader::read_sufficient(const StripeRequest& request,
                                               FragmentMask required) {
  record_request(request);
  StripeData data;
  FragmentMask unread = kAllFragmentsMask;
  FragmentMask late = 0;
  Instant wait_start_time;
  std::array<Instant, kFragmentCount> start_times;
  TaskScope reads;
  const auto get_pending = [&]() -> FragmentMask {
    return kAllFragmentsMask & ~(unread | data.intact | data.damaged | data.unreachable);
  };
  // It recedes while queues grow, because a hedge would only join them.
  const auto get_hedge_time = [&] { return wait_start_time + get_hedge_delay(request); };

  while (!is_sufficient(data.intact, required)) {
    while (unread != 0 && !is_sufficient(data.intact | (get_pending() & ~late), required)) {
      const uint32_t index = choose_next_fragment(request, unread, required);
      unread &= ~to_fragment_mask(index);
      wait_start_time = start_times[index] = get_time();
      reads.spawn(read_fragment(request, index, /*is_salvage=*/false, data));
    }
    if (reads.empty() || !is_sufficient(kAllFragmentsMask & ~data.damaged, required)) {
      reads.cancel_all();
      co_await salvage_fragments(request, required, data);
      co_return data;
    }
    co_await reads.wait_for_next(unread != 0 ? get_hedge_time() : Instant::max());
    const FragmentMask timely = get_pending() & ~late;
    if (timely != 0 && unread != 0 && get_time() >= get_hedge_time()) {
      if (try_hedge(request, timely)) {
        late |= timely;
      }
      wait_start_time = get_time();
    }
  }
  for (const uint32_t index : list_fragments(late & get_pending())) {
    record_overtaken_read(request, index, get_time() - start_times[index], data.max_latency);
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

Duration StripeReader::get_hedge_delay(const StripeRequest& request) {
  return get_policy(request.priority).latency.get_hedge_delay() + get_transfer_allowance(request);
}

bool StripeReader::try_hedge(const StripeRequest& request, FragmentMask late_fragments) {
  return find_avoided_fragments(request, late_fragments) == late_fragments ||
         get_policy(request.priority).budget.try_acquire(get_hedge_cost(request));
}

void StripeReader::record_request(const StripeRequest& request) {
  get_policy(request.priority).budget.record_request(get_hedge_cost(request));
}

void StripeReader::record_latency(const StripeRequest& request, Duration latency) {
  get_policy(request.priority).latency.record_latency(latency - get_transfer_allowance(request));
}

void StripeReader::record_error(NodeId node, const Error& error) {
  if (indicates_node_failure(error.code)) {
    nodes_.record_failure(node);
  }
}

void StripeReader::record_overtaken_read(const StripeRequest& request, uint32_t index,
                                         Duration pending_duration, Duration hedge_latency) {
  // Among equally congested nodes, some are always the last to answer.
  if (pending_duration <= kOutlierFactor * hedge_latency) {
    return;
  }
  const NodeId node = request.get_node(index);
  get_policy(request.priority)
      .late_nodes.add_node(node,
                           std::bind_front(&StripeReader::is_read_late, this, node,
                                           make_read_message(request, index, /*is_salvage=*/false),
                                           request.priority, get_transfer_allowance(request)));
}

// A node that does not answer at all becomes suspect, so that writes avoid it too.
Task<bool> StripeReader::is_read_late(NodeId node, ReadMessage message, ReadPriority priority,
                                      Duration transfer_allowance) {
  const Instant start_time = get_time();
  const auto response =
      co_await cluster_.read_from_node(std::move(message), get_call_options(priority));
  if (!response && indicates_node_failure(response.error().code)) {
    nodes_.record_failure(node);
    co_return false;
  }
  co_return get_time() - start_time >
      get_policy(priority).latency.get_hedge_delay() + transfer_allowance;
}

StripeReader::HedgePolicy& StripeReader::get_policy(ReadPriority priority) {
  if (priority == ReadPriority::kRepair) {
    return repair_;
  }
  return priority == ReadPriority::kForeground ? foreground_ : background_;
}

FragmentMask StripeReader::find_avoided_fragments(const StripeRequest& request,
                                                  FragmentMask fragments) {
  FragmentMask avoided = fragments & request.get_missing_fragments();
  for (const uint32_t index : list_fragments(fragments)) {
    if (const NodeId node = request.get_node(index);
        nodes_.is_suspect(node) || foreground_.late_nodes.contains(node) ||
        get_policy(request.priority).late_nodes.contains(node)) {
      avoided |= to_fragment_mask(index);
    }
  }
  return avoided;
}

// Prefers healthy fragments to suspect ones, those to missing ones, and required ones within each.
uint32_t StripeReader::choose_next_fragment(const StripeRequest& request, FragmentMask unread,
                                            FragmentMask required) {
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
  auto response =
      co_await cluster_.read_from_node(make_read_message(request, index, is_salvage),
                                       get_call_options(request.priority, request.length));
  if (response) {
    const Duration latency = get_time() - start_time;
    data.max_latency = std::max(data.max_latency, latency);
    record_latency(request, latency);
    Buffer& payload = *response;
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
  if (indicates_damage(response.error().code)) {
    data.damaged |= fragment;
    co_return;
  }
  record_error(node, response.error());
  const StorageNode* storage_node = cluster_.find_storage_node(node);
  const bool is_lost = storage_node != nullptr && storage_node->info.is_declared_lost();
  (is_lost ? data.damaged : data.unreachable) |= fragment;
  if (storage_node != nullptr && !storage_node->info.is_up()) {
    data.down |= data.unreachable & fragment;
  } else if (storage_node != nullptr && !is_lost) {
    ++transient_failure_count_;
  }
}

void StripeReader::start_corruption_report(const StripeRequest& request, uint32_t index) {
  if (!has_fragment(request.get_missing_fragments(), index) &&
      reported_fragments_.size() < kMaxConcurrentReports &&
      reported_fragments_.insert(request.get_fragment_id(index)).second) {
    reports_.spawn(report_corruption(request.get_node(index), request.get_fragment_id(index)));
  }
}

Task<> StripeReader::report_corruption(NodeId node, FragmentId fragment) {
  log_warning("corrupt fragment read", {{"fragment", fragment}, {"node", node}});
  proto::VerifyRequest request;
  append_record(*request.mutable_fragments(), fragment);
  // If the report is lost, the next read or the node's scrub finds the damage again.
  (void)co_await cluster_.call_node(node, methods::kVerify, std::move(request), {},
                                    get_call_options(ReadPriority::kBackground));
  reported_fragments_.erase(fragment);
}

}  // namespace caldera
