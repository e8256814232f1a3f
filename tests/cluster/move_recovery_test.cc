// After a recovery, an identifier names one volume, no data of a working shard is dropped, and an
// attachment is reachable or has ended.
#include <optional>
#include <string>
#include <vector>

#include "cluster/shard_move_fixture.h"
#include "management/metadata_groups.h"
#include "management/trash.h"
#include "metadata/cluster/cluster_state.pb.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/cluster_management_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera::management {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class MoveRecoveryTest : public ShardMoveFixture {
 protected:
  ClusterClient& get_client() { return cluster->make_context().cluster; }

  FormatVersion load_format_version() {
    EXPECT_TRUE(run(get_client().refresh_view()));
    return get_client().get_format_version();
  }

  void activate_newest_format() {
    proto::ActivateFormatRequest request;
    request.set_format_version(kNewestFormatVersion);
    ASSERT_TRUE(
        run(get_client().get_cluster_group().call(methods::kActivateClusterFormat, request)));
    run_for(10s);
    ASSERT_EQ(load_format_version(), kNewestFormatVersion);
  }

  // Returns the name of the only volume beside kVolume, which must have kept `id`.
  std::string expect_one_copy(VolumeId id) {
    const std::vector<std::string> names = list_volume_names();
    EXPECT_THAT(names, ElementsAre(kVolume, HasSubstr("volume.recovered-")));
    EXPECT_EQ(get_identifier(kVolume), id);
    EXPECT_NE(get_identifier(names.back()), id);
    return names.back();
  }

  void add_third_shard() {
    execute(add_shards, 3);
    run_for(10s);
  }

  void expect_uri_writable_after_gateway_restart() {
    get_process(NodeRole::kGateway).restart();
    run_for(5s);
    ASSERT_TRUE(run(nbd::Client::connect(get_client().get_runtime().network, volume_uri)));
    EXPECT_TRUE(write_block(connect(volume_uri), 0, 'z'));
    EXPECT_EQ(read_block(open_volume(), 0), make_block('z'));
  }

  // Replaces `backup`.
  std::vector<std::string> list_pinned_names() {
    back_up();
    std::vector<std::string> names;
    for (const std::string_view bytes : backup.pieces.front()) {
      proto::ClusterCheckpointPiece piece;
      EXPECT_TRUE(piece.ParseFromString(std::string(bytes)));
      for (const auto& volume : piece.volumes()) {
        if (volume.is_pinned()) {
          names.push_back(volume.name());
        }
      }
    }
    return names;
  }

  static Task<> restart_after(Process& process, Duration delay) {
    co_await sleep_for(delay);
    process.restart();
  }

  static constexpr ShardId kThirdShard{3};
};

class MoveRecoveryFormatTest : public MoveRecoveryTest,
                               public testing::WithParamInterface<FormatVersion> {
 protected:
  void SetUp() override { start_with_client(GetParam()); }
};

TEST_P(MoveRecoveryFormatTest, OlderCopyGetsItsOwnIdentifier) {
  const VolumeId id = get_identifier(kVolume);
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 1, 'b'));
  restore_group(source);
  const std::string copy = expect_one_copy(id);
  EXPECT_EQ(load_format_version(), kNewestFormatVersion);
  resume_and_expect_consistency();
  create_volume("later");
  EXPECT_GT(get_identifier("later"), get_identifier(copy));
  move_volume(source);
  move_volume(destination, copy);
  EXPECT_EQ(read_block(*client, 1), make_block('b'));
  nbd::Client& reader = open_volume(copy);
  EXPECT_EQ(read_block(reader, 0), make_block('a'));
  EXPECT_EQ(read_block(reader, 1), make_block(0));
  delete_volumes_and_expect_no_maps();
}

TEST_P(MoveRecoveryFormatTest, ReturnedVolumeIsImportedBesideItsOlderCopy) {
  const VolumeId id = get_identifier(kVolume);
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 1, 'b'));
  create_snapshot("later");
  move_volume(source);
  restore_group(source);
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(open_volume(expect_one_copy(id)), 1), make_block(0));
  for (nbd::Client* const reader : {&open_volume(), &open_snapshot("later")}) {
    EXPECT_EQ(read_block(*reader, 0), make_block('a'));
    EXPECT_EQ(read_block(*reader, 1), make_block('b'));
  }
  execute(detach_snapshots, {{kVolume, "later"}});
  delete_volumes_and_expect_no_maps();
}

TEST_P(MoveRecoveryFormatTest, UriOfARecoveredShardReachesTheWorkingShard) {
  back_up();
  move_volume(destination);
  restore_group(source);
  expect_uri_writable_after_gateway_restart();
}

// The gateway's requests are unanswered, and the move waits for the end of its lease.
TEST_P(MoveRecoveryFormatTest, RecoveryDuringAMoveAcknowledgesNoUncommittedWrite) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  std::vector<std::string> metadata_hosts;
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    metadata_hosts.push_back(node->process.get_name());
  }
  SimulatedLinks& links = cluster->get_simulator().get_links();
  links.partition({get_process(NodeRole::kGateway).get_name()}, metadata_hosts);
  const Reply& reply = start_request(*client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(20ms);
  std::optional<Status> status;
  cluster->get_client().spawn(store_result(
      move_volumes_to_shard(cluster->make_context(), {kVolume}, destination, true), status));
  run_for(200ms);
  ASSERT_FALSE(status);
  restart_nodes(NodeRole::kMetadata, make_blank_images(4));
  links.reset_connections(get_process(NodeRole::kGateway).get_name());
  links.heal();
  run_for(5s);
  force_quorum();
  EXPECT_FALSE(wait_for_reply(reply));
  EXPECT_EQ(execute(get_volume_info, kVolume).shard, destination);
  EXPECT_EQ(execute(get_volume_info, kVolume).attachment, AttachmentId());
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  EXPECT_EQ(load_format_version(), GetParam());
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 10min));
}

INSTANTIATE_TEST_SUITE_P(Formats, MoveRecoveryFormatTest,
                         testing::Values(kFormatVersion4, kNewestFormatVersion));

TEST_F(MoveRecoveryTest, RecoveredIntermediateShardRedirectsAndKeepsItsImport) {
  start_with_client();
  const VolumeId id = get_identifier(kVolume);
  add_third_shard();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(destination);
  move_volume(kThirdShard);
  ASSERT_TRUE(write_block(*client, 0, 'b'));
  restore_group(destination);
  EXPECT_EQ(read_block(open_volume(expect_one_copy(id)), 0), make_block('a'));
  expect_uri_writable_after_gateway_restart();
  resume_and_expect_consistency();
}

TEST_F(MoveRecoveryTest, RecoveredShardGetsTheImportsOfTwoSources) {
  start_with_client();
  const VolumeId id = get_identifier(kVolume);
  add_third_shard();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(kThirdShard);
  ASSERT_TRUE(write_block(*client, 1, 'b'));
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 2, 'c'));
  move_volume(kThirdShard);
  restore_group(kThirdShard);
  EXPECT_EQ(read_block(open_volume(expect_one_copy(id)), 0), make_block('a'));
  nbd::Client& reader = open_volume();
  EXPECT_EQ(read_block(reader, 1), kIoError);
  EXPECT_EQ(read_block(reader, 2), make_block('c'));
}

TEST_F(MoveRecoveryTest, ReturnedVolumeKeepsItsDataFromBeforeTheLostShard) {
  start_with_client();
  const VolumeId id = get_identifier(kVolume);
  back_up();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 1, 'b'));
  move_volume(source);
  restore_group(destination);
  execute(resume_reclamation);
  run_for(60s);
  EXPECT_EQ(read_block(open_volume(expect_one_copy(id)), 0), make_block('a'));
  EXPECT_EQ(read_block(open_volume(), 1), kIoError);
  delete_volumes_and_expect_no_maps();
}

TEST_F(MoveRecoveryTest, VolumeThatReturnedUnchangedGetsNoCopy) {
  start_with_client();
  back_up();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  move_volume(destination);
  move_volume(source);
  restore_group(destination);
  EXPECT_THAT(list_volume_names(), ElementsAre(kVolume));
  expect_uri_writable_after_gateway_restart();
}

TEST_F(MoveRecoveryTest, SecondRestoreOfTheDestinationGetsTheVolumeAgain) {
  start_with_client();
  back_up();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  move_volume(destination);
  for (int count = 0; count < 2; ++count) {
    restore_group(destination);
    resume_and_expect_consistency();
    ASSERT_THAT(list_volume_names(), ElementsAre(kVolume));
    EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  }
}

// The first recovery has fenced the move in the destination.
TEST_F(MoveRecoveryTest, LaterStateOfTheSourceDeliversItsExport) {
  start_with_client();
  const VolumeId id = get_identifier(kVolume);
  back_up();
  const std::string earlier_file = backup_file;
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  move_volume(destination);
  back_up();
  const std::string later_file = backup_file;
  backup = parse_metadata_backup(earlier_file).value();
  restore_onto_blank_disks();
  backup = parse_metadata_backup(later_file).value();
  restore_group(source);
  resume_and_expect_consistency();
  ASSERT_THAT(list_volume_names(), ElementsAre(kVolume));
  EXPECT_EQ(get_identifier(kVolume), id);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(MoveRecoveryTest, ClusterGroupFromBeforeTheUpgradeGetsTheFormatOfAShard) {
  start_with_client(kFormatVersion3);
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  activate_newest_format();
  move_volume(destination);
  RecoveryPlan plan = execute(plan_metadata_restore, &backup);
  plan.groups.erase(plan.groups.begin() + source.value);
  plan.request.mutable_groups()->DeleteSubrange(static_cast<int>(source.value), 1);
  execute(execute_recovery, plan);
  EXPECT_EQ(load_format_version(), kNewestFormatVersion);
  ASSERT_THAT(list_volume_names(), ElementsAre(kVolume));
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(MoveRecoveryTest, VolumeThatGetsItsFormerNameStaysPinned) {
  start_with_client();
  execute(detach_volumes, {kVolume});
  move_volume(destination);
  back_up();
  execute(rename_volume, kVolume, "renamed");
  restore_group(destination);
  EXPECT_THAT(list_pinned_names(), ElementsAre(kVolume));
}

// The first command removes the name "renamed", and only the second adds the former name.
TEST_F(MoveRecoveryTest, PinOutlastsALeaderChangeBetweenTheCorrections) {
  start_with_client();
  execute(detach_volumes, {kVolume});
  move_volume(destination);
  back_up();
  execute(rename_volume, kVolume, "renamed");
  std::vector<std::string> lost_names(1100);
  std::ranges::generate(lost_names, [index = 0]() mutable { return fmt::format("z{}", index++); });
  execute(create_volumes_in_shard, lost_names, kMiB, {.neighbor = "renamed"});
  bool has_listed_links = false;
  const simulation::MessageInterceptor interceptor(
      *cluster,
      [&](const simulation::InterceptedMessage& message) {
        if (message.method_id == methods::kListLinks.id && !std::exchange(has_listed_links, true)) {
          // The leader waits for a lease duration before its second command.
          cluster->get_client().spawn(
              restart_after(cluster->get_node(message.client_host).process, 300ms));
        }
        message.deliver();
      },
      /*includes_metadata_peers=*/true);

  restore_group(destination);
  ASSERT_TRUE(has_listed_links);
  EXPECT_THAT(list_pinned_names(), ElementsAre(kVolume));
}

TEST_F(MoveRecoveryTest, OlderCopyInTheTrashIsListedAndDeleted) {
  start_with_client();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  execute(detach_volumes, {kVolume});
  execute(move_to_trash, {kVolume}, 86400);
  back_up();
  execute(remove_shard, source);
  execute(wait_until_shard_empty, source);
  restore_group(source);
  const std::vector<TrashEntry> entries = execute(list_trash);
  ASSERT_THAT(entries, SizeIs(2));
  EXPECT_EQ(entries[0].expiry_time, entries[1].expiry_time);
  execute(delete_from_trash, {entries[0].name, entries[1].name});
  resume_and_expect_consistency();
  EXPECT_EQ(get_status().volume_count, 0);
}

}  // namespace
}  // namespace caldera::management
