// The messages by which a gateway confirms its reads.
#include "cluster/gateway_fixture.h"
#include "management/volumes.h"
#include "protocol/confirmation_message.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using simulation::InterceptedMessage;

class EpochConfirmationTest : public GatewayFixture {
 protected:
  static constexpr size_t kQuorumSize = 4;
  static constexpr size_t kReadCount = 20;

  void SetUp() override {
    start_cluster({.metadata_node_count = 7});
    client = &connect(volume_uri);
    interceptor.emplace(*cluster, std::bind_front(&EpochConfirmationTest::handle_message, this));
    ASSERT_TRUE(write_block(*client, 0, 'a'));
    read_repeatedly();
  }

  void handle_message(const InterceptedMessage& message) {
    const bool is_query = message.is_request && message.method_id == methods::kConfirmSession.id;
    const bool is_barrier =
        message.is_request && message.method_id == methods::kRenewSession.id &&
        parse_message<proto::RenewSessionRequest>(to_bytes(message.request_body))
            ->is_confirmation();
    if (message.method_id == methods::kCommit.id && !message.is_request && !message.error) {
      leader = message.server_host;
    }
    barrier_count += is_barrier ? 1 : 0;
    if (is_query) {
      ++query_counts[message.server_host];
    }
    if (const bool is_renewal = message.method_id == methods::kRenewSession.id;
        !message.is_request && (is_renewal || message.method_id == methods::kConfirmSession.id) &&
        reply_delay > 0s) {
      cluster->get_client().spawn(deliver_later(message, reply_delay));
    } else if ((is_query && (holds_queries || silent_hosts.contains(message.server_host))) ||
               (is_barrier && holds_barriers)) {
      held_messages.push_back(message);
    } else {
      message.deliver();
    }
  }

  static Task<> deliver_later(InterceptedMessage message, Duration delay) {
    co_await sleep_for(delay);
    message.deliver();
  }

  // Resets the counts first.
  void read_repeatedly() {
    query_counts.clear();
    barrier_count = 0;
    for (size_t index = 0; index < kReadCount; ++index) {
      ASSERT_EQ(read_block(*client, 0), make_block('a'));
    }
  }

  void expect_one_round_trip_for_each_read() {
    read_repeatedly();
    EXPECT_EQ(barrier_count, 0);
    EXPECT_EQ(query_counts.size(), kQuorumSize);
    for (const auto& [host, query_count] : query_counts) {
      EXPECT_EQ(query_count, kReadCount) << host;
    }
  }

  nbd::Client* client = nullptr;
  std::string leader;
  std::map<std::string, size_t> query_counts;  // By replica.
  size_t barrier_count = 0;
  Duration reply_delay{};  // Of renewals and confirmations.
  bool holds_queries = false;
  bool holds_barriers = false;
  std::set<std::string> silent_hosts;  // The queries to these are held.
  std::vector<InterceptedMessage> held_messages;
  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_F(EpochConfirmationTest, AReadAsksOneQuorumDirectly) { expect_one_round_trip_for_each_read(); }

TEST_F(EpochConfirmationTest, VolumesShareOneThatIsSentAfterTheirReadsHaveArrived) {
  std::vector<nbd::Client*> clients;
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kMiB)));
    clients.push_back(&connect(attach_volume(name)));
  }
  read_repeatedly();
  holds_queries = true;
  std::vector<const Reply*> replies;
  for (nbd::Client* other_client : clients) {
    replies.push_back(&start_request(*other_client, nbd::Command::kRead, 0, kBlockSize));
    run_for(1ms);
  }
  const auto count_replies = [&] {
    return std::ranges::count_if(replies, [](const Reply* reply) { return reply->has_value(); });
  };
  for (const int reply_count : {0, 1}) {
    ASSERT_EQ(held_messages.size(), kQuorumSize);
    EXPECT_EQ(count_replies(), reply_count);
    for (const InterceptedMessage& message : std::exchange(held_messages, {})) {
      message.deliver();
    }
    run_for(2ms);
  }
  EXPECT_TRUE(held_messages.empty());
  EXPECT_EQ(count_replies(), 3);
}

TEST_F(EpochConfirmationTest, LateReportsConfirmNoLaterRead) {
  holds_queries = true;
  ASSERT_EQ(read_block(*client, 0), make_block('a'));
  const std::vector<InterceptedMessage> late_queries = std::exchange(held_messages, {});
  holds_barriers = true;
  const Reply& reply = start_request(*client, nbd::Command::kRead, 0, kBlockSize);
  run_for(1ms);
  for (const InterceptedMessage& message : late_queries) {
    message.deliver();
  }
  run_for(20ms);
  EXPECT_FALSE(reply);
  holds_barriers = false;
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(EpochConfirmationTest, OneReportLessThanAQuorumConfirmsNothing) {
  expect_one_round_trip_for_each_read();
  query_counts.erase(leader);
  silent_hosts = {query_counts.begin()->first};
  holds_barriers = true;
  const Reply& reply = start_request(*client, nbd::Command::kRead, 0, kBlockSize);
  run_for(20ms);
  EXPECT_FALSE(reply);
  holds_barriers = false;
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(EpochConfirmationTest, ThreeSilentFollowersAreReplaced) {
  expect_one_round_trip_for_each_read();
  query_counts.erase(leader);
  for (const auto& [host, query_count] : query_counts) {
    silent_hosts.insert(host);
  }
  read_repeatedly();
  EXPECT_GT(barrier_count, 0);
  run_for(200ms);
  read_repeatedly();
  expect_one_round_trip_for_each_read();
}

TEST_F(EpochConfirmationTest, ShardThatIsSlowerThanTheReadLeaseOnlyDelaysReads) {
  nbd::Client& snapshot_client = connect(create_and_attach_snapshot("first"));
  reply_delay = 760ms;
  run_for(5s);
  for (nbd::Client* reader : {client, &snapshot_client}) {
    const Reply& reply = start_request(*reader, nbd::Command::kRead, 0, kBlockSize);
    run_for(4 * reply_delay);
    ASSERT_TRUE(reply && *reply);
    EXPECT_EQ(to_string_view((*reply)->get_bytes()), make_block('a'));
  }
}

// As with a leader of release 0.3.0, or one that the gateway cannot reach.
TEST_F(EpochConfirmationTest, WithoutTheLeadersReportReadsUseItsBarrier) {
  silent_hosts = {leader};
  read_repeatedly();
  EXPECT_EQ(barrier_count, kReadCount);
  EXPECT_LE(query_counts[leader], 2);
}

}  // namespace
}  // namespace caldera
