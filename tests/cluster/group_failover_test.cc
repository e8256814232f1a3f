// A guest whose relay reaches a gateway group through a host name with an address for each member.

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/volumes.h"
#include "protocol/write_records.h"
#include "relay/relay.h"
#include "runtime/acceptor.h"
#include "runtime/resolving_network.h"

namespace caldera {
namespace {

// Resolves every name to `addresses`, in a stable order.
class GroupNetwork final : public ResolvingNetwork {
 public:
  GroupNetwork(Network& network, const std::vector<Address>& addresses)
      : network_(network), addresses_(addresses) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return network_.listen(address);
  }

  Task<Result<std::unique_ptr<Stream>>> connect_starting_at(Address /*address*/,
                                                            size_t first_index) override {
    return network_.connect(addresses_[first_index % addresses_.size()]);
  }

 private:
  Network& network_;
  const std::vector<Address>& addresses_;
};

Task<Status> write_through_new_connection(Network& network, nbd::Uri uri) {
  CO_ASSIGN_OR_RETURN(const auto client, co_await nbd::Client::connect(network, uri));
  const std::string data(256 * kKiB, 'a');
  CO_RETURN_IF_ERROR(co_await client->call(nbd::Command::kWrite, 0, data.size(),
                                           Buffer::copy_from(to_bytes(data))));
  co_return Status();
}

class GroupFailoverTest : public GatewayFixture {
 protected:
  void SetUp() override { start_group(14, /*is_shared=*/false); }

  void start_group(uint32_t storage_node_count, bool is_shared) {
    start_cluster({.storage_node_count = storage_node_count,
                   .gateway_count = 3,
                   .gateway = {.group = {"group", "client:10809"}}});
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume},
        {.gateway = "group", .is_forced = true, .is_shared = is_shared}));
    volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
    hypervisor = &cluster->get_simulator().add_process("hypervisor");
    hypervisor->spawn(run_relay());
    run_for(1ms);
  }

  // The relay uses the fixture's members when it releases its guests.
  void TearDown() override {
    if (hypervisor != nullptr) {
      hypervisor->crash();
    }
    GatewayFixture::TearDown();
  }

  Task<> run_relay() {
    GroupNetwork network(hypervisor->get_runtime().network, group_addresses);
    const auto listener = network.listen(hypervisor->get_address()).value();
    relay::RelayServer relay(network,
                             [this](const std::string&) { return relay::RelayTarget{volume_uri}; });
    TaskScope guests;
    co_await accept_connections(*listener, guests, std::bind_front(serve_guest, std::ref(relay)));
  }

  static Task<> serve_guest(relay::RelayServer& relay, std::unique_ptr<Stream> stream) {
    std::ignore = co_await relay.serve_client(*stream);
  }

  nbd::Client& connect_guest(const std::vector<size_t>& member_indices) {
    for (const size_t index : member_indices) {
      group_addresses.push_back(get_member(index).get_address(nbd::kDefaultPort));
    }
    return connect({hypervisor->get_address()});
  }

  nbd::Client& connect_to_member(size_t index) {
    return connect({get_member(index).get_address(nbd::kDefaultPort), volume_uri.export_name});
  }

  // Replaces `volume_uri` with that of a new client, as for the destination of a migration.
  void attach_new_client() {
    const auto attachments =
        run(management::attach_volumes(cluster->make_context(), {kVolume}, {.gateway = "group"}));
    volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
  }

  // Makes `volume_uri` the writer and member 0 the holder, and leaves no connection.
  void write_and_disconnect() {
    ASSERT_TRUE(run(write_through_new_connection(
        cluster->get_client().get_runtime().network,
        {get_member(0).get_address(nbd::kDefaultPort), volume_uri.export_name})));
  }

  void cut_from_cluster(size_t index) {
    for (const simulation::Node& node : cluster->get_nodes()) {
      if (&node.process != &get_member(index)) {
        get_links().partition({get_member(index).get_name()}, {node.get_name()});
      }
    }
  }

  void cut_from_storage(size_t index, size_t node_count) {
    for (size_t node_index = 0; node_index < node_count; ++node_index) {
      get_links().partition({get_member(index).get_name()},
                            {get_process(NodeRole::kStorage, node_index).get_name()});
    }
  }

  void apply_to_metadata_nodes(void (Process::*action)()) {
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      (node->process.*action)();
    }
  }

  void set_limits(management::LimitChange change) {
    ASSERT_TRUE(run(management::set_volume_limits(cluster->make_context(), kVolume, change)));
  }

  bool is_write_acknowledged(nbd::Client& client, char value, Duration timeout) {
    const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, value);
    run_for(timeout);
    return reply && *reply;
  }

  std::optional<std::string> get_holder() {
    return run(management::get_volume_info(cluster->make_context(), kVolume)).value().holder;
  }

  Process& get_member(size_t index) { return get_process(NodeRole::kGateway, index); }
  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  Process* hypervisor = nullptr;
  std::vector<Address> group_addresses;
};

TEST_F(GroupFailoverTest, GuestLeavesAFrozenFirstAddress) {
  nbd::Client& guest = connect_guest({0, 1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  get_member(0).pause();
  EXPECT_TRUE(is_write_acknowledged(guest, 'b', 13s));
  get_member(0).resume();
}

TEST_F(GroupFailoverTest, ResumedForwarderDoesNotRepeatAWriteToASharedVolume) {
  const auto attachments =
      run(management::attach_volumes(cluster->make_context(), {kVolume},
                                     {.gateway = "group", .is_forced = true, .is_shared = true}));
  volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
  nbd::Client& other_writer = connect_to_member(0);
  nbd::Client& guest = connect_guest({1, 0});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  // It also holds back the reset with which the relay abandons its connection.
  get_links().block_link(get_member(1).get_name(), get_member(0).get_name());
  start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(100ms);
  get_member(1).pause();
  run_for(13s);
  ASSERT_TRUE(write_block(guest, 0, 'c'));
  get_links().heal();
  run_for(30s);
  get_member(1).resume();
  run_for(5s);
  EXPECT_EQ(read_block(guest, 0), make_block('c'));
  EXPECT_TRUE(write_block(other_writer, 1, 'd'));
}

TEST_F(GroupFailoverTest, GuestLeavesAHolderThatIsCutFromTheCluster) {
  nbd::Client& guest = connect_guest({0, 1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  cut_from_cluster(0);
  ASSERT_TRUE(is_write_acknowledged(guest, 'b', 15s));
  ASSERT_TRUE(write_block(guest, 0, 'c'));
  get_links().heal();
  run_for(30s);  // The former holder still has the write of 'b'.
  EXPECT_EQ(read_block(guest, 0), make_block('c'));
}

TEST_F(GroupFailoverTest, FirstWriteLeavesAHolderThatIsCutFromTheCluster) {
  nbd::Client& guest = connect_guest({0, 1});
  cut_from_cluster(0);
  run_for(2s);
  EXPECT_TRUE(is_write_acknowledged(guest, 'a', 15s));
}

TEST_F(GroupFailoverTest, GuestPassesASecondMemberThatIsCutFromTheCluster) {
  nbd::Client& guest = connect_guest({0, 1, 2});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  cut_from_cluster(0);
  cut_from_cluster(1);
  EXPECT_TRUE(is_write_acknowledged(guest, 'b', 30s));
}

TEST_F(GroupFailoverTest, WriteLeavesAHolderThatReachesTenStorageNodes) {
  nbd::Client& guest = connect_guest({0, 1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  cut_from_storage(0, 4);
  ASSERT_TRUE(is_write_acknowledged(guest, 'b', 32s));
  ASSERT_TRUE(write_block(guest, 0, 'c'));
  get_links().heal();
  run_for(30s);
  EXPECT_EQ(read_block(guest, 0), make_block('c'));
  EXPECT_EQ(get_holder(), get_member(1).get_name());
}

TEST_F(GroupFailoverTest, ReadPassesASecondMemberThatReachesNoStorageNode) {
  nbd::Client& guest = connect_guest({0, 1, 2});
  ASSERT_TRUE(wait_for_reply(start_request(guest, nbd::Command::kWrite, 0, 256 * kKiB, 'a')));
  cut_from_storage(0, 14);
  cut_from_storage(1, 14);
  const Reply& read = start_request(guest, nbd::Command::kRead, 0, kBlockSize);
  run_for(55s);
  ASSERT_TRUE(read && *read);
  EXPECT_EQ(get_holder(), get_member(2).get_name());
}

TEST_F(GroupFailoverTest, RestartedGuestLeavesAHolderThatReachesNoStorageNode) {
  write_and_disconnect();
  nbd::Client& guest = connect_guest({0, 1});
  cut_from_storage(0, 14);
  const Reply& read = start_request(guest, nbd::Command::kRead, 0, kBlockSize);
  run_for(40s);
  EXPECT_TRUE(read && *read);
}

TEST_F(GroupFailoverTest, MigratedGuestLeavesAHolderThatReachesNoStorageNode) {
  write_and_disconnect();
  attach_new_client();
  nbd::Client& guest = connect_guest({0, 1});
  cut_from_storage(0, 14);
  const Reply& read = start_request(guest, nbd::Command::kRead, 0, kBlockSize);
  run_for(40s);
  EXPECT_TRUE(read && *read);
}

TEST_F(GroupFailoverTest, HolderStaysWhileNoMemberReachesTheStorageNodes) {
  nbd::Client& reader = connect_to_member(0);
  nbd::Client& writer = connect_to_member(1);
  for (const Duration duration : {9s, 22s, 63s}) {
    ASSERT_TRUE(write_block(writer, 0, 'a'));
    cut_from_storage(0, 14);
    cut_from_storage(1, 4);
    const Reply& write = start_request(writer, nbd::Command::kWrite, 0, kBlockSize, 'b');
    run_for(duration);
    get_links().heal();
    ASSERT_TRUE(wait_for_reply(write));
    run_for(15s);
    ASSERT_EQ(read_block(reader, 0), make_block('b'));
  }
}

TEST_F(GroupFailoverTest, HolderStaysWhileStorageNodesArePaused) {
  nbd::Client& reader = connect_to_member(0);
  nbd::Client& writer = connect_to_member(1);
  ASSERT_TRUE(write_block(writer, 0, 'a'));
  for (const size_t index : {0, 1, 2, 3}) {
    get_process(NodeRole::kStorage, index).pause();
  }
  const Reply& write = start_request(writer, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1min);
  for (const size_t index : {0, 1, 2, 3}) {
    get_process(NodeRole::kStorage, index).resume();
  }
  ASSERT_TRUE(wait_for_reply(write));
  EXPECT_EQ(read_block(reader, 0), make_block('b'));
}

TEST_F(GroupFailoverTest, GuestWaitsThroughAMetadataOutage) {
  nbd::Client& guest = connect_guest({0, 1, 2});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  nbd::Client& reader = connect_to_member(0);
  apply_to_metadata_nodes(&Process::pause);
  const Reply& write = start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(3min);
  EXPECT_TRUE(run(reader.call(nbd::Command::kFlush, 0, 0)));
  apply_to_metadata_nodes(&Process::resume);
  EXPECT_TRUE(wait_for_reply(write));
  EXPECT_EQ(read_block(reader, 0), make_block('b'));
}

TEST_F(GroupFailoverTest, RateLimitDoesNotCountAsSilence) {
  connect_to_member(0);
  nbd::Client& guest = connect_guest({1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  set_limits({.iops = 1});
  for (int count = 0; count < 100; ++count) {
    start_request(connect_to_member(0), nbd::Command::kRead, 0, kBlockSize);
  }
  EXPECT_TRUE(is_write_acknowledged(guest, 'b', 105s));
}

TEST_F(GroupFailoverTest, GuestLeavesAHolderThatFreezesDuringARateLimit) {
  nbd::Client& guest = connect_guest({0, 1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  set_limits({.iops = 1});
  for (int count = 0; count < 100; ++count) {
    start_request(connect_to_member(0), nbd::Command::kRead, 0, kBlockSize);
  }
  const Reply& write = start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(50s);
  ASSERT_FALSE(write);
  get_member(0).pause();
  run_for(13s);
  EXPECT_TRUE(write && *write);
  get_member(0).resume();
}

TEST_F(GroupFailoverTest, MemberReplacesAHolderThatItCannotReach) {
  nbd::Client& guest = connect_guest({0, 1});
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  get_links().partition({get_member(0).get_name()},
                        {get_member(1).get_name(), hypervisor->get_name()});
  ASSERT_TRUE(is_write_acknowledged(guest, 'b', 25s));
  ASSERT_TRUE(write_block(guest, 0, 'c'));
  get_links().heal();
  run_for(30s);
  EXPECT_EQ(read_block(guest, 0), make_block('c'));
  EXPECT_EQ(get_holder(), get_member(1).get_name());
}

TEST_F(GroupFailoverTest, MemberDoesNotReplaceAHolderWithAnActiveWriter) {
  nbd::Client& writer = connect_to_member(0);
  nbd::Client& reader = connect_guest({1});
  get_links().partition({get_member(0).get_name()}, {get_member(1).get_name()});
  const Reply& read = start_request(reader, nbd::Command::kRead, 0, kBlockSize);
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(is_write_acknowledged(writer, 'a', 2s));
  }
  get_links().heal();
  EXPECT_TRUE(wait_for_reply(read));
}

TEST_F(GroupFailoverTest, MigratedGuestLeavesAnUnreachableHolder) {
  write_and_disconnect();
  attach_new_client();
  connect_to_member(0);  // Keeps the holder from closing the volume as idle.
  nbd::Client& guest = connect_guest({1});
  run_for(5s);
  get_links().partition({get_member(0).get_name()}, {get_member(1).get_name()});
  EXPECT_TRUE(is_write_acknowledged(guest, 'b', 30s));
}

TEST_F(GroupFailoverTest, MigrationDestinationDoesNotReplaceTheHolderOfItsIdleSource) {
  nbd::Client& source = connect_to_member(0);
  ASSERT_TRUE(write_block(source, 0, 'a'));
  attach_new_client();
  nbd::Client& destination = connect_guest({1});
  run_for(5s);
  get_links().partition({get_member(0).get_name()}, {get_member(1).get_name()});
  const Reply& read = start_request(destination, nbd::Command::kRead, 0, kBlockSize);
  run_for(1min);
  EXPECT_TRUE(write_block(source, 0, 'b'));
  get_links().heal();
  EXPECT_TRUE(wait_for_reply(read));
}

TEST_F(GroupFailoverTest, LimitChangeOfASlowHolderKeepsItsConnections) {
  nbd::Client& writer = connect_to_member(0);
  nbd::Client& reader = connect_to_member(1);
  get_links().set_host_delay(get_member(0).get_name(), 180ms);
  for (uint32_t iops = 5000; iops < 5010; ++iops) {
    set_limits({.iops = iops});
    EXPECT_EQ(read_block(connect_to_member(2), 1), make_block(0));
    ASSERT_TRUE(write_block(writer, 0, 'a'));
    ASSERT_EQ(read_block(reader, 0), make_block('a'));
  }
}

TEST_F(GroupFailoverTest, MetadataPauseKeepsTheConnectionsOfARunningHolder) {
  nbd::Client& writer = connect_to_member(0);
  nbd::Client& reader = connect_to_member(1);
  get_links().set_host_delay(get_member(0).get_name(), 3ms);
  for (Duration duration = 700ms; duration < 3s; duration += 230ms) {
    ASSERT_TRUE(write_block(writer, 0, 'a'));
    apply_to_metadata_nodes(&Process::pause);
    run_for(duration);
    apply_to_metadata_nodes(&Process::resume);
    EXPECT_EQ(read_block(connect_to_member(2), 0), make_block('a'));
    run_for(2s);
    ASSERT_EQ(read_block(reader, 0), make_block('a'));
  }
}

TEST_F(GroupFailoverTest, MoveAppliesToAnIdleForwardedGuest) {
  connect_to_member(0);
  nbd::Client& guest = connect_to_member(1);
  ASSERT_TRUE(write_block(guest, 0, 'a'));
  ASSERT_TRUE(
      run(management::move_volumes(cluster->make_context(), {kVolume}, get_member(2).get_name())));
  // The forwarding member does not see the holder close the connection.
  get_links().block_link(get_member(0).get_name(), get_member(1).get_name());
  run_for(10s);
  EXPECT_EQ(read_block(connect_to_member(0), 0), make_block('a'));
  EXPECT_EQ(get_holder(), get_member(2).get_name());
}

// The parameters are the offset and the length of a write. Each write covers the last bytes of
// block 0.
class ResentWriteTest : public GroupFailoverTest,
                        public testing::WithParamInterface<std::pair<uint32_t, uint32_t>> {
 protected:
  static constexpr uint32_t kOverwriteLength = 512;

  void SetUp() override {
    start_group(kFragmentCount, /*is_shared=*/true);
    other_client = &connect_to_member(0);
    expected_data.replace(GetParam().first, GetParam().second, GetParam().second, 'a');
  }

  const Reply& start_write(nbd::Client& guest) {
    const Reply& reply =
        start_request(guest, nbd::Command::kWrite, GetParam().first, GetParam().second, 'a');
    run_for(500ms);
    return reply;
  }

  // Applies a write whose reply member `index` cannot deliver, and overwrites a part of it.
  const Reply& overwrite_unanswered_write(size_t index) {
    nbd::Client& guest = connect_guest({index, 2});
    get_links().block_link(get_member(index).get_name(), hypervisor->get_name());
    const Reply& reply = start_write(guest);
    EXPECT_TRUE(has_expected_data(*other_client));
    const uint32_t offset = kBlockSize - kOverwriteLength;
    EXPECT_TRUE(wait_for_reply(
        start_request(*other_client, nbd::Command::kWrite, offset, kOverwriteLength, 'b')));
    expected_data.replace(offset, kOverwriteLength, kOverwriteLength, 'b');
    EXPECT_FALSE(reply);
    return reply;
  }

  // Drops all earlier write records, with discards behind `expected_data`.
  void overflow_write_records() {
    nbd::Client& client = connect_to_member(0);
    ASSERT_TRUE(run(client.call(nbd::Command::kRegisterSender, 0, sizeof(uint64_t))));
    std::vector<const Reply*> replies(WriteRecordTable::kMaxRecordCount + 1);
    for (const Reply*& reply : replies) {
      reply = &start_request(client, nbd::Command::kTrim, expected_data.size(), kBlockSize);
    }
    for (const Reply* reply : replies) {
      ASSERT_TRUE(wait_for_reply(*reply));
    }
  }

  bool has_expected_data(nbd::Client& client) {
    const Result<Buffer>& data =
        wait_for_reply(start_request(client, nbd::Command::kRead, 0, expected_data.size()));
    return data && to_string_view(data->get_bytes()) == expected_data;
  }

  void check_written_blocks_are_new_or_unreadable(nbd::Client& client) {
    for (uint32_t offset = 0; offset < GetParam().first + GetParam().second; offset += kBlockSize) {
      const Result<Buffer>& data =
          wait_for_reply(start_request(client, nbd::Command::kRead, offset, kBlockSize));
      const std::string expected_block = expected_data.substr(offset, kBlockSize);
      EXPECT_TRUE(data ? to_string_view(data->get_bytes()) == expected_block
                       : has_error(data, ErrorCode::kIo))
          << "offset=" << offset;
    }
  }

  nbd::Client* other_client = nullptr;
  std::string expected_data = std::string(256 * kKiB, 0);
};

TEST_P(ResentWriteTest, AppliesOnceAfterAMove) {
  const Reply& reply = overwrite_unanswered_write(0);
  ASSERT_TRUE(
      run(management::move_volumes(cluster->make_context(), {kVolume}, get_member(2).get_name())));
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(has_expected_data(connect_to_member(2)));
}

TEST_P(ResentWriteTest, AppliesOnceAfterACrashOfTheHolderAndTheShard) {
  const Reply& reply = overwrite_unanswered_write(0);
  get_member(0).crash();
  apply_to_metadata_nodes(&Process::crash);
  apply_to_metadata_nodes(&Process::restart);
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(has_expected_data(connect_to_member(2)));
}

TEST_P(ResentWriteTest, AppliesOnceAfterACrashOfTheForwarder) {
  const Reply& reply = overwrite_unanswered_write(1);
  get_member(1).crash();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(has_expected_data(*other_client));
}

TEST_P(ResentWriteTest, AppliesIfOnlyAnEarlierWriteOfItsSlotWasApplied) {
  nbd::Client& guest = connect_guest({0, 2});
  ASSERT_TRUE(wait_for_reply(
      start_request(guest, nbd::Command::kWrite, GetParam().first, GetParam().second, 'c')));
  get_member(0).lose_power();
  ASSERT_TRUE(wait_for_reply(start_write(guest)));
  EXPECT_TRUE(has_expected_data(guest));
}

TEST_P(ResentWriteTest, FailsWithoutApplyingAgainIfTheHolderHasDroppedItsRecord) {
  const Reply& reply = overwrite_unanswered_write(1);
  overflow_write_records();
  get_member(1).crash();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kIo));
  EXPECT_TRUE(has_expected_data(*other_client));
}

TEST_P(ResentWriteTest, FailsWithoutApplyingAgainIfTheShardHasDroppedItsRecord) {
  const Reply& reply = overwrite_unanswered_write(0);
  overflow_write_records();
  get_member(0).crash();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kIo));
  EXPECT_TRUE(has_expected_data(connect_to_member(2)));
}

TEST_P(ResentWriteTest, AppliesIfTheDroppedRecordsPrecedeItsConnection) {
  overflow_write_records();
  nbd::Client& guest = connect_guest({0, 2});
  get_member(0).lose_power();
  ASSERT_TRUE(wait_for_reply(start_write(guest)));
  EXPECT_TRUE(has_expected_data(guest));
}

TEST_P(ResentWriteTest, IsStoredAgainIfItsOriginalLostFourFragments) {
  nbd::Client& guest = connect_guest({0, 2});
  run_for(3s);
  std::vector<SimulatedDisk::Image> old_images;
  old_images.reserve(kParityFragmentCount + 1);
  for (size_t index = 0; index <= kParityFragmentCount; ++index) {
    old_images.push_back(cluster->get_node(NodeRole::kStorage, index).disk->save_image());
  }
  get_links().block_link(get_member(0).get_name(), hypervisor->get_name());
  const Reply& reply = start_write(guest);
  ASSERT_TRUE(has_expected_data(*other_client));
  get_member(0).crash();
  for (size_t index = 0; index < old_images.size(); ++index) {
    const simulation::Node& node = cluster->get_node(NodeRole::kStorage, index);
    node.process.crash();
    node.disk->restore_image(old_images[index]);
    node.process.restart();
  }
  if (GetParam().first % kBlockSize != 0) {  // The request lacks the rest of its partial block.
    EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kIo));
    check_written_blocks_are_new_or_unreadable(connect_to_member(2));
    return;
  }
  ASSERT_TRUE(wait_for_reply(reply));
  get_member(2).crash();
  EXPECT_TRUE(has_expected_data(connect_to_member(1)));
}

INSTANTIATE_TEST_SUITE_P(Ranges, ResentWriteTest,
                         testing::Values(std::pair(0, 3 * kBlockSize), std::pair(0, 256 * kKiB),
                                         std::pair(1024, 3072), std::pair(1024, 3 * kBlockSize)));

}  // namespace
}  // namespace caldera
