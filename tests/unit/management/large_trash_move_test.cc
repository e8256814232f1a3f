#include "management/trash.h"
#include "metadata/cluster/volume_directory.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

using LargeTrashMoveTest = KeyedAttemptsFixture;

TEST_F(LargeTrashMoveTest, CommandDoesNotExpireItsOwnRequests) {
  const auto names = make_names("vm", VolumeDirectory::kMaxOutcomeCount + 200);
  ASSERT_THAT(run(create_volumes, names, kMiB), is_success());
  EXPECT_THAT(get_client_process().run(move_to_trash(make_context(1h), names, 86'400)),
              is_success());
  EXPECT_EQ(run(list_volumes).value().size(), 0);
}

}  // namespace
}  // namespace caldera::management
