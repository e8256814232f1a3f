#pragma once

#include <gtest/gtest.h>

#include "nbd/server.h"
#include "unit/nbd/memory_device.h"
#include "unit/nbd/test_client.h"

namespace caldera::nbd {

inline constexpr std::string_view kExportName = "secret";
inline constexpr uint64_t kDiskSize = 40 * kMiB;

// A server with the single export kExportName.
class ServerFixture : public testing::Test {
 protected:
  ServerFixture() { server.spawn(accept_connections()); }

  TestClient connect_client() { return {user, server.get_address()}; }

  // Returns a client in the transmission phase.
  TestClient open_export(bool uses_extensions = false) {
    TestClient client = connect_client();
    client.exchange_greeting();
    if (uses_extensions) {
      client.call_option(Option::kStructuredReply);
      client.select_context(kExportName, kAllocationContextName);
    }
    EXPECT_EQ(client.select_export(kExportName).back().type, OptionReply::kAck);
    return client;
  }

  MemoryDisk disk{kDiskSize};
  Duration open_latency{};
  ConnectionLimits limits;
  std::vector<Status> outcomes;  // Of the connections that have ended.
  Simulator simulator{1};
  Process& server = simulator.add_process("server");
  Process& user = simulator.add_process("user");

 private:
  Task<Result<std::unique_ptr<BlockDevice>>> open_device(std::string name) {
    co_await sleep_for(open_latency);
    if (name != kExportName) {
      co_return make_error(ErrorCode::kNotFound, "no such attachment");
    }
    co_return std::make_unique<MemoryDevice>(disk);
  }

  Task<Status> serve_stream(Stream& stream) {
    CO_ASSIGN_OR_RETURN(Handshake handshake, co_await begin_handshake(stream));
    co_return co_await serve_connection(
        stream, std::move(handshake), [this](std::string name) { return open_device(name); },
        limits);
  }

  Task<> record_outcome(std::unique_ptr<Stream> stream) {
    outcomes.push_back(co_await serve_stream(*stream));
  }

  Task<> accept_connections() {
    const auto listener = server.get_runtime().network.listen(server.get_address()).value();
    TaskScope connections;
    while (auto stream = co_await listener->accept()) {
      connections.spawn(record_outcome(*std::move(stream)));
    }
  }
};

}  // namespace caldera::nbd
