// A command of many requests changes only the objects that it first resolved.
#include "management/snapshots.h"
#include "management/volume_groups.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

// The parameter is the time from the start of the command to its pause, in round trips.
class PausedCommandsTest : public KeyedAttemptsFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    KeyedAttemptsFixture::SetUp();
    ASSERT_THAT(run(create_volumes, {"left", "right"}, kGiB), is_success());
  }

  Status run_with_pause(const StatusOperation& operation, const std::function<void()>& interfere) {
    constexpr Duration kRoundTripTime = 50ms;
    Process& process = simulator.add_process("command");
    const Context context{
        process.create<ClusterClient>(process.get_runtime(),
                                      ClusterClientOptions{get_metadata_addresses()}),
        process.get_clock().get_time() + 1h};
    EXPECT_THAT(process.run(list_volumes(context)), is_success());  // Finds the leaders.
    for (const Address& address : get_metadata_addresses()) {
      simulator.get_links().set_link_delay(address.host, "command", kRoundTripTime);
    }
    std::optional<Status> result;
    process.spawn(store_result(operation(context), result));
    simulator.run_for(GetParam() * kRoundTripTime + kRoundTripTime / 2);
    process.pause();
    interfere();
    process.resume();
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  VolumeInfo get_volume(const std::string& name) { return run(get_volume_info, name).value(); }
};

TEST_P(PausedCommandsTest, ClonesDoNotUseLaterSnapshot) {
  const SnapshotName source{"left", "s"};
  ASSERT_THAT(run(create_snapshots, {source}), is_success());
  const Status status = run_with_pause(
      bind_arguments(clone_volumes_in_shard, source, make_names("vm", 1100), {}), [&] {
        ASSERT_THAT(run(delete_snapshots, {source}), is_success());
        ASSERT_THAT(run(resize_volume, "left", 2 * kGiB), is_success());
        ASSERT_THAT(run(create_snapshots, {source}), is_success());
      });
  const auto volumes = run(list_volumes).value();
  EXPECT_EQ(std::ranges::count(volumes, 2 * kGiB, &VolumeInfo::size_bytes), 1);
  EXPECT_EQ(status.has_value(), volumes.size() == 1102);
}

TEST_P(PausedCommandsTest, GroupSnapshotOmitsLaterVolume) {
  ASSERT_THAT(run(set_volume_group, {"g", {"left", "right"}}), is_success());
  const Status status =
      run_with_pause(bind_arguments(create_snapshots, {{"left", "s"}, {"right", "s"}}), [&] {
        ASSERT_THAT(run(rename_volume, "right", "old"), is_success());
        ASSERT_THAT(run(create_volumes, {"right"}, kGiB), is_success());
      });
  EXPECT_EQ(get_volume("right").snapshot_count, 0);
  ASSERT_EQ(run(list_snapshots, std::nullopt)->size(), status ? 2 : 0);
  if (status) {
    EXPECT_EQ(run(list_snapshots, "left")->at(0).created_at,
              run(list_snapshots, "old")->at(0).created_at);
  }
}

TEST_P(PausedCommandsTest, ConcurrentSnapshotOfOneMemberDoesNotSplitGroup) {
  ASSERT_THAT(run(create_volumes_in_shard, {"data"}, kGiB, {.neighbor = "left"}), is_success());
  ASSERT_THAT(run(set_volume_group, {"g", {"left", "data"}}), is_success());
  const Status status =
      run_with_pause(bind_arguments(create_snapshots, {{"left", "s"}, {"data", "s"}}),
                     [&] { std::ignore = run(create_snapshots, {{"left", "s"}}); });
  EXPECT_EQ(get_volume("data").snapshot_count, status ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, PausedCommandsTest, testing::Range(0, 9));

}  // namespace
}  // namespace caldera::management
