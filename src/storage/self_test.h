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

 private:
  Task<> repeat_test(Task<Status> (SelfTest::*run_test)());
  Task<Status> test_disk();
  Task<Status> access_disk();
  Task<Status> test_network();
  Task<std::optional<Status>> ask_replica(Address replica);

  Disk& disk_;
  FragmentStore& store_;
  ClusterClient& cluster_;
  size_t failing_test_count_ = 0;
  WaitQueue test_passed_;
  TaskScope tests_;
};

}  // namespace caldera::storage
