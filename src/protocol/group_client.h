#pragma once

#include <google/protobuf/message_lite.h>

#include <vector>

#include "rpc/client.h"

namespace caldera {

struct RetryOptions {
  Instant deadline = Instant::max();
  // For the first attempts. It then doubles with each timeout, up to a bound, so slow requests
  // finish.
  Duration attempt_timeout = 1s;
  rpc::Lane lane = rpc::Lane::kForeground;
  // If not null, set to true when an attempt ends with an unknown outcome.
  bool* has_unknown_attempt = nullptr;
};

// The attempt timeout of small requests that a client's I/O waits for. A leader that has paused is
// replaced within a few of them.
inline constexpr Duration kDataPathAttemptTimeout = 150ms;

// Sends requests to the leader of one Raft group. A replica may name a leader that is not among
// the known replicas, so one current address is enough to find the group.
class GroupClient {
 public:
  GroupClient(rpc::Client& rpc, std::vector<Address> replicas);

  const std::vector<Address>& get_replicas() const { return replicas_; }
  void set_replicas(std::vector<Address> replicas);

  // Returns the replica that the next call tries first.
  const Address& get_presumed_leader() const { return replicas_[leader_index_]; }
  // Adds `address` to the replicas if it is new.
  void set_presumed_leader(const Address& address);

  // Repeats `request`, which must be idempotent, while it fails with kNotLeader, kOverloaded,
  // kUnavailable or kTimeout. Fails with kUnavailable at the deadline. The first attempt starts
  // inline.
  template <typename Request, typename Response>
  Task<Result<Response>> call(rpc::Method<Request, Response> method, const Request& request,
                              RetryOptions options = {}) {
    for (Retry retry{options};;) {
      const Address replica = replicas_[leader_index_];
      auto response = co_await rpc_.call(replica, method, request, {}, retry.get_call_options());
      if (response) {
        co_return std::move(response->body);
      }
      CO_RETURN_IF_ERROR(co_await prepare_retry(retry, replica, std::move(response.error())));
    }
  }

 private:
  struct Retry {
    RetryOptions options;
    size_t failure_count = 0;
    size_t timeout_count = 0;

    rpc::CallOptions get_call_options() const;
  };

  // Chooses the next replica and waits, or returns the error that ends the call.
  Task<Status> prepare_retry(Retry& retry, Address failed_replica, Error error);

  void select_next_replica(const Error& error);

  rpc::Client& rpc_;
  std::vector<Address> replicas_;
  size_t leader_index_ = 0;
};

}  // namespace caldera
