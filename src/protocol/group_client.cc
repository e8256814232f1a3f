#include "protocol/group_client.h"

#include <algorithm>
#include <list>

#include "base/format_version.h"
#include "protocol/forwarding_methods.h"
#include "rpc/builtin_methods.h"
#include "rpc/error_details.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

constexpr Duration kMaxAttemptTimeout = 8s;
constexpr size_t kEqualTimeoutCount = 6;
constexpr Backoff kRetryBackoff{.min_delay = 250us, .max_delay = 50ms};
constexpr Duration kHedgeInterval = 20ms;
constexpr int kLatencySmoothingFactor = 8;

// One lost packet makes a replica unreachable for a retransmission timeout, which is shorter.
constexpr Duration kMinReportedOutage = 400ms;

// A control request stays queued at an overloaded leader, while hedges check for a successor.
constexpr Duration kControlAttemptTimeout = 4s;
constexpr Duration kControlHedgeInterval = 1s;

// It starts after the time of an ordinary election. A client then retries about 8 times whenever
// its waiting time doubles.
constexpr Duration kGrowingJitterDelay = 2s;
constexpr int kGrowingJitterDivisor = 6;
constexpr Duration kMaxGrowingJitter = 2s;

}  // namespace

// The attempts of one request. At most one is in flight to each replica.
class GroupClient::Call {
 public:
  Call(GroupClient& group, rpc::RawMethod method, std::string_view request, RetryOptions options)
      : group_(group),
        method_(method),
        request_(request),
        options_(options),
        lane_(options.lane.value_or(group.default_lane_)) {
    group.observers_.push_back(observer_);
    if (lane_ == rpc::Lane::kControl) {
      options_.attempt_timeout = std::max(options_.attempt_timeout, kControlAttemptTimeout);
      options_.hedge_delay = hedge_interval_ = kControlHedgeInterval + group.retry_jitter_;
    }
    options_.attempt_timeout += group.retry_jitter_;
  }

  Task<Result<std::string>> run() {
    do {
      co_await observer_.changed.wait_until(std::min(start_due_attempt(), options_.deadline));
    } while (!result_ && get_time() < options_.deadline);
    while (!result_ && !attempts_.empty()) {
      co_await observer_.changed.wait();  // They time out at the deadline.
    }
    co_return result_ ? *std::move(result_)
                      : make_error(ErrorCode::kUnavailable,
                                   "no metadata leader answered; last error: {}", last_error_);
  }

 private:
  struct Attempt final : rpc::Call {
    Attempt(GroupClient::Call& call, Address address) : owner(call), replica(std::move(address)) {}
    void handle_reply(const Result<rpc::IncomingMessage>& reply) override {
      owner.finish_attempt(*this, reply);
    }

    GroupClient::Call& owner;
    Address replica;
    Instant start_time = get_cached_time();
    bool is_forwarded = false;
  };

  bool is_pending(const Address& replica) const {
    return std::ranges::count(attempts_, replica, &Attempt::replica) != 0;
  }

  // Returns the time at which the next attempt is due.
  Instant start_due_attempt() {
    const Instant now = get_time();
    if (now < retry_time_) {
      return retry_time_;
    }
    if (!is_pending(group_.get_presumed_leader())) {
      hedge_time_ = get_hedge_time(now);
      start_attempt(group_.get_presumed_leader());
    } else if (lane_ != rpc::Lane::kControl) {
      // A leader that answers other requests is only busy, and hedges would add to its load.
      hedge_time_ = std::max(hedge_time_, get_hedge_time(group_.success_time_));
    }
    if (now >= hedge_time_) {
      hedge_time_ = now + hedge_interval_ + group_.mean_latency_;
      if (lane_ == rpc::Lane::kControl) {
        probe_pending_connections();
      }
      start_hedge();
    }
    return hedge_time_;
  }

  Instant get_hedge_time(Instant start_time) const {
    return options_.hedge_delay ? start_time + *options_.hedge_delay + 2 * group_.mean_latency_
                                : Instant::max();
  }

  // A host that acknowledged a request and then lost power resets the connection only when it gets
  // more output. Until then, it looks like an overloaded server.
  void probe_pending_connections() {
    for (const Attempt& attempt : attempts_) {
      group_.rpc_.notify(attempt.replica, rpc::kKeepAlive, {}, {}, lane_);
    }
  }

  void start_hedge() {
    for (size_t count = 0; count < group_.replicas_.size(); ++count) {
      const Address& replica = group_.replicas_[hedge_index_++ % group_.replicas_.size()];
      if (!is_pending(replica)) {
        start_attempt(replica);
        return;
      }
    }
  }

  // Returns nothing if `replica` gets the request itself.
  std::optional<proto::ForwardRequest> make_forward_request(const Address& replica,
                                                            Duration timeout) const {
    if (replica == group_.known_leader_ || !methods::is_forwardable(group_.shard_, method_.id)) {
      return std::nullopt;
    }
    std::vector<std::string> silent = group_.unreachable_replicas_.list_addresses();
    std::ranges::transform(failed_replicas_, std::back_inserter(silent), format_address);
    // Copies of other requests would add to the load of a leader that is only busy.
    if (methods::is_on_data_path(method_.id)) {
      std::ranges::transform(attempts_, std::back_inserter(silent), format_address,
                             &Attempt::replica);
    }
    if (silent.empty()) {
      return std::nullopt;
    }
    proto::ForwardRequest request;
    request.set_shard(group_.shard_.value);
    request.set_method_id(method_.id);
    request.set_request(std::string(request_));
    request.mutable_silent_replicas()->Add(silent.begin(), silent.end());
    request.set_timeout_ms(std::clamp<Duration>(timeout, 0s, kMaxAttemptTimeout) / 1ms);
    return request;
  }

  void start_attempt(const Address& replica) {
    const Duration timeout =
        std::min(options_.attempt_timeout, options_.deadline - get_cached_time());
    const std::optional<proto::ForwardRequest> forward = make_forward_request(replica, timeout);
    Attempt& attempt = attempts_.emplace_back(*this, replica);
    attempt.is_forwarded = forward.has_value();
    rpc::Channel channel(group_.rpc_, replica, lane_);
    if (forward) {
      channel.start_call(attempt, {methods::kForwardRequest.id},
                         {.body = to_bytes(forward->SerializeAsString())}, timeout);
    } else {
      channel.start_call(attempt, method_, {.body = to_bytes(request_)}, timeout);
    }
  }

  Result<std::string> accept_response(const Attempt& attempt, ByteSpan body) {
    if (options_.hedge_delay == kDataPathHedgeDelay) {
      // The limit keeps one stall from delaying the reaction to the next.
      const Instant end_time = std::min(get_cached_time(), get_hedge_time(attempt.start_time));
      group_.mean_latency_ +=
          (end_time - attempt.start_time - group_.mean_latency_) / kLatencySmoothingFactor;
    }
    if (!attempt.is_forwarded) {
      group_.record_success(attempt.replica, attempt.replica);
      return std::string(to_string_view(body));
    }
    ASSIGN_OR_RETURN(auto response, parse_message<proto::ForwardResponse>(body));
    ASSIGN_OR_RETURN(const Address leader, parse_address(response.leader_address()));
    group_.record_success(attempt.replica, leader);
    return std::move(*response.mutable_response());
  }

  void finish_attempt(Attempt& attempt, const Result<rpc::IncomingMessage>& reply) {
    Result<std::string> result =
        reply ? accept_response(attempt, reply->body) : std::unexpected(reply.error());
    // A node without a replica cannot forward. Its hint would keep the others from being tried.
    if (attempt.is_forwarded && lane_ == rpc::Lane::kControl &&
        has_error(result, ErrorCode::kNotLeader) &&
        result.error().detail == format_address(group_.known_leader_) &&
        std::ranges::count(failed_replicas_, group_.known_leader_) != 0) {
      result.error().detail.clear();
    }
    const Address replica = std::move(attempt.replica);
    const bool was_held =
        attempt.is_forwarded && get_cached_time() - attempt.start_time > group_.mean_latency_ + 1ms;
    attempts_.remove_if([&](const Attempt& other) { return &other == &attempt; });
    if (!result && (result.error().detail == rpc::kIncompatibleReleaseDetail ||
                    result.error().detail == rpc::kRejectedCredentialsDetail)) {
      record_incompatible_replica(replica, result.error());
    }
    const bool is_unknown =
        has_error(result, ErrorCode::kUnavailable) || has_error(result, ErrorCode::kTimeout);
    const bool is_final = !is_unknown && !has_error(result, ErrorCode::kOverloaded) &&
                          !has_error(result, ErrorCode::kNotLeader);
    if (options_.has_unknown_attempt != nullptr) {
      *options_.has_unknown_attempt |= is_unknown || (is_final && !attempts_.empty());
    }
    if (is_unknown && std::ranges::count(failed_replicas_, replica) == 0) {
      failed_replicas_.push_back(replica);
    }
    if (!is_final) {
      const Address old_leader = group_.known_leader_;
      group_.record_failure(replica, result.error());
      if (lane_ == rpc::Lane::kControl && !result.error().detail.empty()) {
        // This replica knows a leader, and a hedge to any other would cost a TLS handshake.
        hedge_index_ = std::ranges::find(group_.replicas_, replica) - group_.replicas_.begin();
      } else if (group_.known_leader_ != old_leader && was_held) {
        failure_count_ = 0;  // A follower has held the request until an election ended.
      }
      schedule_retry(std::move(result.error()));
    } else if (!result_) {
      result_ = std::move(result);
    }
    observer_.changed.notify_all();
  }

  // A command then fails at once. Requests of the data path keep waiting.
  void record_incompatible_replica(const Address& replica, const Error& error) {
    std::erase(incompatible_replicas_, replica);
    incompatible_replicas_.push_back(replica);
    if (lane_ != rpc::Lane::kControl || result_ ||
        incompatible_replicas_.size() <= group_.replicas_.size() / 2) {
      return;
    }
    if (error.detail == rpc::kRejectedCredentialsDetail) {
      result_ = make_error(ErrorCode::kPermissionDenied,
                           "{}. Check `credentials` and `metadata_addresses` in the configuration "
                           "file, or issue new credentials with 'caldera credentials create NAME "
                           "--role ROLE --dir DIR', where DIR holds this cluster's authority.pem",
                           error);
    } else {
      result_ =
          make_error(ErrorCode::kUnsupported,
                     "release {} has no protocol version in common with the metadata nodes "
                     "at {}. An upgrade from 0.1.0 cannot be a rolling restart: stop all nodes, "
                     "install the new release on every host, and start them",
                     get_release_version(), fmt::join(incompatible_replicas_, ", "));
    }
  }

  void schedule_retry(Error error) {
    if (error.code == ErrorCode::kTimeout && ++timeout_count_ >= kEqualTimeoutCount &&
        options_.attempt_timeout < kMaxAttemptTimeout) {
      options_.attempt_timeout *= 2;
    }
    retry_time_ = get_time() + kRetryBackoff.get_delay(failure_count_++);
    if (const Duration jitter =
            group_.has_growing_jitter_
                ? std::min((get_time() - start_time_ - kGrowingJitterDelay) / kGrowingJitterDivisor,
                           kMaxGrowingJitter)
                : group_.retry_jitter_;
        jitter > Duration::zero()) {
      retry_time_ += group_.random_->draw_duration(Duration::zero(), jitter);
    }
    last_error_ = std::move(error);
  }

  GroupClient& group_;
  rpc::RawMethod method_;
  std::string_view request_;
  RetryOptions options_;
  rpc::Lane lane_;
  Duration hedge_interval_ = kHedgeInterval;
  LeaderObserver observer_;               // Also notified when an attempt ends.
  std::vector<Address> failed_replicas_;  // Their attempts have had an unknown outcome.
  std::vector<Address> incompatible_replicas_;
  size_t failure_count_ = 0;
  size_t timeout_count_ = 0;
  size_t hedge_index_ = 0;
  Instant start_time_ = get_cached_time();
  Instant retry_time_ = Instant::min();
  Instant hedge_time_ = Instant::max();
  Error last_error_{};
  std::optional<Result<std::string>> result_;
  std::list<Attempt> attempts_;
};

GroupClient::GroupClient(rpc::Client& rpc, std::vector<Address> replicas, rpc::Lane default_lane,
                         ShardId shard)
    : rpc_(rpc), replicas_(std::move(replicas)), default_lane_(default_lane), shard_(shard) {
  CALDERA_ASSERT(!replicas_.empty());
}

void GroupClient::set_replicas(std::vector<Address> replicas) {
  CALDERA_ASSERT(!replicas.empty());
  const auto leader = std::ranges::find(replicas, replicas_[leader_index_]);
  leader_index_ = leader == replicas.end() ? 0 : leader - replicas.begin();
  replicas_ = std::move(replicas);
}

void GroupClient::set_presumed_leader(const Address& address) {
  leader_index_ = std::ranges::find(replicas_, address) - replicas_.begin();
  if (leader_index_ == replicas_.size()) {
    replicas_.push_back(address);
  }
}

void GroupClient::set_retry_jitter(Duration jitter, Random& random) {
  retry_jitter_ = jitter;
  has_growing_jitter_ = false;
  random_ = &random;
}

void GroupClient::enable_growing_jitter(Random& random) {
  has_growing_jitter_ = true;
  random_ = &random;
}

std::vector<std::string> GroupClient::list_unreachable_replicas() const {
  return unreachable_replicas_.list_addresses(kMinReportedOutage);
}

Task<Result<std::string>> GroupClient::call(rpc::RawMethod method, std::string_view request,
                                            RetryOptions options) {
  Call call(*this, method, request, options);
  co_return co_await call.run();
}

void GroupClient::record_success(const Address& replica, const Address& leader) {
  success_time_ = get_cached_time();
  if (replica != leader) {
    unreachable_replicas_.add_replica(leader, replica);
  }
  if (known_leader_ != leader || get_presumed_leader() != replica) {
    known_leader_ = leader;
    set_presumed_leader(replica);
    for (LeaderObserver& observer : observers_) {
      observer.changed.notify_all();
    }
  }
}

void GroupClient::record_failure(const Address& replica, const Error& error) {
  if (const Result<Address> hint = parse_address(error.detail);
      hint && (*hint != replica || known_leader_ != replica)) {
    known_leader_ = *hint;
    set_presumed_leader(*hint);
  } else if (error.code != ErrorCode::kOverloaded && get_presumed_leader() == replica) {
    leader_index_ = (leader_index_ + 1) % replicas_.size();
  }
}

}  // namespace caldera
