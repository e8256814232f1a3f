// The operations of this module are shared by all operator interfaces.
//
// Each one validates all of its arguments first: kInvalidArgument, kNotFound, kAlreadyExists and
// kConflict name the offending argument and mean that nothing was changed, unless a concurrent
// operation interfered after the validation. Requests are batched for each shard, and take effect
// once however often they are retried. At the deadline an operation fails with kUnavailable, and
// its outcome is unknown. So is that of kRequestExpired.
#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "protocol/cluster_client.h"
#include "protocol/request_id.h"

namespace caldera::proto {
class CommandRecord;
}

namespace caldera::management {

// Makes an operation take effect once, although several processes attempt it. Each attempt sends
// the same request identifiers, so the groups answer a later one from their recorded outcomes.
struct Attempt {
  struct Sequence {
    ShardId shard;  // 0 for the cluster group.
    uint16_t method_id = 0;
    uint64_t content_hash = 0;  // For requests whose number or contents differ between attempts.

    friend auto operator<=>(const Sequence&, const Sequence&) = default;
  };

  std::string request_id_prefix;  // Equal in all attempts.
  // Another attempt may have taken effect, so the operation skips the checks that this would fail.
  bool is_repeated = false;
  bool has_key = false;  // Otherwise there is no other attempt.
  std::map<Sequence, uint32_t> request_counts;
  // Nonzero in a replay: all groups have closed the prefix, so the operation can only collect their
  // recorded responses, and skips its checks. Volumes that no longer exist resolve to this shard.
  ShardId replay_shard;
};

struct NodeInfo;

inline constexpr Duration kDefaultQueryTimeout = 5s;

struct Context {
  ClusterClient& cluster;
  Instant deadline;
  Attempt* attempt = nullptr;
  // How long monitoring waits for one response, before it reports the node or group as unavailable.
  Duration query_timeout = kDefaultQueryTimeout;
  // For a server: the nodes of its last scrape, which replace the membership while it is
  // unavailable.
  std::vector<NodeInfo>* last_nodes = nullptr;
  // For the CLI: its command, until the cluster has it in an audit log. See reserve_request_id().
  std::shared_ptr<const proto::CommandRecord>* unrecorded_command = nullptr;

  bool is_repeated() const { return attempt != nullptr && attempt->is_repeated; }
  bool has_key() const { return attempt != nullptr && attempt->has_key; }
  bool is_replay() const { return attempt != nullptr && attempt->replay_shard != ShardId(); }
  // All attempts resolve names as of this index, so they never find different volumes.
  uint64_t get_attempt_index() const {
    return attempt == nullptr ? 0 : get_request_index(attempt->request_id_prefix);
  }
  RetryOptions get_retry_options() const {
    return {.deadline = deadline, .lane = rpc::Lane::kControl};
  }
};

// For an operation whose duration grows with the size of a volume: each of its steps gets the
// timeout that a Context had left.
class RenewableContext {
 public:
  explicit RenewableContext(Context context)
      : cluster_(context.cluster),
        timeout_(context.deadline - get_time()),
        unrecorded_command_(context.unrecorded_command) {}

  Context renew_deadline() const {
    const Instant now = get_time();
    return {.cluster = cluster_,
            .deadline = now + std::min(timeout_, Instant::max() - now),
            .unrecorded_command = unrecorded_command_};
  }

 private:
  ClusterClient& cluster_;
  Duration timeout_;
  std::shared_ptr<const proto::CommandRecord>* unrecorded_command_;
};

}  // namespace caldera::management
