#include "runtime/output_queue.h"

#include <gtest/gtest.h>

#include <random>

namespace caldera {
namespace {

TEST(OutputQueueTest, MatchesAStringUnderRandomOperations) {
  std::mt19937 random(1);
  OutputQueue queue;
  std::string expected;
  for (int step = 0; step < 5000; ++step) {
    std::string bytes(random() % (random() % 8 == 0 ? 2 * Buffer::kPooledSize : 8),
                      static_cast<char>(step));
    switch (random() % 4) {
      case 0:
        copy_bytes(to_bytes(bytes), queue.append_bytes(bytes.size()));
        expected += bytes;
        break;
      case 1:
        queue.append_buffer(Buffer::copy_from(to_bytes(bytes)));
        expected += bytes;
        break;
      default:
        bytes.resize(std::min(bytes.size(), expected.size()));
        queue.move_prefix(std::as_writable_bytes(std::span(bytes)));
        ASSERT_TRUE(expected.starts_with(bytes)) << "step " << step;
        expected.erase(0, bytes.size());
    }
    ASSERT_EQ(queue.get_size(), expected.size());
    ASSERT_EQ(get_total_size(queue.get_buffers()), expected.size());
  }
}

}  // namespace
}  // namespace caldera
