#include "cluster/gateway_fixture.h"

#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"

namespace caldera {

void GatewayFixture::TearDown() {
  if (cluster) {
    EXPECT_EQ(cluster->get_report().get_violation(), std::nullopt);
  }
}

void GatewayFixture::start_cluster(simulation::ClusterConfiguration configuration, bool is_shared) {
  configuration.gateway.read_cache_size = read_cache_size;
  cluster.emplace(1, std::move(configuration), simulator_options);
  ASSERT_TRUE(run(cluster->wait_until_ready()));
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {kVolume}, kMiB)));
  volume_uri = attach_volume(kVolume, is_shared);
}

nbd::Uri GatewayFixture::attach_volume(const std::string& name, bool is_shared) {
  const auto attachments = run(management::attach_volumes(
      cluster->make_context(), {name},
      {.gateway = get_process(NodeRole::kGateway).get_name(), .is_shared = is_shared}));
  return nbd::parse_uri(attachments.value().front().uri).value();
}

nbd::Uri GatewayFixture::create_and_attach_snapshot(const std::string& snapshot) {
  const std::vector<management::SnapshotName> names = {{kVolume, snapshot}};
  EXPECT_TRUE(run(management::create_snapshots(cluster->make_context(), names)));
  const auto attachments = run(management::attach_snapshots(
      cluster->make_context(), names, {.gateway = get_process(NodeRole::kGateway, 1).get_name()}));
  return nbd::parse_uri(attachments.value().front().uri).value();
}

nbd::Client& GatewayFixture::connect(const nbd::Uri& uri) {
  Process& process = cluster->get_client();
  auto client = run(simulation::connect_with_retries(process.get_runtime().network, uri));
  return *process.create<std::unique_ptr<nbd::Client>>(std::move(client).value());
}

const GatewayFixture::Reply& GatewayFixture::start_request(nbd::Client& client,
                                                           nbd::Command command, uint64_t offset,
                                                           uint32_t length, char value) {
  Buffer data;
  if (command == nbd::Command::kWrite) {
    data = Buffer::copy_from(to_bytes(std::string(length, value)));
  }
  Reply& reply = cluster->get_client().create<Reply>();
  cluster->get_client().spawn(
      store_result(client.call(command, offset, length, std::move(data)), reply));
  return reply;
}

const Result<Buffer>& GatewayFixture::wait_for_reply(const Reply& reply) {
  cluster->run_until([&] { return reply.has_value(); }, 60s);
  return reply.value();
}

const Result<Buffer>& GatewayFixture::write_block(nbd::Client& client, uint64_t block, char value) {
  return wait_for_reply(
      start_request(client, nbd::Command::kWrite, block * kBlockSize, kBlockSize, value));
}

std::string GatewayFixture::read_block(nbd::Client& client, uint64_t block) {
  const Result<Buffer>& data =
      wait_for_reply(start_request(client, nbd::Command::kRead, block * kBlockSize, kBlockSize));
  return data ? std::string(to_string_view(data->get_bytes())) : data.error().message;
}

uint64_t GatewayFixture::get_counter(const std::string& name) {
  const simulation::CounterMap& counters = cluster->get_report().get_counters();
  return counters.contains(name) ? counters.at(name) : 0;
}

}  // namespace caldera
