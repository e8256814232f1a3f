// Expected failures, for the open bugs that the README lists. Each test passes while the
// expectation in EXPECT_NONFATAL_FAILURE fails, and a fix removes that wrapper.
#include <gtest/gtest-spi.h>

#include "cluster/fault_fixture.h"
#include "cluster/grown_cluster_fixture.h"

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

using GrownClusterKnownIssueTest = management::GrownClusterFixture;

TEST_F(GrownClusterKnownIssueTest, RestartedShardServesWithoutTheClusterGroup) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  apply_to_nodes({0, 1, 2}, &Process::crash);
  run_for(10s);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  apply_to_nodes({3, 4, 5}, &Process::crash);
  apply_to_nodes({3, 4, 5}, &Process::restart);
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.has_value()), "reply");
  apply_to_nodes({0, 1, 2}, &Process::restart);
  EXPECT_TRUE(wait_for_reply(reply));
}

using RecoveryKnownIssueTest = management::DisasterRecoveryTest;

TEST_F(RecoveryKnownIssueTest, RestoredBackupReadsABlockThatWasDestagedSince) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  destage_volume();
  restore_onto_blank_disks();

  const std::string block = read_block(open_volume(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(block, make_block('a')), management::kIoError);
}

}  // namespace
}  // namespace caldera
