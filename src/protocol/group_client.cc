#include "protocol/group_client.h"

#include <algorithm>

#include "base/format_version.h"
#include "rpc/error_details.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kMaxAttemptTimeout = 8s;
constexpr size_t kEqualTimeoutCount = 6;
constexpr Backoff kRetryBackoff{.min_delay = 250us, .max_delay = 50ms};
constexpr Duration kHedgeInterval = 50ms;

// A control request stays queued at an overloaded leader, while hedges check for a successor.
constexpr Duration kControlAttemptTimeout = 4s;
constexpr Duration kControlHedgeInterval = 1s;

}  // namespace

// The attempts of one request. At most one is in flight to each replica.
class GroupClient::Call {
 public:
  Call(GroupClient& group, RequestSender send_request, RetryOptions options)
      : group_(group),
        send_request_(std::move(send_request)),
        options_(options),
        lane_(options.lane.value_or(group.default_lane_)) {
    group.observers_.push_back(observer_);
    if (lane_ == rpc::Lane::kControl) {
      options_.attempt_timeout = std::max(options_.attempt_timeout, kControlAttemptTimeout);
      options_.hedge_delay = hedge_interval_ = kControlHedgeInterval + group.retry_jitter_;
    }
    options_.attempt_timeout += group.retry_jitter_;
  }

  Task<Status> run() {
    do {
      const Instant wake_time = start_due_attempt();
      if (!result_) {
        co_await observer_.changed.wait_until(std::min(wake_time, options_.deadline));
      }
    } while (!result_ && get_time() < options_.deadline);
    if (!result_) {
      co_await attempts_.join();  // They time out at the deadline.
    }
    co_return result_ ? *std::move(result_)
                      : make_error(ErrorCode::kUnavailable,
                                   "no metadata leader answered; last error: {}", last_error_);
  }

 private:
  bool is_pending(const Address& replica) const {
    return std::ranges::count(pending_replicas_, replica) != 0;
  }

  // Returns the time at which the next attempt is due.
  Instant start_due_attempt() {
    const Instant now = get_time();
    if (now < retry_time_) {
      return retry_time_;
    }
    if (!is_pending(group_.get_presumed_leader())) {
      hedge_time_ = options_.hedge_delay ? now + *options_.hedge_delay : Instant::max();
      attempts_.spawn(run_attempt(group_.get_presumed_leader()));
    } else if (now >= hedge_time_) {
      hedge_time_ = now + hedge_interval_;
      start_hedge();
    }
    return hedge_time_;
  }

  void start_hedge() {
    for (size_t count = 0; count < group_.replicas_.size(); ++count) {
      const Address& replica = group_.replicas_[hedge_index_++ % group_.replicas_.size()];
      if (!is_pending(replica)) {
        attempts_.spawn(run_attempt(replica));
        return;
      }
    }
  }

  Task<> run_attempt(Address replica) {
    pending_replicas_.push_back(replica);
    Status status = co_await send_request_(
        replica, {.timeout = std::min(options_.attempt_timeout, options_.deadline - get_time()),
                  .lane = lane_});
    std::erase(pending_replicas_, replica);
    if (!status && (status.error().detail == rpc::kIncompatibleReleaseDetail ||
                    status.error().detail == rpc::kRejectedCredentialsDetail)) {
      record_incompatible_replica(replica, status.error());
    }
    const bool is_unknown =
        has_error(status, ErrorCode::kUnavailable) || has_error(status, ErrorCode::kTimeout);
    const bool is_final = !is_unknown && !has_error(status, ErrorCode::kOverloaded) &&
                          !has_error(status, ErrorCode::kNotLeader);
    if (options_.has_unknown_attempt != nullptr) {
      *options_.has_unknown_attempt |= is_unknown || (is_final && !pending_replicas_.empty());
    }
    if (status) {
      group_.record_success(replica);
    }
    if (!is_final) {
      group_.record_failure(replica, status.error());
      if (lane_ == rpc::Lane::kControl && !status.error().detail.empty()) {
        // This replica knows a leader, and a hedge to any other would cost a TLS handshake.
        hedge_index_ = std::ranges::find(group_.replicas_, replica) - group_.replicas_.begin();
      }
      schedule_retry(std::move(status.error()));
    } else if (!result_) {
      result_ = std::move(status);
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
      result_ = make_error(ErrorCode::kUnsupported,
                           "release {} has no protocol version in common with the metadata nodes "
                           "at {}. An upgrade from 0.1.0 cannot be a rolling restart: install the "
                           "new release on every host, and then restart all nodes together",
                           get_release_version(), fmt::join(incompatible_replicas_, ", "));
    }
  }

  void schedule_retry(Error error) {
    if (error.code == ErrorCode::kTimeout && ++timeout_count_ >= kEqualTimeoutCount &&
        options_.attempt_timeout < kMaxAttemptTimeout) {
      options_.attempt_timeout *= 2;
    }
    retry_time_ = get_time() + kRetryBackoff.get_delay(failure_count_++);
    if (group_.retry_jitter_ > Duration::zero()) {
      retry_time_ += group_.random_->draw_duration(Duration::zero(), group_.retry_jitter_);
    }
    last_error_ = std::move(error);
  }

  GroupClient& group_;
  RequestSender send_request_;
  RetryOptions options_;
  rpc::Lane lane_;
  Duration hedge_interval_ = kHedgeInterval;
  LeaderObserver observer_;  // Also notified when an attempt ends.
  std::vector<Address> pending_replicas_;
  std::vector<Address> incompatible_replicas_;
  size_t failure_count_ = 0;
  size_t timeout_count_ = 0;
  size_t hedge_index_ = 0;
  Instant retry_time_ = Instant::min();
  Instant hedge_time_ = Instant::max();
  Error last_error_{};
  std::optional<Status> result_;
  TaskScope attempts_;
};

GroupClient::GroupClient(rpc::Client& rpc, std::vector<Address> replicas, rpc::Lane default_lane)
    : rpc_(rpc), replicas_(std::move(replicas)), default_lane_(default_lane) {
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
  random_ = &random;
}

Task<Status> GroupClient::run_call(RequestSender send_request, RetryOptions options) {
  Call call(*this, std::move(send_request), options);
  co_return co_await call.run();
}

void GroupClient::record_success(const Address& replica) {
  const bool was_presumed = get_presumed_leader() == replica;
  set_presumed_leader(replica);
  if (confirmed_leader_ != replica || !was_presumed) {
    confirmed_leader_ = replica;
    for (LeaderObserver& observer : observers_) {
      observer.changed.notify_all();
    }
  }
}

void GroupClient::record_failure(const Address& replica, const Error& error) {
  if (const Result<Address> hint = parse_address(error.detail); hint && *hint != replica) {
    set_presumed_leader(*hint);
  } else if (error.code != ErrorCode::kOverloaded && get_presumed_leader() == replica) {
    leader_index_ = (leader_index_ + 1) % replicas_.size();
  }
}

}  // namespace caldera
