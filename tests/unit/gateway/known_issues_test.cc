// Expected failures, for the open bugs that the README lists. Each test passes while the
// expectation in EXPECT_NONFATAL_FAILURE fails, and a fix removes that wrapper.
#include <gtest/gtest-spi.h>

#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

using KnownIssueTest = FaultFixture;

TEST_F(KnownIssueTest, StatusTellsACutLinkFromAStoppedMetadataNode) {
  start_with_data({.metadata_node_count = 7});
  run_for(1min);
  get_links().partition({find_leader(0)}, {find_leader(1)});
  run_for(1min);

  const std::string problems = fmt::format("{}", fmt::join(get_status().problems, " "));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(problems.contains("Start them")), "problems");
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
