#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/cluster/membership_monitor.h"
#include "protocol/request_id.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

using Command = proto::ClusterCommand;
using Request = proto::ChangeVolumesRequest;
using testing::HasSubstr;

std::vector<std::string> read_pieces(raft::Checkpoint& checkpoint) {
  std::vector<std::string> pieces;
  while (std::optional<std::string> piece = checkpoint.read_piece()) {
    pieces.push_back(*std::move(piece));
  }
  return pieces;
}

std::vector<std::string> make_names(std::string_view prefix, int count) {
  std::vector<std::string> names(count);
  for (int index = 0; index < count; ++index) {
    names[index] = fmt::format("{}{}", prefix, index);
  }
  return names;
}

Request make_request(const std::string& request_id, const std::vector<std::string>& names) {
  Request request;
  request.set_request_id(request_id);
  request.mutable_names()->Add(names.begin(), names.end());
  return request;
}

Request make_create(const std::string& request_id, const std::vector<std::string>& names) {
  Request request = make_request(request_id, names);
  request.mutable_create()->set_size_bytes(4096);
  return request;
}

Request make_delete(const std::string& request_id, const std::vector<std::string>& names) {
  Request request = make_request(request_id, names);
  request.mutable_remove();
  return request;
}

Command make_bootstrap(const std::string& uuid, uint32_t shard_count) {
  Command command;
  command.mutable_bootstrap()->set_cluster_uuid(uuid);
  command.mutable_bootstrap()->set_shard_count(shard_count);
  command.mutable_bootstrap()->add_replica_addresses("m:1");
  return command;
}

class ClusterStateTest : public testing::Test {
 protected:
  static constexpr uint32_t kMaxShardImbalance = 8;

  void SetUp() override { ASSERT_TRUE(apply_command(make_bootstrap("id", 2))); }

  const ClusterState& get_state() const { return machine->get_state(); }
  const VolumeDirectory& get_directory() const { return get_state().directory; }

  Status apply_command(const Command& command) {
    proto::ItemStatus status;
    EXPECT_TRUE(
        status.ParseFromString(machine->apply(++last_index, encode_cluster_command(command))));
    return from_item_status(status);
  }

  Result<NodeId> register_node(const std::string& name, const std::string& host,
                               const std::string& disk, const std::string& address = "s:1") {
    Command command;
    auto& request = *command.mutable_register_storage_node();
    request.set_name(name);
    request.set_host(host);
    request.set_disk_uuid(disk);
    request.set_address(address);
    RETURN_IF_ERROR(apply_command(command));
    return NodeId(get_state().nodes.find_storage_node(name)->id());
  }

  const proto::StorageNodeRecord& get_node(NodeId node) const {
    return get_state().nodes.get_storage_nodes().at(node);
  }

  Status drain_node(const std::string& name) {
    Command command;
    command.mutable_drain_nodes()->add_names(name);
    return apply_command(command);
  }

  Status begin_operation(const Request& request) {
    Command command;
    *command.mutable_begin_operation()->mutable_request() = request;
    command.mutable_begin_operation()->set_max_shard_imbalance(kMaxShardImbalance);
    return apply_command(command);
  }

  void finish_operation(const std::string& request_id, std::vector<uint64_t> unchanged = {}) {
    Command command;
    command.mutable_finish_operation()->set_request_id(request_id);
    command.mutable_finish_operation()->mutable_unchanged_volumes()->Add(unchanged.begin(),
                                                                         unchanged.end());
    ASSERT_TRUE(apply_command(command));
  }

  Status run_operation(const Request& request) {
    RETURN_IF_ERROR(begin_operation(request));
    finish_operation(request.request_id());
    return from_item_status(*get_directory().find_outcome(request.request_id()));
  }

  VolumeLocation get_location(const std::string& name) const {
    return get_directory().get_volumes().at(name);
  }

  std::unique_ptr<ClusterStateMachine> machine = std::make_unique<ClusterStateMachine>();
  uint64_t last_index = 0;
};

TEST_F(ClusterStateTest, VolumeOperationIsNoMembershipChange) {
  const uint64_t change_count = machine->get_membership_change_count();
  ASSERT_TRUE(run_operation(make_create("request", {"volume"})));
  EXPECT_EQ(machine->get_membership_change_count(), change_count);
  ASSERT_TRUE(register_node("node", "host", "disk"));
  EXPECT_EQ(machine->get_changed_nodes().size(), 1);
  ASSERT_TRUE(register_node("node", "host", "other disk"));
  EXPECT_GT(machine->get_membership_change_count(), change_count);
  EXPECT_TRUE(machine->get_changed_nodes().empty());
}

class MoveStateTest : public ClusterStateTest {
 protected:
  void SetUp() override {
    ClusterStateTest::SetUp();
    Command activation;
    activation.mutable_activate_format()->set_format_version(kNewestFormatVersion);
    ASSERT_TRUE(apply_command(activation));
    ASSERT_TRUE(run_operation(make_create("create", {"vm"})));
  }

  Request make_move(uint32_t shard) {
    Request request = make_request(fmt::format("move {}", last_index), {"vm"});
    request.mutable_move();
    request.set_shard(shard);
    return request;
  }
};

TEST_F(MoveStateTest, AutomaticMoveLeavesAPinnedVolumeUnlessItsShardIsRemoved) {
  const auto move_automatically = [&] {
    Request request = make_move(1);
    request.mutable_move()->set_is_automatic(true);
    return run_operation(request);
  };
  Request request = make_move(2);
  request.set_is_pinned(true);
  ASSERT_TRUE(run_operation(request));
  EXPECT_TRUE(has_error(move_automatically(), ErrorCode::kConflict));
  EXPECT_EQ(get_location("vm").shard, ShardId(2));
  Command removal;
  removal.mutable_remove_shard()->set_shard(2);
  ASSERT_TRUE(apply_command(removal));
  EXPECT_TRUE(move_automatically());
  EXPECT_EQ(get_location("vm").shard, ShardId(1));
}

TEST_F(MoveStateTest, DirectoryKeepsOnlyTheShardsThatAnUnansweredKeyNeeds) {
  ASSERT_TRUE(run_operation(make_move(2)));
  const uint64_t request_index = ++last_index;
  Command attempt;
  attempt.mutable_record_attempt()->set_key("key");
  attempt.mutable_record_attempt()->set_attempt(make_request_prefix(request_index, 1));
  ASSERT_TRUE(apply_command(attempt));
  for (const uint32_t shard : {1, 2, 1, 2, 1}) {
    ASSERT_TRUE(run_operation(make_move(shard)));
  }
  const std::vector<std::string> pieces = read_pieces(*machine->capture_checkpoint());
  machine = std::make_unique<ClusterStateMachine>();
  const auto restorer = machine->begin_restore();
  for (const std::string& piece : pieces) {
    ASSERT_TRUE(restorer->add_piece(piece));
  }
  ASSERT_TRUE(restorer->finish());
  EXPECT_EQ(get_location("vm").get_request_shard(request_index), ShardId(2));
  EXPECT_EQ(get_location("vm").previous_shards.size(), 2);

  attempt.mutable_record_attempt()->mutable_response()->set_status(200);
  ASSERT_TRUE(apply_command(attempt));
  ASSERT_TRUE(run_operation(make_move(2)));
  EXPECT_EQ(get_location("vm").get_request_shard(request_index), ShardId());
  EXPECT_EQ(get_location("vm").previous_shards.size(), 1);
}

TEST_F(ClusterStateTest, ChangedNodesGiveTheMembershipOfAFullSynchronization) {
  Command activation;
  activation.mutable_activate_format()->set_format_version(kNewestFormatVersion);
  ASSERT_TRUE(apply_command(activation));
  std::mt19937 random(1);
  const auto draw_name = [&](std::string_view prefix) {
    return fmt::format("{}{}", prefix, random() % 6);
  };
  MembershipMonitor full({}, 1);
  MembershipMonitor incremental({}, 1);
  size_t partial_count = 0;
  for (int step = 0; step < 500; ++step) {
    const uint64_t change_count = machine->get_membership_change_count();
    const size_t node_count = machine->get_changed_nodes().size();
    const std::string name = draw_name("node");
    const auto* const current = get_state().nodes.find_storage_node(name);
    const std::string disk = current == nullptr || step % 3 == 0
                                 ? draw_name("disk")
                                 : current->registration().disk_uuid();
    ASSERT_TRUE(register_node(name, draw_name("host"), disk, fmt::format("s:{}", step + 1)));
    full.synchronize_registry(get_state().nodes);
    if (machine->get_membership_change_count() == change_count) {
      incremental.synchronize_nodes(get_state().nodes,
                                    machine->get_changed_nodes().subspan(node_count));
      ++partial_count;
    } else {
      incremental.synchronize_registry(get_state().nodes);
    }
    ASSERT_EQ(incremental.make_membership().SerializeAsString(),
              full.make_membership().SerializeAsString())
        << "step=" << step;
  }
  EXPECT_GT(partial_count, 100);
}

TEST_F(ClusterStateTest, CheckpointHasTheCopysetsAndTheMaintenanceOfMetadataNodes) {
  Command copysets;
  copysets.set_set_copysets(std::string(64, '\1'));
  Command service;
  service.mutable_register_service()->set_role(proto::ServiceHeartbeatRequest::ROLE_METADATA);
  service.mutable_register_service()->set_name("metadata");
  service.mutable_register_service()->set_raft_address("m:1");
  Command maintenance;
  maintenance.mutable_set_maintenance()->set_time(100);
  maintenance.mutable_set_maintenance()->mutable_request()->set_duration_seconds(20);
  maintenance.mutable_set_maintenance()->mutable_request()->add_metadata_names("metadata");
  Command activation;
  activation.mutable_activate_format()->set_format_version(kFormatVersion4);
  ASSERT_TRUE(apply_command(service));
  EXPECT_FALSE(apply_command(copysets));
  EXPECT_FALSE(apply_command(maintenance));
  ASSERT_TRUE(apply_command(activation));
  ASSERT_TRUE(apply_command(copysets));
  ASSERT_TRUE(apply_command(maintenance));

  ClusterStateMachine restored;
  const auto restorer = restored.begin_restore();
  for (const std::string& piece : read_pieces(*machine->capture_checkpoint())) {
    ASSERT_TRUE(restorer->add_piece(piece));
  }
  ASSERT_TRUE(restorer->finish());

  EXPECT_EQ(restored.get_state().copysets, copysets.set_copysets());
  EXPECT_EQ(restored.get_state().copyset_checksum, get_state().copyset_checksum);
  EXPECT_THAT(restored.get_state().nodes.get_metadata_maintenance(),
              testing::ElementsAre(testing::Pair("metadata", 120)));
}

TEST_F(ClusterStateTest, IgnoresSecondBootstrap) {
  ASSERT_TRUE(apply_command(make_bootstrap("other", 5)));
  EXPECT_EQ(get_state().cluster_uuid, "id");
  EXPECT_EQ(get_state().shards.size(), 2);
}

TEST_F(ClusterStateTest, EncodesHostInNodeId) {
  const NodeId first = register_node("a", "host-1", "disk-a").value();
  const NodeId second = register_node("b", "host-1", "disk-b").value();
  const NodeId third = register_node("c", "host-2", "disk-c").value();
  EXPECT_NE(first, second);
  EXPECT_EQ(get_host_id(first), get_host_id(second));
  EXPECT_NE(get_host_id(first), get_host_id(third));
  EXPECT_EQ(register_node("a", "host-1", "disk-a").value(), first);
}

TEST_F(ClusterStateTest, RetiresReplacedDiskAndNeverReusesItsId) {
  const NodeId original = register_node("a", "host", "disk-1").value();
  const NodeId replacement = register_node("a", "host", "disk-2").value();
  EXPECT_EQ(get_node(original).state(), proto::NODE_STATE_RETIRED);
  const NodeId returned = register_node("a", "host", "disk-1").value();
  EXPECT_GT(returned, replacement);
  EXPECT_EQ(get_node(replacement).state(), proto::NODE_STATE_RETIRED);
  EXPECT_EQ(get_node(returned).state(), proto::NODE_STATE_ACTIVE);
}

TEST_F(ClusterStateTest, RejectsInvalidRegistrations) {
  ASSERT_TRUE(register_node("a", "host-1", "disk"));
  EXPECT_TRUE(has_error(register_node("a", "host-2", "disk"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(register_node("b", "host-1", "disk"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(register_node("b", "", "other"), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_error(register_node("b", "host", "other", "no-port"), ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_state().nodes.get_storage_nodes().size(), 1);
}

TEST_F(ClusterStateTest, KeepsElevenActiveHosts) {
  for (const std::string& name : make_names("n", 12)) {
    ASSERT_TRUE(register_node(name, name, name));
  }
  ASSERT_TRUE(register_node("second-disk", "n1", "second-disk"));
  EXPECT_TRUE(drain_node("n0"));
  EXPECT_TRUE(drain_node("n0"));
  EXPECT_TRUE(drain_node("n1"));
  EXPECT_THAT(drain_node("n2").error().message, HasSubstr("10 storage hosts"));
  EXPECT_TRUE(has_error(drain_node("absent"), ErrorCode::kNotFound));
}

TEST_F(ClusterStateTest, RetiresDrainingNodeOnlyAfterEveryShard) {
  for (const std::string& name : make_names("n", 12)) {
    ASSERT_TRUE(register_node(name, name, name));
  }
  ASSERT_TRUE(drain_node("n0"));
  const NodeId node(get_state().nodes.find_storage_node("n0")->id());
  Command command;
  command.mutable_begin_retirement()->add_nodes(node.value);
  ASSERT_TRUE(apply_command(command));
  command.mutable_record_retirement()->add_nodes(node.value);
  command.mutable_record_retirement()->set_shard_count(1);
  ASSERT_TRUE(apply_command(command));
  EXPECT_EQ(get_node(node).state(), proto::NODE_STATE_DRAINING);
  command.mutable_record_retirement()->set_shard_count(2);
  ASSERT_TRUE(apply_command(command));
  EXPECT_EQ(register_node("n0", "n0", "n0").value(), node);
  EXPECT_EQ(get_node(node).state(), proto::NODE_STATE_RETIRED);
}

TEST_F(ClusterStateTest, FillsOneShardUpToTheImbalance) {
  std::string shards;
  for (const std::string& name : make_names("v", 26)) {
    ASSERT_TRUE(run_operation(make_create(name, {name})));
    shards += std::to_string(get_location(name).shard.value);
  }
  EXPECT_EQ(shards, "11111111222222222222222211");
}

TEST_F(ClusterStateTest, KeepsSmallBatchInOneShard) {
  ASSERT_TRUE(run_operation(make_create("1", make_names("a", 6))));
  ASSERT_TRUE(run_operation(make_create("2", make_names("b", 4))));
  EXPECT_NE(get_location("a0").shard, get_location("b0").shard);
  EXPECT_EQ(get_location("b0").shard, get_location("b3").shard);
}

TEST_F(ClusterStateTest, RejectsWholeBatchForOneWrongName) {
  ASSERT_TRUE(run_operation(make_create("1", {"a"})));
  EXPECT_THAT(run_operation(make_create("2", {"b", "a"})).error().message, HasSubstr("'a'"));
  EXPECT_THAT(run_operation(make_delete("3", {"a", "c"})).error().message, HasSubstr("'c'"));
  EXPECT_TRUE(has_error(run_operation(make_delete("4", {"a", "a"})), ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_directory().get_volumes().size(), 1);
}

TEST_F(ClusterStateTest, AppliesRepeatedRequestOnce) {
  ASSERT_TRUE(run_operation(make_create("1", {"a"})));
  const VolumeId first_id = get_location("a").volume;
  ASSERT_TRUE(run_operation(make_delete("2", {"a"})));
  ASSERT_TRUE(run_operation(make_create("1", {"a"})));
  EXPECT_TRUE(get_directory().get_volumes().empty());
  ASSERT_TRUE(run_operation(make_create("3", {"a"})));
  ASSERT_TRUE(run_operation(make_delete("2", {"a"})));
  EXPECT_GT(get_location("a").volume, first_id);
}

TEST_F(ClusterStateTest, LocksNamesAndHoldsWatermarkUntilFinish) {
  ASSERT_TRUE(begin_operation(make_create("1", {"a"})));
  ASSERT_TRUE(run_operation(make_create("2", {"b"})));
  EXPECT_TRUE(has_error(begin_operation(make_delete("3", {"b", "a"})), ErrorCode::kBusy));
  EXPECT_EQ(get_directory().get_creation_watermark(), VolumeId(1));
  finish_operation("1");
  EXPECT_EQ(get_directory().get_creation_watermark(), VolumeId(3));
  EXPECT_TRUE(run_operation(make_delete("3", {"b", "a"})));
}

TEST_F(ClusterStateTest, AbortedCreationLeavesNoVolume) {
  ASSERT_TRUE(begin_operation(make_create("1", {"a"})));
  Command command;
  command.mutable_abort_operation()->set_request_id("1");
  *command.mutable_abort_operation()->mutable_reason() =
      to_item_status(Status(make_error(ErrorCode::kNotFound, "no snapshot")));
  ASSERT_TRUE(apply_command(command));
  EXPECT_TRUE(has_error(run_operation(make_create("1", {"a"})), ErrorCode::kNotFound));
  EXPECT_TRUE(get_directory().get_volumes().empty());
  EXPECT_FALSE(get_directory().is_locked("a"));
}

TEST_F(ClusterStateTest, KeepsVolumeWhoseShardRefusedDeletion) {
  ASSERT_TRUE(run_operation(make_create("1", {"a", "b"})));
  ASSERT_TRUE(begin_operation(make_delete("2", {"a", "b"})));
  finish_operation("2", {get_location("b").volume.value});
  EXPECT_THAT(get_directory().get_volumes(), testing::ElementsAre(testing::Key("b")));
}

TEST_F(ClusterStateTest, RestoresCapturedStateDespiteLaterCommands) {
  ASSERT_TRUE(register_node("a", "host", "disk-1"));
  const NodeId replacement = register_node("a", "host", "disk-2").value();
  ASSERT_TRUE(run_operation(make_create("1", make_names("v", 3000))));
  ASSERT_TRUE(begin_operation(make_create("2", {"pending"})));
  const auto checkpoint = machine->capture_checkpoint();
  const auto apply_later_commands = [&] {
    EXPECT_TRUE(has_error(begin_operation(make_delete("3", {"pending"})), ErrorCode::kBusy));
    finish_operation("2");
    EXPECT_TRUE(run_operation(make_create("4", make_names("w", 20))));
    EXPECT_EQ(register_node("a", "host", "disk-2").value(), replacement);
    EXPECT_TRUE(register_node("b", "host", "disk-3"));
    return read_pieces(*machine->capture_checkpoint());
  };
  const uint64_t checkpoint_index = last_index;
  const std::vector<std::string> expected_pieces = apply_later_commands();

  machine = std::make_unique<ClusterStateMachine>();
  const auto restorer = machine->begin_restore();
  const std::vector<std::string> captured_pieces = read_pieces(*checkpoint);
  for (const std::string& piece : captured_pieces) {
    ASSERT_TRUE(restorer->add_piece(piece));
  }
  ASSERT_TRUE(restorer->finish());
  EXPECT_EQ(read_pieces(*machine->capture_checkpoint()), captured_pieces);
  last_index = checkpoint_index;
  EXPECT_EQ(apply_later_commands(), expected_pieces);
}

TEST_F(ClusterStateTest, MatchesGoldenBytes) {
  using namespace std::string_literals;
  EXPECT_EQ(encode_cluster_command(make_bootstrap("id", 2)),
            "\x08\x01\x12\x0b\x0a\x02id\x10\x02\x1a\x03m:1"s);
  ASSERT_TRUE(run_operation(make_create("r", {"v"})));
  EXPECT_THAT(read_pieces(*machine->capture_checkpoint()),
              testing::ElementsAre("\x0a\x31\x08\x01\x12\x02id\x1a\x09\x08\x01\x12\x03m:1\x18\x01"
                                   "\x1a\x09\x08\x02\x12\x03m:1\x18\x01\x20\x01\x28\x01"
                                   "\xa2\x01\x09\x12\x03m:1\x18\x01\x28\x01"
                                   "\x92\x03\x02\x08\x03"s,
                                   "\x22\x09\x0a\x01v\x12\x04\x08\x01\x10\x01"s,
                                   "\x32\x05\x0a\x01r\x12\x00"s));
}

TEST_F(ClusterStateTest, RestoresTheGoldenBytesOfThePreviousRelease) {
  using namespace std::string_literals;
  const auto restorer = machine->begin_restore();
  for (const std::string& piece :
       {"\x0a\x2c\x08\x01\x12\x02id\x1a\x09\x08\x01\x12\x03m:1\x18\x01"
        "\x1a\x09\x08\x02\x12\x03m:1\x18\x01\x20\x01\x28\x01"
        "\xa2\x01\x09\x12\x03m:1\x18\x01\x28\x01"s,
        "\x22\x09\x0a\x01v\x12\x04\x08\x01\x10\x01"s, "\x32\x05\x0a\x01r\x12\x00"s}) {
    ASSERT_TRUE(restorer->add_piece(piece));
  }
  ASSERT_TRUE(restorer->finish());
  last_index = 3;
  EXPECT_TRUE(get_state().history.includes_position(last_index));
  EXPECT_EQ(get_state().shards.size(), 2);
  EXPECT_EQ(get_directory().get_creation_watermark(), VolumeId(2));
  ASSERT_TRUE(register_node("a", "host", "disk-1"));
  EXPECT_FALSE(get_state().history.includes_position(last_index + 1));
}

TEST_F(ClusterStateTest, TokenSurvivesACheckpointButNoRecovery) {
  Command command;
  command.mutable_create_api_token()->mutable_token()->set_name("token");
  ASSERT_TRUE(apply_command(command));
  const std::vector<std::string> pieces = read_pieces(*machine->capture_checkpoint());
  machine = std::make_unique<ClusterStateMachine>();
  const auto restorer = machine->begin_restore();
  for (const std::string& piece : pieces) {
    ASSERT_TRUE(restorer->add_piece(piece));
  }
  ASSERT_TRUE(restorer->finish());
  EXPECT_TRUE(get_state().api_tokens.get_tokens().contains("token"));

  command.mutable_begin_recovery()->set_generation(1);
  command.mutable_begin_recovery()->set_replaces_cluster_group(true);
  ASSERT_TRUE(apply_command(command));
  EXPECT_TRUE(get_state().api_tokens.get_tokens().empty());
}

TEST_F(ClusterStateTest, RejectsMalformedCheckpoints) {
  EXPECT_TRUE(
      has_error(machine->begin_restore()->add_piece("\x0a\x02\x08\x7f"), ErrorCode::kUnsupported));
  EXPECT_TRUE(has_error(machine->begin_restore()->add_piece("\xff"), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(machine->begin_restore()->finish(), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace caldera
