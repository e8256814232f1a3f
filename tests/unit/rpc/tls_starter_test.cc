#include <gtest/gtest.h>

#include "base/units.h"
#include "rpc/tls_network.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_network.h"
#include "support/simulator.h"

namespace caldera::rpc {
namespace {

Task<> send_greeting(Process& server, TlsStarter start_tls) {
  const auto listener = server.get_runtime().network.listen(server.get_address()).value();
  const auto stream = start_tls((co_await listener->accept()).value(), {});
  stream->write(Buffer::copy_from(to_bytes("x")));
  std::byte reply{};
  std::ignore = co_await stream->read_exactly({&reply, 1});
}

Task<Status> receive_greeting(Process& client, Address address, TlsStarter start_tls,
                              TlsServerRequirements requirements) {
  CO_ASSIGN_OR_RETURN(auto transport, co_await client.get_runtime().network.connect(address));
  const auto stream = start_tls(std::move(transport), requirements);
  std::byte greeting{};
  co_return co_await stream->read_exactly({&greeting, 1});
}

TEST(TlsStarterTest, ClientRefusesARevokedGateway) {
  const Credentials authority = generate_authority().value();
  const std::vector<std::string> hosts = {"server"};
  const Credentials gateway = issue_credentials(authority, "name", Role::kGateway, hosts).value();
  for (const bool is_revoked : {false, true}) {
    Simulator simulator(1);
    Process& server = simulator.add_process("server");
    Process& client = simulator.add_process("client");
    server.spawn(send_greeting(server, create_server_tls_starter(gateway).value()));
    simulator.run_for(1ms);
    TlsServerRequirements requirements{.host = "server"};
    if (is_revoked) {
      requirements.revocations.serial_numbers = {read_identity(gateway).value().serial_number};
    }
    const TlsStarter start_tls = create_client_tls_starter(authority.certificate).value();
    EXPECT_EQ(client.run(receive_greeting(client, server.get_address(), start_tls, requirements))
                  .has_value(),
              !is_revoked);
  }
}

Task<Status> send_and_verify(Stream& stream, std::string expected) {
  for (size_t offset = 0, size = 1; offset < expected.size(); offset += size) {
    size = offset % 40'000 + 1;
    stream.write(Buffer::copy_from(to_bytes(std::string_view(expected).substr(offset, size))));
  }
  std::string received(expected.size(), 0);
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(std::as_writable_bytes(std::span(received))));
  EXPECT_TRUE(received == expected);
  co_return Status();
}

TEST(TlsStarterTest, WorkersEncryptWhileTheLoopDecrypts) {
  const Credentials authority = generate_authority().value();
  const std::vector<std::string> hosts = {"server"};
  const Credentials gateway = issue_credentials(authority, "name", Role::kGateway, hosts).value();
  const auto loop = EventLoop::create().value();
  auto& network = dynamic_cast<uring::SocketNetwork&>(loop->get_network());
  network.create_worker_pool(2, /*min_utilization=*/0);
  const auto listener = network.listen({"127.0.0.1", 0}).value();
  const auto client =
      create_client_tls_starter(authority.certificate)
          .value()(loop->run(network.connect(listener->get_address())).value(), {.host = "server"});
  const auto server =
      create_server_tls_starter(gateway).value()(loop->run(listener->accept()).value(), {});
  std::string data(16 * kMiB, 0);
  std::ranges::generate(data, [index = 0] mutable { return static_cast<char>(++index % 251); });
  std::vector<Task<Status>> transfers;
  transfers.push_back(send_and_verify(*client, data));
  transfers.push_back(send_and_verify(*server, data));
  EXPECT_TRUE(loop->run(run_all(std::move(transfers))));
}

}  // namespace
}  // namespace caldera::rpc
