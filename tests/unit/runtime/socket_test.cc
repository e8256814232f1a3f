#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/counters.h"
#include "base/units.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_network.h"
#include "runtime/uring/socket_stream.h"

namespace caldera {
namespace {

Task<> sleep_briefly() { co_await sleep_for(20ms); }

Task<Result<std::string>> read_text(Stream& stream, size_t length) {
  std::string text(length, '\0');
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(std::as_writable_bytes(std::span(text))));
  co_return text;
}

void write_text(Stream& stream, std::string_view text) {
  stream.write(Buffer::copy_from(to_bytes(text)));
}

class SocketTest : public testing::Test {
 protected:
  struct Pair {
    std::unique_ptr<Stream> client;
    std::unique_ptr<Stream> server;
  };

  Pair connect_pair() {
    auto client = loop->run(network.connect(listener->get_address())).value();
    return {std::move(client), loop->run(listener->accept()).value()};
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create({.source_host = "127.0.0.9"}).value();
  uring::SocketNetwork& network = dynamic_cast<uring::SocketNetwork&>(loop->get_network());
  std::unique_ptr<Listener> listener = network.listen({"127.0.0.1", 0}).value();
};

TEST(AddressTest, RequiresAHostAndBracketsAroundIpv6) {
  EXPECT_EQ(parse_address("[::1]:80").value(), (Address{"::1", 80}));
  for (const char* text : {"::1", "fe80::1:7500", "[]:80", ":80", "host", "host:65536"}) {
    EXPECT_TRUE(has_error(parse_address(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST_F(SocketTest, UsesSourceHost) {
  EXPECT_TRUE(connect_pair().server->get_peer_name().starts_with("127.0.0.9:"));
}

TEST_F(SocketTest, TimeoutWithoutAReceiveIsNoCloseByThePeer) {
  const Pair pair = connect_pair();
  const int descriptor = dynamic_cast<uring::SocketStream&>(*pair.server).get_descriptor();
  const int timeout_ms = 100;
  ASSERT_EQ(::setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(int)), 0);
  const std::string data(64 * kKiB, 'x');  // The client reads nothing, so its window closes.
  while (::send(descriptor, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0) {
  }
  while (pair.server->get_peer_state() == Stream::PeerState::kOpen) {
    loop->run(sleep_briefly());
  }
  EXPECT_FALSE(pair.server->is_closed_by_peer());
  EXPECT_FALSE(loop->run(read_text(*pair.server, 1)));
  EXPECT_FALSE(pair.server->is_closed_by_peer());
}

TEST_F(SocketTest, ResolvesHostName) {
  EXPECT_TRUE(loop->run(network.connect({"localhost", listener->get_address().port})));
}

TEST_F(SocketTest, ConnectsToSecondAddressWhenFirstDropsPackets) {
  // A listener whose accept queue is full drops SYN packets.
  uring::SocketAddress first = uring::convert_numeric_address({"127.0.0.1", 0})->front();
  const FileDescriptor full_listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(::bind(full_listener.get_value(), first.get_pointer(), first.length), 0);
  ASSERT_EQ(::listen(full_listener.get_value(), 0), 0);
  ASSERT_EQ(::getsockname(full_listener.get_value(), first.get_pointer(), &first.length), 0);
  const auto queued_stream = loop->run(network.connect(uring::convert_to_address(first))).value();

  const auto second = uring::convert_numeric_address(listener->get_address())->front();
  const FileDescriptor socket = loop->run(network.connect_any_socket({first, second})).value();
  uring::SocketAddress peer;
  ASSERT_EQ(::getpeername(socket.get_value(), peer.get_pointer(), &peer.length), 0);
  EXPECT_EQ(uring::convert_to_address(peer), listener->get_address());
}

TEST_F(SocketTest, HostAcknowledgesOutputBeforeAcceptUntilItsBufferIsFull) {
  const auto client = loop->run(network.connect(listener->get_address())).value();
  write_text(*client, "request");
  loop->run(client->wait_writable(0));
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (!client->is_output_acknowledged()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::yield();
  }
  write_text(*client, std::string(48 * kMiB, 'x'));
  loop->run(client->wait_writable(48 * kMiB - 1));
  EXPECT_FALSE(client->is_output_acknowledged());
}

TEST_F(SocketTest, AbortiveCloseResetsTheConnection) {
  auto [client, server] = connect_pair();
  client->enable_abortive_close();
  client.reset();
  EXPECT_EQ(loop->run(read_text(*server, 1)).error().message,
            std::generic_category().message(ECONNRESET));
}

TEST_F(SocketTest, ReleasesAddressOnListenerDestruction) {
  const Address address = listener->get_address();
  EXPECT_FALSE(network.listen(address));
  EXPECT_FALSE(loop->run(run_until_deadline(listener->accept(), get_time() + 1ms)));
  listener = nullptr;
  listener = network.listen(address).value();
}

TEST_F(SocketTest, KeepsUnreadInputInKernelAndHandlesShortWrites) {
  const auto [client, server] = connect_pair();
  std::string expected;
  for (size_t index = 0; expected.size() < 48 * kMiB; ++index) {
    const std::string piece(index * 7 % 20000 + 1, static_cast<char>(index));
    write_text(*client, piece);
    expected += piece;
  }
  const uint64_t received_bytes = read_counters().at("network_bytes_received");
  loop->run(sleep_briefly());
  EXPECT_GT(client->get_queued_bytes(), 0);
  EXPECT_EQ(read_counters().at("network_bytes_received"), received_bytes);
  EXPECT_TRUE(loop->run(read_text(*server, expected.size())) == expected);
  loop->run(client->wait_writable(0));
}

TEST_F(SocketTest, DeliversLastBytesBeforeEnd) {
  auto [client, server] = connect_pair();
  write_text(*client, "last");
  client = nullptr;
  loop->run(sleep_briefly());
  EXPECT_EQ(loop->run(read_text(*server, 4)).value(), "last");
  EXPECT_TRUE(has_error(loop->run(read_text(*server, 1)), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, WakesBlockedWriterWhenPeerCloses) {
  auto [client, server] = connect_pair();
  client->write(Buffer::allocate_zeroed(48 * kMiB));
  loop->run(sleep_briefly());
  server = nullptr;
  loop->run(client->wait_writable(0));
  EXPECT_TRUE(has_error(loop->run(read_text(*client, 1)), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, ServesMoreConnectionsThanCompletionQueueHolds) {
  std::vector<Pair> pairs(400);
  std::ranges::generate(pairs, [&] { return connect_pair(); });
  for (const std::string_view text : {"one", "two", "six"}) {
    for (const Pair& pair : pairs) {
      write_text(*pair.client, text);
    }
    for (const Pair& pair : pairs) {
      ASSERT_EQ(loop->run(read_text(*pair.server, 3)).value(), text);
    }
  }
}

TEST_F(SocketTest, MovesStreamWithUnreadInputToAnotherThread) {
  auto [client, server] = connect_pair();
  write_text(*client, "first second");
  ASSERT_TRUE(loop->run(read_text(*server, 6)));
  write_text(*server, "before ");
  DetachedStream detached = loop->run(server->detach()).value();
  server = nullptr;
  const std::jthread thread([&] {
    const auto other_loop = EventLoop::create().value();
    const std::unique_ptr<Stream> stream = detached(other_loop->get_network());
    write_text(*stream, other_loop->run(read_text(*stream, 12)).value());
  });
  write_text(*client, " third");
  EXPECT_EQ(loop->run(read_text(*client, 19)).value(), "before second third");
}

TEST_F(SocketTest, WorkersKeepTheOrderOfOutputThroughShortWrites) {
  network.create_worker_pool(3, /*min_utilization=*/0);
  const auto [client, server] = connect_pair();
  const uint64_t initial_job_count = read_counters().at("offloaded_jobs");
  std::string expected;
  for (size_t index = 0; expected.size() < 48 * kMiB; ++index) {
    const std::string piece(index * 7 % 20000 + 1, static_cast<char>(index));
    copy_bytes(to_bytes(piece), client->append_output(piece.size()));
    client->flush();
    expected += piece;
  }
  EXPECT_EQ(client->get_queued_bytes(), expected.size());
  loop->run(sleep_briefly());
  EXPECT_TRUE(loop->run(read_text(*server, expected.size())) == expected);
  loop->run(client->wait_writable(0));
  EXPECT_GE(read_counters().at("offloaded_jobs"), initial_job_count + 48);
}

TEST_F(SocketTest, AWorkersSendOutlivesItsStream) {
  network.create_worker_pool(1, /*min_utilization=*/0);
  auto [client, server] = connect_pair();
  write_text(*client, "last");
  client->flush();
  client = nullptr;
  EXPECT_EQ(loop->run(read_text(*server, 4)).value(), "last");
  EXPECT_TRUE(has_error(loop->run(read_text(*server, 1)), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, AWorkersFailedSendEndsTheStream) {
  network.create_worker_pool(1, /*min_utilization=*/0);
  auto [client, server] = connect_pair();
  server = nullptr;
  client->write(Buffer::allocate_zeroed(48 * kMiB));
  loop->run(client->wait_writable(0));
  EXPECT_TRUE(has_error(client->peek_input(), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, DeferredInputIsReadOnlyAtItsPolls) {
  uring::InputPoller& poller = network.create_input_poller();
  auto [client, server] = connect_pair();
  server = loop->run(server->detach()).value()(network);
  write_text(*client, "first");
  EXPECT_EQ(loop->run(read_text(*server, 5)).value(), "first");

  const Instant end_time = get_time() + 50ms;
  poller.defer_input(end_time, 1h);
  write_text(*client, "second");
  EXPECT_EQ(loop->run(read_text(*server, 6)).value(), "second");
  EXPECT_GE(get_time(), end_time);

  poller.defer_input(get_time() + 1h, 1ms);
  write_text(*client, "third");
  client = nullptr;
  EXPECT_EQ(loop->run(read_text(*server, 5)).value(), "third");
  EXPECT_TRUE(has_error(loop->run(read_text(*server, 1)), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, ServesUnixSocket) {
  const Address address{fmt::format("{}caldera-{}.sock", testing::TempDir(), getpid())};
  listener = network.listen(address).value();
  const auto [client, server] = connect_pair();
  write_text(*client, "unix");
  EXPECT_EQ(loop->run(read_text(*server, 4)).value(), "unix");
  EXPECT_FALSE(network.listen(address));
  listener = nullptr;
  EXPECT_TRUE(has_error(loop->run(network.connect(address)), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace caldera
