#include "gateway/write_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/block_write.h"
#include "support/simulator.h"

namespace caldera {
namespace {

using testing::ElementsAre;

class WriteQueueTest : public testing::Test {
 protected:
  // The writes are numbered from 0.
  void add_write(size_t lease_index, uint32_t block_count) {
    BlockWrite& write = writes.emplace_back();
    write.first_block = writes.size() - 1;
    write.block_count = write.entry_count = block_count;
    write.lease =
        leases.try_emplace(lease_index, std::make_shared<AttachmentLease>()).first->second;
    queue.add_write(write);
  }

  std::vector<uint64_t> take_write_numbers(uint32_t max_block_count) {
    std::vector<uint64_t> numbers;
    for (const WriteGroup& group : queue.take_groups(max_block_count)) {
      for (const BlockWrite& write : group.writes) {
        numbers.push_back(write.first_block);
      }
    }
    return numbers;
  }

  Simulator simulator{1};
  Scheduler::Activation activation{simulator.add_process("gateway").get_scheduler()};
  std::map<size_t, std::shared_ptr<AttachmentLease>> leases;
  std::list<BlockWrite> writes;
  WriteQueue queue;
};

TEST_F(WriteQueueTest, CountsTheLeasesOfRecentBatches) {
  for (const size_t lease_index : {0, 1, 2, 1, 0}) {
    add_write(lease_index, 1);
    queue.take_groups(1);
  }
  EXPECT_EQ(queue.get_active_flow_count(), 3);
  simulator.run_for(100ms);
  get_time();
  add_write(0, 1);
  EXPECT_EQ(queue.get_active_flow_count(), 1);
}

TEST_F(WriteQueueTest, ReturnsTheOldestWritesUntilTheMaximumIsReached) {
  for (int index = 0; index < 3; ++index) {
    add_write(0, 2);
  }
  EXPECT_THAT(take_write_numbers(3), ElementsAre(0, 1));
  EXPECT_EQ(queue.get_block_count(), 2);
  EXPECT_THAT(take_write_numbers(3), ElementsAre(2));
}

TEST_F(WriteQueueTest, TakesEverythingThatFitsWithOneGroupForEachLease) {
  for (const size_t lease_index : {0, 1, 0, 0, 0}) {
    add_write(lease_index, 2);
  }
  EXPECT_THAT(take_write_numbers(10), ElementsAre(0, 2, 3, 4, 1));
}

TEST_F(WriteQueueTest, ASmallWriteOvertakesLargeOnesWhichTakeTurns) {
  for (const size_t lease_index : {0, 0, 1, 1, 2, 2}) {
    add_write(lease_index, 32);
  }
  add_write(3, 1);
  EXPECT_THAT(take_write_numbers(64), ElementsAre(6, 0, 2));
  EXPECT_THAT(take_write_numbers(64), ElementsAre(4, 1));
  EXPECT_THAT(take_write_numbers(64), ElementsAre(3, 5));
}

}  // namespace
}  // namespace caldera
