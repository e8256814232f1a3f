// Injects one fault into each operation, after delays that sweep the operation's whole duration.
#include "management/attachments.h"
#include "management/requests.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"
#include "unit/management/client_uri.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

// Below the time of one round of consensus, so that a fault hits every step.
constexpr Duration kDelayStep = 500us;

enum class Fault {
  kClusterLeaderCrash,
  kShardLeaderCrash,
  kClusterLeaderPause,
  kLostReplies,
  kClientAndLeaderCrash,
};

class OperationFaultsTest : public ClusterFixture, public testing::WithParamInterface<Fault> {
 protected:
  void SetUp() override {
    // Consecutive volumes then alternate between the shards.
    start_cluster(0, 1);
    ASSERT_THAT(run(create_volumes, {"base"}, kGiB), is_success());
    ASSERT_THAT(run(create_snapshots, {{"base", "image"}}), is_success());
  }

  // Calls `run_case` with growing delays, until its operation ends before the fault.
  void sweep_delays(const std::function<void()>& run_case) {
    for (delay_ = 0s; !has_ended_before_fault_ && !HasFailure(); delay_ += kDelayStep) {
      SCOPED_TRACE(fmt::format("delay_us={}", delay_ / 1us));
      run_case();
    }
    EXPECT_GT(delay_, 4 * kDelayStep);
  }

  // Returns nullopt if the client has crashed before the operation ended.
  template <typename T>
  std::optional<T> run_with_fault(Task<T> operation) {
    Process& leader = find_leader(GetParam() == Fault::kShardLeaderCrash
                                      ? ShardId(1 + simulator.get_random().draw_below(kShardCount))
                                      : ShardId());
    std::optional<T> result;
    get_client_process().spawn(store_result(std::move(operation), result));
    simulator.run_for(delay_);
    has_ended_before_fault_ = result.has_value();
    inject_fault(leader);
    if (GetParam() != Fault::kClientAndLeaderCrash) {
      EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }, 2 * kOperationTimeout));
    }
    leader.resume();
    if (!leader.is_running()) {
      leader.restart();
    }
    wait_until_nodes_up();
    return result;
  }

  // Checks that the directory and the shards agree about `name`, once no operation is unfinished.
  bool has_volume(const std::string& name) {
    const Result<VolumeInfo> info = run(get_volume_info, name);
    EXPECT_TRUE(info || has_error(info, ErrorCode::kNotFound));
    const std::vector<VolumeInfo> volumes = run(list_volumes).value();
    EXPECT_EQ(std::ranges::count(volumes, name, &VolumeInfo::name), info ? 1 : 0);
    return info.has_value();
  }

  // A leaked pin or volume would keep a map.
  void expect_no_map_left() {
    EXPECT_THAT(run(delete_volumes, {"base"}), is_success());
    simulator.run_for(5s);
    for (uint32_t shard = 1; shard <= kShardCount; ++shard) {
      EXPECT_EQ(get_statistics(ShardId(shard)).map_count(), 0);
    }
  }

 private:
  void inject_fault(Process& leader) {
    switch (GetParam()) {
      case Fault::kClientAndLeaderCrash:
        get_client_process().restart();
        [[fallthrough]];
      case Fault::kClusterLeaderCrash:
      case Fault::kShardLeaderCrash:
        leader.crash();
        break;
      case Fault::kClusterLeaderPause:
        leader.pause();
        break;
      case Fault::kLostReplies:
        for (const std::string& name : make_names("metadata-", kMetadataNodeCount)) {
          simulator.get_links().reset_connections(name);
        }
        break;
    }
  }

  Duration delay_{};
  bool has_ended_before_fault_ = false;
};

TEST_P(OperationFaultsTest, CreatesAllVolumesOrNone) {
  sweep_delays([&] {
    const auto result = run_with_fault(create_volumes(make_context(), {"a", "b"}, kGiB));
    const bool exists = has_volume("a");
    EXPECT_EQ(has_volume("b"), exists);
    if (result) {
      EXPECT_THAT(*result, is_success());
      EXPECT_TRUE(exists);
    }
    if (exists) {
      EXPECT_THAT(run(delete_volumes, {"a", "b"}), is_success());
    }
  });
  expect_no_map_left();
}

TEST_P(OperationFaultsTest, ClonesAcrossShardsWithoutLeakingPin) {
  sweep_delays([&] {
    const auto result = run_with_fault(clone_volume(make_context(), {"base", "image"}, "clone"));
    const bool exists = has_volume("clone");
    if (result) {
      EXPECT_THAT(*result, is_success());
      EXPECT_TRUE(exists);
    }
    if (exists) {
      EXPECT_NE(run(get_volume_info, "clone")->shard, run(get_volume_info, "base")->shard);
      EXPECT_THAT(run(delete_volumes, {"clone"}), is_success());
    }
  });
  expect_no_map_left();
}

TEST_P(OperationFaultsTest, AbortsCloneOfMissingSnapshot) {
  sweep_delays([&] {
    // This skips the client's validation, as a concurrent deletion of the snapshot does.
    proto::ChangeVolumesRequest request;
    request.set_request_id(generate_request_id(make_context()));
    request.add_names("clone");
    request.mutable_clone()->set_volume("base");
    request.mutable_clone()->set_snapshot("missing");
    if (const auto result =
            run_with_fault(call_cluster_group(make_context(), methods::kChangeVolumes, request))) {
      EXPECT_THAT(*result, is_error(ErrorCode::kNotFound, "missing"));
    }
    EXPECT_FALSE(has_volume("clone"));
  });
  expect_no_map_left();
}

TEST_P(OperationFaultsTest, DeletesAllVolumesOrNone) {
  sweep_delays([&] {
    ASSERT_THAT(run(clone_volume, {"base", "image"}, "a"), is_success());
    ASSERT_THAT(run(create_volumes, {"b"}, kGiB), is_success());
    const auto result = run_with_fault(delete_volumes(make_context(), {"a", "b"}));
    const bool exists = has_volume("a");
    EXPECT_EQ(has_volume("b"), exists);
    if (result) {
      EXPECT_THAT(*result, is_success());
      EXPECT_FALSE(exists);
    }
    if (exists) {
      EXPECT_THAT(run(delete_volumes, {"a", "b"}), is_success());
    }
  });
  expect_no_map_left();
}

TEST_P(OperationFaultsTest, RenamesInDirectoryAndShard) {
  sweep_delays([&] {
    const auto result = run_with_fault(rename_volume(make_context(), "base", "renamed"));
    const bool is_renamed = has_volume("renamed");
    EXPECT_NE(has_volume("base"), is_renamed);
    if (result) {
      EXPECT_THAT(*result, is_success());
      EXPECT_TRUE(is_renamed);
    }
    if (is_renamed) {
      EXPECT_THAT(run(rename_volume, "renamed", "base"), is_success());
    }
  });
}

TEST_P(OperationFaultsTest, TakesExactlyOneSnapshotOfEachVolume) {
  ASSERT_THAT(run(create_volumes, {"a", "b", "c"}, kGiB), is_success());
  int case_count = 0;
  sweep_delays([&] {
    const std::string name = fmt::format("s{}", ++case_count);
    const auto result = run_with_fault(create_snapshot_of_all_volumes(make_context(), name));
    if (!result) {
      return;
    }
    ASSERT_THAT(*result, is_success());
    EXPECT_EQ(**result, 4);
    for (const char* const volume : {"base", "a", "b", "c"}) {
      EXPECT_EQ(std::ranges::count(run(list_snapshots, volume).value(), name, &SnapshotInfo::name),
                1);
    }
  });
}

TEST_P(OperationFaultsTest, ForcedAttachReturnsCurrentUri) {
  sweep_delays([&] {
    if (const auto result =
            run_with_fault(attach_volumes(make_context(), {"base"}, {.is_forced = true}))) {
      ASSERT_THAT(*result, is_success());
      EXPECT_EQ(remove_client_tag(run(attach_volumes, {"base"}, {}).value().front().uri),
                remove_client_tag(result->value().front().uri, 1));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(AllFaults, OperationFaultsTest,
                         testing::Values(Fault::kClusterLeaderCrash, Fault::kShardLeaderCrash,
                                         Fault::kClusterLeaderPause, Fault::kLostReplies,
                                         Fault::kClientAndLeaderCrash));

}  // namespace
}  // namespace caldera::management
