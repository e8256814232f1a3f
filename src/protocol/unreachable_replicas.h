#pragma once

#include <map>
#include <vector>

#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace caldera {

// The replicas that have answered a client through another replica, but not directly. Each is
// pinged until it answers about as fast as that route.
class UnreachableReplicas {
 public:
  // `replicas` are the group's current ones. Both arguments must outlive this object.
  UnreachableReplicas(rpc::Client& rpc, const std::vector<Address>& replicas)
      : rpc_(rpc), replicas_(replicas) {}

  // Call whenever `replica` has answered through `forwarder`.
  void add_replica(const Address& replica, const Address& forwarder);

  // Returns those that were added at least `min_age` ago.
  std::vector<std::string> list_addresses(Duration min_age = {}) const;

 private:
  Task<> wait_for_forwarded_answer(Duration round_trip);
  Task<> probe_replica(Address replica, Address forwarder);

  rpc::Client& rpc_;
  const std::vector<Address>& replicas_;
  std::map<Address, Instant> start_times_;
  WaitQueue answer_forwarded_;
  TaskScope probes_;
};

}  // namespace caldera
