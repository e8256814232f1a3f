#include "cluster/gateway_fixture.h"
#include "management/attachments.h"

namespace caldera {
namespace {

using ConcurrentAttachTest = GatewayFixture;

TEST_F(ConcurrentAttachTest, OneOfASharedAndAnExclusiveAttachFails) {
  start_cluster();
  for (const bool is_first_shared : {false, true}) {
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
    std::vector<Task<Result<std::vector<management::Attachment>>>> attaches;
    for (const bool is_shared : {is_first_shared, !is_first_shared}) {
      attaches.push_back(
          management::attach_volumes(cluster->make_context(), {kVolume}, {.is_shared = is_shared}));
    }
    const auto results = run(wait_for_all(std::move(attaches)));
    ASSERT_NE(results[0].has_value(), results[1].has_value());
    EXPECT_TRUE(has_error(results[results[0] ? 1 : 0], ErrorCode::kConflict));
  }
}

}  // namespace
}  // namespace caldera
