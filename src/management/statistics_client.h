#pragma once

#include "base/counters.h"
#include "management/nodes.h"
#include "protocol/activity.pb.h"
#include "runtime/semaphore.h"

namespace caldera::management {

struct CredentialReport {
  Identity identity;        // From the TLS handshake, so a node cannot misreport it.
  Revocations revocations;  // For a node with a disk, only those that it has stored.
};

// Fetches statistics from many nodes concurrently. A call fails at once if the cluster considers
// its node down, and otherwise `context.query_timeout` after it has started.
class StatisticsClient {
 public:
  explicit StatisticsClient(Context context)
      : rpc_(context.cluster.get_rpc()), query_timeout_(context.query_timeout) {}

  Task<Result<CounterValues>> fetch_counters(const NodeInfo& node);
  Task<Result<CredentialReport>> fetch_credential_report(const NodeInfo& node);
  Task<Result<proto::VolumeActivity>> fetch_volume_activity(const NodeInfo& gateway);

 private:
  // The TLS handshakes with 1,000 nodes at once would outlast their timeouts.
  static constexpr size_t kMaxConcurrentCallCount = 128;

  template <typename Request, typename Response>
  Task<Result<Response>> call_node(const NodeInfo& node, rpc::Method<Request, Response> method,
                                   Request request = {});

  rpc::Client& rpc_;
  Duration query_timeout_;
  Semaphore call_slots_{kMaxConcurrentCallCount};
};

}  // namespace caldera::management
