// Expected failures, for the open bugs that the README lists. Each test passes while the
// expectation in EXPECT_NONFATAL_FAILURE fails, and a fix removes that wrapper.
#include <gtest/gtest-spi.h>

#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

using KnownIssueTest = FaultFixture;

TEST_F(KnownIssueTest, ReadContinuesBehindAnyStalledWrite) {
  start_cluster({.storage_node_count = 11});
  const std::vector<nbd::Client*> clients = connect_new_volumes("stalled-", 32, 32 * kMiB);
  get_process(NodeRole::kStorage).crash();
  for (nbd::Client* const client : clients) {
    start_request(*client, nbd::Command::kWrite, kMiB, 16 * kMiB, 'a');
    run_for(2s);
  }

  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(is_answered(*clients.back(), nbd::Command::kRead, 0, kBlockSize)), "is_answered");
}

TEST_F(KnownIssueTest, FiveIntactReplicasHaveAQuorumAfterVacancies) {
  nbd::Client& client = start_with_data({.metadata_node_count = 7});
  for (const size_t index : {4, 5, 6}) {
    get_links().isolate_host(get_process(NodeRole::kMetadata, index).get_name());
  }
  run_for(1min);
  const std::string leader = find_leader(1);
  get_links().heal();
  cluster->get_node(leader).process.crash();
  cluster->get_node(leader == "metadata-2" ? "metadata-3" : "metadata-2").process.crash();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered(client, nbd::Command::kWrite, 0, kBlockSize)),
                          "is_answered");
}

}  // namespace
}  // namespace caldera
