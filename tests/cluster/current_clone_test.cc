// Clones of a volume's current contents.
#include <optional>
#include <string>
#include <vector>

#include "cluster/gateway_fixture.h"
#include "management/requests.h"
#include "management/volumes.h"

namespace caldera::management {
namespace {

using CurrentCloneTest = GatewayFixture;

TEST_F(CurrentCloneTest, ClonesOfOneCommandShowOneInstant) {
  start_cluster();
  nbd::Client& source = connect(volume_uri);
  std::vector<std::string> names(kMaxBatchSize + 1);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("clone{}", index);
  }
  const auto clone_source = [&] {
    return clone_volumes_in_shard(cluster->make_context(), {.volume = kVolume}, names, {});
  };
  EXPECT_TRUE(has_error(run(clone_source()), ErrorCode::kInvalidArgument));

  names.pop_back();
  std::optional<Status> status;
  cluster->get_client().spawn(store_result(clone_source(), status));
  for (char value = 1; !status; ++value) {
    ASSERT_TRUE(write_block(source, 0, value));
  }
  ASSERT_TRUE(status.value());
  EXPECT_EQ(read_block(connect(attach_volume(names.front())), 0),
            read_block(connect(attach_volume(names.back())), 0));
}

}  // namespace
}  // namespace caldera::management
