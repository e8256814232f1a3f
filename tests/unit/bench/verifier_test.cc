#include "bench/verifier.h"

#include <gtest/gtest.h>

#include "base/buffer.h"

namespace caldera::bench {
namespace {

class VerifierTest : public testing::Test {
 protected:
  struct Write {
    Buffer data = Buffer::allocate(4096);
    Verifier::Write state;
  };

  Write begin_write(uint64_t offset = 0) {
    Write write;
    write.state = verifier.begin_write(offset, 4096, write.data.get_bytes());
    return write;
  }

  Buffer complete_write(uint64_t offset = 0) {
    const Write write = begin_write(offset);
    verifier.end_write(write.state);
    return write.data;
  }

  Result<bool> read(const Buffer& data) {
    return verifier.end_read(0, data.get_bytes(), verifier.begin_read(0, 4096));
  }

  Verifier verifier{1, 4096};
};

TEST_F(VerifierTest, UnwrittenDataIsReportedAsUnchecked) {
  EXPECT_EQ(read(Buffer::allocate_zeroed(4096)), false);
}

TEST_F(VerifierTest, KnowsTheRangesWithAWriteInFlight) {
  const Write write = begin_write(4096);
  EXPECT_TRUE(verifier.has_write_in_flight(0, 8192));
  EXPECT_FALSE(verifier.has_write_in_flight(0, 4096));
  verifier.end_write(write.state);
  EXPECT_FALSE(verifier.has_write_in_flight(0, 8192));
}

TEST_F(VerifierTest, StaleDataIsWrong) {
  const Buffer first = complete_write();
  const Buffer second = complete_write();
  EXPECT_EQ(read(second), true);
  EXPECT_FALSE(read(first));
  EXPECT_FALSE(read(Buffer::allocate_zeroed(4096)));
}

TEST_F(VerifierTest, ConcurrentWritesMayApplyInEitherOrder) {
  const Write first = begin_write();
  const Write second = begin_write();
  verifier.end_write(second.state);
  verifier.end_write(first.state);
  EXPECT_EQ(read(first.data), true);
  EXPECT_EQ(read(second.data), true);
}

TEST_F(VerifierTest, TornAndMisplacedDataAreWrong) {
  const Buffer first = complete_write();
  const Buffer second = complete_write();
  EXPECT_FALSE(read(complete_write(4096)));
  copy_bytes(first.get_bytes().last(512), second.get_bytes().last(512));
  EXPECT_FALSE(read(second));
}

TEST_F(VerifierTest, ZerosAreRightOnlyAfterAZeroing) {
  const Buffer data = complete_write();
  verifier.end_write(verifier.begin_write(0, 4096, {}));
  EXPECT_EQ(read(Buffer::allocate_zeroed(4096)), true);
  EXPECT_FALSE(read(data));
}

TEST_F(VerifierTest, RestoredStateChecksTheWritesOfAnEarlierRun) {
  const Buffer first = complete_write();
  const Buffer second = complete_write();
  std::string state;
  verifier.save_state(state);
  std::string_view input = state;
  verifier = Verifier(2, 4096);
  ASSERT_TRUE(verifier.restore_state(input));
  EXPECT_TRUE(input.empty());
  EXPECT_EQ(read(second), true);
  EXPECT_FALSE(read(first));
  EXPECT_EQ(read(complete_write()), true);
  EXPECT_FALSE(read(second));
}

TEST_F(VerifierTest, TruncatedStateAndOtherUnitSizeAreRejected) {
  complete_write();
  std::string state;
  verifier.save_state(state);
  for (size_t length = 0; length < state.size(); ++length) {
    std::string_view input(state.data(), length);
    EXPECT_FALSE(Verifier(2, 4096).restore_state(input));
  }
  std::string_view input = state;
  EXPECT_FALSE(Verifier(2, 512).restore_state(input));
}

}  // namespace
}  // namespace caldera::bench
