#include "protocol/group_client.h"

#include <algorithm>

#include "runtime/wait.h"

namespace caldera {
namespace {

constexpr Duration kMaxAttemptTimeout = 8s;
constexpr size_t kEqualTimeoutCount = 6;
constexpr Duration kBackoffStep = 2ms;
constexpr Duration kMaxBackoff = 50ms;

}  // namespace

GroupClient::GroupClient(rpc::Client& rpc, std::vector<Address> replicas)
    : rpc_(rpc), replicas_(std::move(replicas)) {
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

rpc::CallOptions GroupClient::Retry::get_call_options() const {
  return {.timeout = std::min(options.attempt_timeout, options.deadline - get_time()),
          .lane = options.lane};
}

void GroupClient::select_next_replica(const Error& error) {
  const Result<Address> hint = parse_address(error.detail);
  if (!hint || *hint == replicas_[leader_index_]) {
    leader_index_ = (leader_index_ + 1) % replicas_.size();
    return;
  }
  set_presumed_leader(*hint);
}

Task<Status> GroupClient::prepare_retry(Retry& retry, Address failed_replica, Error error) {
  const bool is_unknown =
      error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
  const bool is_overloaded = error.code == ErrorCode::kOverloaded;
  if (!is_unknown && !is_overloaded && error.code != ErrorCode::kNotLeader) {
    co_return std::unexpected(std::move(error));
  }
  if (is_unknown && retry.options.has_unknown_attempt != nullptr) {
    *retry.options.has_unknown_attempt = true;
  }
  // A concurrent call may already have found a better replica.
  if (!is_overloaded && replicas_[leader_index_] == failed_replica) {
    select_next_replica(error);
  }
  if (error.code == ErrorCode::kTimeout && ++retry.timeout_count >= kEqualTimeoutCount &&
      retry.options.attempt_timeout < kMaxAttemptTimeout) {
    retry.options.attempt_timeout *= 2;
  }
  co_await sleep_for(std::min<Duration>(kBackoffStep * retry.failure_count++, kMaxBackoff));
  if (get_time() >= retry.options.deadline) {
    co_return make_error(ErrorCode::kUnavailable, "no metadata leader answered; last error: {}",
                         error);
  }
  co_return Status();
}

}  // namespace caldera
