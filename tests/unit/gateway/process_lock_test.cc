#include "gateway/process_lock.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

TEST(ProcessLockTest, HasOneHolderAtATimeAndAStableIdentifier) {
  const std::string name = fmt::format("test-{}", ::getpid());
  ProcessLock lock = ProcessLock::acquire(name).value();
  EXPECT_FALSE(ProcessLock::acquire(name));
  EXPECT_NE(ProcessLock::acquire(name + "-other").value().id, lock.id);
  lock.socket = FileDescriptor();
  EXPECT_EQ(ProcessLock::acquire(name).value().id, lock.id);
}

}  // namespace
}  // namespace caldera
