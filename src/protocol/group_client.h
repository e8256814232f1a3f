#pragma once

#include <vector>

#include "base/protobuf.h"
#include "protocol/identifiers.h"
#include "protocol/unreachable_replicas.h"
#include "rpc/client.h"
#include "runtime/wait.h"

namespace caldera {

struct RetryOptions {
  Instant deadline = Instant::max();
  // For the first attempts. It then doubles with each timeout, up to a bound, so slow requests
  // finish.
  Duration attempt_timeout = 1s;
  // If the group has answered no request for this time, plus twice its mean latency, the other
  // replicas get the request in turn, until one of them or the presumed leader answers.
  std::optional<Duration> hedge_delay;
  // The default is that of the GroupClient. rpc::Lane::kControl also sets the two values above.
  std::optional<rpc::Lane> lane;
  // If not null, set to true when an attempt ends with an unknown outcome.
  bool* has_unknown_attempt = nullptr;
};

// For small requests that a client's I/O waits for.
inline constexpr Duration kDataPathHedgeDelay = 40ms;

// Sends requests to the leader of one Raft group. A replica may name a leader that is not among
// the known replicas, so one current address is enough to find the group.
//
// If the leader is silent, a follower forwards the request. If the leader answers that follower,
// later requests take the same route until it is reachable again.
class GroupClient {
 public:
  // `shard` is 0 for the cluster group.
  GroupClient(rpc::Client& rpc, std::vector<Address> replicas,
              rpc::Lane default_lane = rpc::Lane::kForeground, ShardId shard = {});

  const std::vector<Address>& get_replicas() const { return replicas_; }
  void set_replicas(std::vector<Address> replicas);

  // Returns the replica that the next call tries first.
  const Address& get_presumed_leader() const { return replicas_[leader_index_]; }
  // Adds `address` to the replicas if it is new.
  void set_presumed_leader(const Address& address);

  // Returns the replicas that work, but have been unreachable for this client for some time.
  std::vector<std::string> list_unreachable_replicas() const;

  // Delays each retry by a random time of up to `jitter`, and extends each timeout by `jitter`.
  void set_retry_jitter(Duration jitter, Random& random);
  Duration get_retry_jitter() const { return retry_jitter_; }

  // Until set_retry_jitter(), the jitter of a call grows with its duration, up to 2 s. This is for
  // clients that may be thousands, and cannot know that before their first answer.
  void enable_growing_jitter(Random& random);

  void set_default_lane(rpc::Lane lane) { default_lane_ = lane; }

  // Repeats `request`, which must be idempotent, while it fails with kNotLeader, kOverloaded,
  // kUnavailable or kTimeout. Fails with kUnavailable at the deadline. The first attempt starts
  // inline.
  template <typename Request, typename Response>
  Task<Result<Response>> call(rpc::Method<Request, Response> method, const Request& request,
                              RetryOptions options = {}) {
    const std::string bytes = request.SerializeAsString();
    CO_ASSIGN_OR_RETURN(const std::string response,
                        co_await call(rpc::RawMethod{method.id}, bytes, options));
    co_return parse_message<Response>(to_bytes(response));
  }
  Task<Result<std::string>> call(rpc::RawMethod method, std::string_view request,
                                 RetryOptions options);

 private:
  class Call;

  struct LeaderObserver : ListHook {
    WaitQueue changed;
  };

  void record_success(const Address& replica, const Address& leader);
  void record_failure(const Address& replica, const Error& error);

  rpc::Client& rpc_;
  std::vector<Address> replicas_;
  rpc::Lane default_lane_;
  size_t leader_index_ = 0;
  ShardId shard_;
  Address known_leader_;  // From the last answer. The presumed leader may only forward to it.
  Instant success_time_ = Instant::min();
  Duration mean_latency_{};  // Of the requests with kDataPathHedgeDelay.
  Duration retry_jitter_{};
  bool has_growing_jitter_ = false;
  Random* random_ = nullptr;
  IntrusiveList<LeaderObserver> observers_;
  UnreachableReplicas unreachable_replicas_{rpc_, replicas_};
};

}  // namespace caldera
