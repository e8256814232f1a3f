#include <gtest/gtest.h>

#include "rpc/tls_network.h"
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

}  // namespace
}  // namespace caldera::rpc
