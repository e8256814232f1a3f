#include <list>

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "unit/nbd/test_client.h"

namespace caldera {
namespace {

using nbd::Command;
using nbd::kMaxPayloadSize;
using nbd::TestClient;

// Together, their largest requests exceed the memory budget of a gateway thread.
constexpr size_t kNeighbourCount = 9;

class ClientIsolationTest : public GatewayFixture {
 protected:
  void SetUp() override { start_cluster(); }

  nbd::Uri create_large_volume() {
    const std::string name = fmt::format("large-{}", ++volume_count_);
    EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kMaxPayloadSize)));
    return attach_volume(name);
  }

  TestClient open_export(const nbd::Uri& uri) {
    TestClient client(cluster->get_client(), uri.address);
    client.exchange_greeting();
    EXPECT_EQ(client.select_export(uri.export_name).back().type, nbd::OptionReply::kAck);
    return client;
  }

  std::list<TestClient> start_largest_reads() {
    std::list<TestClient> clients;
    while (clients.size() < kNeighbourCount) {
      clients.push_back(open_export(create_large_volume()));
    }
    for (TestClient& client : clients) {
      client.send_request(Command::kRead, 0, kMaxPayloadSize);
    }
    run_for(1s);
    return clients;
  }

  void stall_writes() {
    for (size_t index = 0; index < 6; ++index) {
      get_process(NodeRole::kStorage, index).pause();
    }
  }

  Instant get_now() { return cluster->get_simulator().get_time(); }

 private:
  size_t volume_count_ = 0;
};

TEST_F(ClientIsolationTest, PendingLargeWritesLeaveMemoryForOtherVolumes) {
  nbd::Client& client = connect(volume_uri);
  std::list<TestClient> writers;
  while (writers.size() < kNeighbourCount) {
    writers.push_back(open_export(create_large_volume()));
  }
  stall_writes();
  for (TestClient& writer : writers) {
    writer.send_write(0, std::string(kMaxPayloadSize, 'a'));
  }
  run_for(1s);
  const Reply& reply = start_request(client, Command::kRead, 0, kBlockSize);
  const Reply& discard_reply = start_request(client, Command::kTrim, 0, kBlockSize);
  run_for(100ms);
  EXPECT_TRUE(reply && *reply);
  EXPECT_TRUE(discard_reply && *discard_reply);
}

TEST_F(ClientIsolationTest, ReadBehindAStalledWriteContinuesWhileOtherVolumesHoldWriteMemory) {
  nbd::Client& client = connect(create_large_volume());
  std::list<TestClient> writers;
  while (writers.size() < kNeighbourCount) {
    writers.push_back(open_export(create_large_volume()));
  }
  stall_writes();
  for (TestClient& writer : writers) {
    writer.send_write(0, std::string(kMaxPayloadSize, 'a'));
    run_for(2s);
  }
  const Reply& write_reply = start_request(client, Command::kWrite, kMiB, 4 * kMiB, 'b');
  const Reply& read_reply = start_request(client, Command::kRead, 0, kBlockSize);
  run_for(10s);

  EXPECT_FALSE(write_reply);
  EXPECT_TRUE(read_reply && *read_reply);
}

TEST_F(ClientIsolationTest, ClientsThatStopReadingDelayNoOtherClient) {
  nbd::Client& client = connect(create_large_volume());
  const std::list<TestClient> stalled_clients = start_largest_reads();
  const Instant start_time = get_now();
  EXPECT_TRUE(write_block(client, 0, 'a'));
  EXPECT_LT(get_now() - start_time, 100ms);
  EXPECT_TRUE(wait_for_reply(start_request(client, Command::kRead, 0, kMaxPayloadSize)));
  EXPECT_LT(get_now() - start_time, 1s);
}

TEST_F(ClientIsolationTest, LongBlockStatusRequestsYieldToALaterRequest) {
  constexpr uint64_t kLongRequestCount = 16;
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"sparse"}, 2 * kGiB)));
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"sparse", "backup"}})));
  const auto attachments = run(management::attach_snapshots(
      cluster->make_context(), {{"sparse", "backup"}}, {.gateway = "gateway-0"}));
  const nbd::Uri uri = nbd::parse_uri(attachments.value().front().uri).value();
  TestClient client(cluster->get_client(), uri.address);
  client.exchange_greeting();
  client.call_option(nbd::Option::kStructuredReply);
  client.select_context(uri.export_name, nbd::kAllocationContextName);
  ASSERT_EQ(client.select_export(uri.export_name).back().type, nbd::OptionReply::kAck);
  client.receive_chunk(client.send_request(Command::kBlockStatus, 0, 2 * kGiB),
                       nbd::ChunkType::kBlockStatus);  // Loads the map.

  get_process(NodeRole::kGateway).pause();
  for (uint64_t index = 0; index < kLongRequestCount; ++index) {
    client.send_request(Command::kBlockStatus, 0, 2 * kGiB);
  }
  const uint64_t read_cookie = client.send_request(Command::kRead, 0, kBlockSize);
  run_for(1ms);
  get_process(NodeRole::kGateway).resume();

  EXPECT_EQ(client.receive_record<nbd::ChunkHeader>().cookie, read_cookie);
}

TEST_F(ClientIsolationTest, SlowReadersStayConnected) {
  std::list<TestClient> clients = start_largest_reads();
  for (int step = 0; step < 8; ++step) {
    run_for(20s);
    for (TestClient& client : clients) {
      ASSERT_TRUE(client.receive_bytes(kMiB));
    }
  }
}

TEST_F(ClientIsolationTest, UnfinishedHandshakesDelayNoOtherClient) {
  std::list<TestClient> silent_clients;
  while (silent_clients.size() < 4200) {
    silent_clients.emplace_back(cluster->get_client(), volume_uri.address);
    const Instant start_time = get_now();
    ASSERT_TRUE(silent_clients.back().receive_bytes(sizeof(nbd::Greeting)));
    ASSERT_LT(get_now() - start_time, 100ms);
  }
  const Instant start_time = get_now();
  open_export(volume_uri);
  EXPECT_LT(get_now() - start_time, 1s);
}

TEST_F(ClientIsolationTest, ReconnectionsAddNoMemoryToStalledWrites) {
  const nbd::Uri uri = create_large_volume();
  stall_writes();
  uint64_t accepted_bytes = 0;
  for (int attempt = 0; attempt < 5; ++attempt) {
    TestClient client = open_export(uri);
    client.send_write(0, std::string(kMaxPayloadSize, 'a'));
    run_for(1s);
    accepted_bytes += kMaxPayloadSize - client.get_unsent_bytes();
  }
  EXPECT_LT(accepted_bytes, 2 * kMaxPayloadSize);
}

}  // namespace
}  // namespace caldera
