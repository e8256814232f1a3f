#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <vector>

#include "rpc/client.h"
#include "runtime/wait.h"

namespace caldera {

struct RetryOptions {
  Instant deadline = Instant::max();
  // For the first attempts. It then doubles with each timeout, up to a bound, so slow requests
  // finish.
  Duration attempt_timeout = 1s;
  // If the presumed leader has not answered after this time, the other replicas get the request in
  // turn, until one of them or that leader answers.
  std::optional<Duration> hedge_delay;
  // The default is that of the GroupClient. rpc::Lane::kControl also sets the two values above.
  std::optional<rpc::Lane> lane;
  // If not null, set to true when an attempt ends with an unknown outcome.
  bool* has_unknown_attempt = nullptr;
};

// For small requests that a client's I/O waits for.
inline constexpr Duration kDataPathHedgeDelay = 150ms;

// Sends requests to the leader of one Raft group. A replica may name a leader that is not among
// the known replicas, so one current address is enough to find the group.
class GroupClient {
 public:
  GroupClient(rpc::Client& rpc, std::vector<Address> replicas,
              rpc::Lane default_lane = rpc::Lane::kForeground);

  const std::vector<Address>& get_replicas() const { return replicas_; }
  void set_replicas(std::vector<Address> replicas);

  // Returns the replica that the next call tries first.
  const Address& get_presumed_leader() const { return replicas_[leader_index_]; }
  // Adds `address` to the replicas if it is new.
  void set_presumed_leader(const Address& address);

  // Delays each retry by a random time of up to `jitter`, and extends each timeout by `jitter`.
  void set_retry_jitter(Duration jitter, Random& random);
  Duration get_retry_jitter() const { return retry_jitter_; }

  // Repeats `request`, which must be idempotent, while it fails with kNotLeader, kOverloaded,
  // kUnavailable or kTimeout. Fails with kUnavailable at the deadline. The first attempt starts
  // inline.
  template <typename Request, typename Response>
  Task<Result<Response>> call(rpc::Method<Request, Response> method, const Request& request,
                              RetryOptions options = {}) {
    Response response;
    CO_RETURN_IF_ERROR(co_await run_call(
        [&](const Address& replica, rpc::CallOptions call_options) {
          return store_body(rpc_.call(replica, method, request, {}, call_options), response);
        },
        options));
    co_return response;
  }

 private:
  class Call;
  using RequestSender = std::function<Task<Status>(const Address&, rpc::CallOptions)>;

  struct LeaderObserver : ListHook {
    WaitQueue changed;
  };

  template <typename Response>
  static Task<Status> store_body(Task<Result<rpc::Received<Response>>> call, Response& body) {
    CO_ASSIGN_OR_RETURN(auto response, co_await call);
    body = std::move(response.body);
    co_return Status();
  }

  Task<Status> run_call(RequestSender send_request, RetryOptions options);
  void record_success(const Address& replica);
  void record_failure(const Address& replica, const Error& error);

  rpc::Client& rpc_;
  std::vector<Address> replicas_;
  rpc::Lane default_lane_;
  size_t leader_index_ = 0;
  Address confirmed_leader_;  // The last replica that answered a request.
  Duration retry_jitter_{};
  Random* random_ = nullptr;
  IntrusiveList<LeaderObserver> observers_;
};

}  // namespace caldera
