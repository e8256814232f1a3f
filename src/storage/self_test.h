#pragma once

#include "protocol/cluster_client.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Periodically tests that a node's disk completes requests, and that other hosts can reach the
// node.
class SelfTest {
 public:
  SelfTest(Disk& disk, FragmentStore& store, ClusterClient& cluster);

  // Returns at once unless a test has failed twice in a row, and otherwise when it has passed.
  Task<> wait_until_healthy();

  // Whether the network test has passed at least once.
  bool was_reached() const { return was_reached_; }
  Task<> wait_until_reached(Instant deadline);

 private:
  Task<> repeat_test(Task<Status> (SelfTest::*run_test)(), Duration delay);
  Task<Status> test_disk();
  Task<Status> access_disk();
  Task<Status> test_network();
  Task<Status> ask_replicas();
  Task<Status> ask_replica(Address replica);

  Disk& disk_;
  FragmentStore& store_;
  ClusterClient& cluster_;
  size_t failing_test_count_ = 0;
  bool was_reached_ = false;
  WaitQueue test_passed_;
  TaskScope tests_;
};

}  // namespace caldera::storage
