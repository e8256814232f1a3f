// Credentials, and RPC through TLS on real sockets.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/counters.h"
#include "base/scope_exit.h"
#include "rpc/builtin_methods.h"
#include "rpc/tls_network.h"
#include "rpc/tls_stream.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_network.h"
#include "unit/rpc/test_methods.h"

namespace caldera::rpc {
namespace {

using Response = Result<Received<Message>>;

class TlsTest : public testing::Test {
 protected:
  void SetUp() override {
    server.handle(kEcho, [this](Received<Message> request) {
      ++request_count;
      return echo_request(std::move(request));
    });
    ASSERT_TRUE(server.listen({"127.0.0.1", 0}));
  }

  std::unique_ptr<TlsNetwork> make_network(const Credentials& issuer) {
    return TlsNetwork::create(loop->get_network(),
                              issue_credentials(issuer, "node", Role::kAdmin).value())
        .value();
  }

  // A client and a server with credentials of their own.
  struct Peer {
    Peer(TlsTest& test, Role role)
        : credentials(issue_credentials(test.authority, "peer", role).value()),
          network(TlsNetwork::create(test.loop->get_network(), credentials).value()),
          client({*network, test.loop->get_random()}),
          server({*network, test.loop->get_random()}) {}

    Revocations make_revocation() const { return {{read_identity(credentials)->serial_number}}; }

    Credentials credentials;
    std::unique_ptr<TlsNetwork> network;
    Client client;
    Server server;
  };

  Task<Response> call_echo(Client& client, size_t payload_size) {
    co_return co_await client.call(server.get_address(), kEcho, Message(),
                                   {make_pattern(payload_size)}, {.timeout = 60s});
  }

  void verify_concurrent_echoes() {
    Client client({*network, loop->get_random()});
    const std::vector<size_t> sizes{0, 100, 16352, 16384, 16385, 6 * kMiB, 1, 300 * kKiB, 4096};
    std::vector<Task<Response>> calls;
    calls.reserve(sizes.size());
    for (const size_t size : sizes) {
      calls.push_back(call_echo(client, size));
    }
    const std::vector<Response> responses = loop->run(wait_for_all(std::move(calls)));
    for (size_t index = 0; index < sizes.size(); ++index) {
      ASSERT_TRUE(responses[index]) << responses[index].error().message;
      EXPECT_TRUE(has_equal_bytes(responses[index]->payload, make_pattern(sizes[index])));
    }
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Credentials authority = generate_authority().value();
  std::unique_ptr<TlsNetwork> network = make_network(authority);
  int request_count = 0;
  Server server{{*network, loop->get_random()}};
};

TEST_F(TlsTest, TransfersConcurrentPayloadsAroundRecordBoundaries) { verify_concurrent_echoes(); }

TEST_F(TlsTest, WorkersEncryptWhileTheLoopDecrypts) {
  dynamic_cast<uring::SocketNetwork&>(loop->get_network())
      .create_worker_pool(3, /*min_utilization=*/0);
  const uint64_t initial_job_count = read_counters().at("offloaded_jobs");
  for (int round = 0; round < 10; ++round) {
    verify_concurrent_echoes();
  }
  EXPECT_GT(read_counters().at("offloaded_jobs"), initial_job_count);
}

TEST_F(TlsTest, AStreamMayBeDestroyedWhileAWorkerEncrypts) {
  dynamic_cast<uring::SocketNetwork&>(loop->get_network())
      .create_worker_pool(3, /*min_utilization=*/0);
  for (int round = 0; round < 50; ++round) {
    Client client({*network, loop->get_random()});
    ASSERT_TRUE(loop->run(call_echo(client, 1)));
    loop->run(run_until_deadline(call_echo(client, 100 * kKiB), get_time() + round * 5us));
  }
}

TEST_F(TlsTest, ContinuesAfterKeyUpdate) {
  Client client({*network, loop->get_random()});
  for (int record_index = 0; record_index < 66000; ++record_index) {
    ASSERT_TRUE(loop->run(call_echo(client, 0)));
  }
}

TEST_F(TlsTest, ClientRefusesServerOfAnotherCluster) {
  const auto foreign_network = make_network(generate_authority().value());
  Client client({*foreign_network, loop->get_random()});
  const Response response = loop->run(call_echo(client, 1));
  ASSERT_TRUE(has_error(response, ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::HasSubstr("certificate verify failed"));
  EXPECT_EQ(request_count, 0);
}

TEST_F(TlsTest, ServerRunsAMethodOnlyForItsRoles) {
  for (const Role role : {Role::kStorage, Role::kWorker}) {
    Peer peer(*this, role);
    EXPECT_TRUE(has_error(loop->run(call_echo(peer.client, 1)), ErrorCode::kPermissionDenied));
  }
  EXPECT_EQ(request_count, 0);
  for (const Role role : {Role::kGateway, Role::kMetadata, Role::kAdmin, Role::kNone}) {
    Peer peer(*this, role);
    EXPECT_TRUE(loop->run(call_echo(peer.client, 1)));
  }
}

TEST_F(TlsTest, ServerDropsADeniedNotificationAndDeniesAnUnlistedMethod) {
  constexpr Method<Message, Message> kUnlisted{99};
  server.handle(kUnlisted, echo_request);
  server.handle(kRecord, [](const Received<Message>& /*request*/) { ADD_FAILURE(); });
  Peer gateway(*this, Role::kGateway);
  gateway.client.notify(server.get_address(), kRecord, Message());
  EXPECT_TRUE(loop->run(call_echo(gateway.client, 1)));

  Peer admin(*this, Role::kAdmin);
  EXPECT_TRUE(has_error(loop->run(admin.client.call(server.get_address(), kUnlisted, Message())),
                        ErrorCode::kPermissionDenied));
}

TEST_F(TlsTest, ClientSendsNoRequestToAServerOfAnotherRoleOrARevokedOne) {
  for (const Role role : {Role::kWorker, Role::kStorage}) {
    for (const bool is_connected : {false, true}) {
      Peer caller(*this, Role::kAdmin);
      Peer callee(*this, role);
      callee.server.handle(kEcho, [](Received<Message> request) {
        ADD_FAILURE();
        return echo_request(std::move(request));
      });
      ASSERT_TRUE(callee.server.listen({"127.0.0.1", 0}));
      const Address address = callee.server.get_address();
      if (is_connected) {
        ASSERT_TRUE(loop->run(caller.client.call(address, kGetCounters, {})));
      }
      if (role == Role::kStorage) {
        caller.network->add_revocations(callee.make_revocation());
      }
      EXPECT_TRUE(has_error(loop->run(caller.client.call(address, kEcho, Message())),
                            ErrorCode::kUnavailable));
    }
  }
}

TEST_F(TlsTest, RevocationEndsOpenConnectionsAndRefusesNewOnes) {
  Peer other(*this, Role::kGateway);
  for (const Role role : {Role::kGateway, Role::kNone}) {
    Peer peer(*this, role);
    ASSERT_TRUE(loop->run(call_echo(peer.client, 1)));
    network->add_revocations(role == Role::kNone ? Revocations{.requires_role = true}
                                                 : peer.make_revocation());
    request_count = 0;
    EXPECT_FALSE(loop->run(call_echo(peer.client, 1)));
    EXPECT_FALSE(loop->run(call_echo(peer.client, 1)));
    EXPECT_EQ(request_count, 0);
    EXPECT_TRUE(loop->run(call_echo(other.client, 1)));
  }
}

TEST_F(TlsTest, ServerRefusesPlaintextClient) {
  Client client({loop->get_network(), loop->get_random()});
  const Response response = loop->run(call_echo(client, 1));
  ASSERT_TRUE(has_error(response, ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::Not(testing::HasSubstr("no response")));
  EXPECT_EQ(request_count, 0);
}

// Connects with a TLS context that accepts any server, so that only the server can refuse.
class UnverifiedNetwork final : public Network {
 public:
  UnverifiedNetwork(Network& transport, const Credentials* credentials) : transport_(transport) {
    if (credentials != nullptr) {
      const ParsedCredentials parsed = parse_credentials(*credentials).value();
      SSL_CTX_use_certificate(context_.get(), parsed.certificate.get());
      SSL_CTX_use_PrivateKey(context_.get(), parsed.private_key.get());
    }
    SSL_CTX_set_cert_cb(
        context_.get(),
        [](SSL* ssl, void* network) {
          static_cast<UnverifiedNetwork*>(network)->last_ssl = ssl;
          return 1;
        },
        this);
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return transport_.listen(address);
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override {
    CO_ASSIGN_OR_RETURN(auto stream, co_await transport_.connect(address));
    last_transport_stream = stream.get();
    co_return std::make_unique<TlsStream>(*context_, TlsStream::Side::kClient, std::move(stream));
  }

  Stream* last_transport_stream = nullptr;
  SSL* last_ssl = nullptr;

 private:
  Network& transport_;
  std::unique_ptr<SSL_CTX, OpensslDeleter<SSL_CTX_free>> context_{SSL_CTX_new(TLS_method())};
};

TEST_F(TlsTest, ServerAcceptsOnlyCertificatesOfItsCluster) {
  const Credentials own = issue_credentials(authority, "client", Role::kAdmin).value();
  const Credentials foreign =
      issue_credentials(generate_authority().value(), "client", Role::kAdmin).value();
  for (const Credentials* credentials :
       {&foreign, static_cast<const Credentials*>(nullptr), &own}) {
    UnverifiedNetwork client_network(loop->get_network(), credentials);
    Client client({client_network, loop->get_random()});
    EXPECT_EQ(loop->run(call_echo(client, 1)).has_value(), credentials == &own);
  }
  EXPECT_EQ(request_count, 1);
}

TEST_F(TlsTest, ServerSendsAlertForCorruptRecord) {
  const Credentials credentials = issue_credentials(authority, "client", Role::kAdmin).value();
  UnverifiedNetwork client_network(loop->get_network(), &credentials);
  Client client({client_network, loop->get_random()});
  ASSERT_TRUE(loop->run(call_echo(client, 1)));
  const std::string record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(0x20, 'x');
  client_network.last_transport_stream->write(Buffer::copy_from(to_bytes(record)));
  const Response response = loop->run(call_echo(client, 1));
  ASSERT_TRUE(has_error(response, ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::HasSubstr("bad record mac"));
}

TEST_F(TlsTest, ReaderReceivesTheErrorOfAFailedWrite) {
  const Credentials credentials = issue_credentials(authority, "client", Role::kAdmin).value();
  UnverifiedNetwork client_network(loop->get_network(), &credentials);
  Client client({client_network, loop->get_random()});
  ASSERT_TRUE(loop->run(call_echo(client, 1)));
  SSL_set_shutdown(client_network.last_ssl, SSL_SENT_SHUTDOWN);  // Makes SSL_write_ex() fail.
  const Response response = loop->run(call_echo(client, 1));
  ASSERT_TRUE(has_error(response, ErrorCode::kUnavailable));
  EXPECT_THAT(response.error().message, testing::HasSubstr("TLS write failed"));
}

TEST(CredentialsTest, LoadsFormattedFile) {
  const std::filesystem::path path = fmt::format("{}caldera-{}.pem", testing::TempDir(), getpid());
  const ScopeExit remove_file([&] { std::filesystem::remove(path); });
  EXPECT_TRUE(has_error(load_credentials(path), ErrorCode::kNotFound));
  const Credentials saved =
      issue_credentials(generate_authority().value(), "node", Role::kAdmin).value();
  std::ofstream(path) << format_credentials(saved);
  const Credentials loaded = load_credentials(path).value();
  EXPECT_EQ(loaded.private_key, saved.private_key);
  EXPECT_EQ(loaded.certificate, saved.certificate);
  EXPECT_EQ(loaded.authority_certificate, saved.authority_certificate);

  std::ofstream(path) << saved.private_key << saved.certificate;
  EXPECT_TRUE(has_error(load_credentials(path), ErrorCode::kInvalidArgument));
}

TEST(CredentialsTest, OnlyAuthorityIssuesCertificates) {
  const Credentials authority = generate_authority().value();
  const Credentials node = issue_credentials(authority, "node", Role::kAdmin).value();
  EXPECT_TRUE(
      has_error(issue_credentials(node, "other", Role::kAdmin), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_error(issue_credentials(authority, "", Role::kAdmin), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace caldera::rpc
