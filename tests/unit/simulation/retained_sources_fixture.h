#pragma once

#include "management/attachments.h"
#include "management/status.h"
#include "management/volumes.h"
#include "simulation/cluster.h"
#include "simulation/nbd_requests.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management::sources_test {

using simulation::MonitoredDisk;
using simulation::Node;

// Scattered writes of this many blocks make a run that has pages.
inline constexpr uint32_t kWriteCount = 200;
inline constexpr uint32_t kBlockCount = 4096;
inline constexpr uint32_t kBufferBlockCount = 256;
inline constexpr Duration kProvisionalPeriod = 1min;
inline constexpr Duration kUnconfirmedPeriod = 5min;

struct Substitution {
  bool is_blank;  // Otherwise the substitutes are old copies.
  uint32_t node_count;
  uint32_t substitute_count;
  FormatVersion format_version = kNewestFormatVersion;
  size_t max_source_table_bytes = ShardOptions().max_source_table_bytes;
};

class RetainedSourcesTest : public testing::TestWithParam<Substitution> {
 protected:
  struct Volume {
    nbd::Uri uri;
    std::map<uint32_t, Buffer> blocks;
  };

  RetainedSourcesTest() {
    EXPECT_THAT(client.run(cluster.wait_until_ready()), is_success());
    for (Node* const node : nodes) {
      spare_disks.push_back(GetParam().is_blank ? node->monitored_disk->make_blank_image()
                                                : node->monitored_disk->save_image());
    }
    // An old copy is recognized by a fragment that it lacks.
    create_volume("marker");
    for (uint32_t index = 0; index < 8; ++index) {
      write_blocks("marker", index * 64, 64);
    }
    create_volume("a");
  }

  template <typename Result, typename... Parameters>
  Result run(Task<Result> (*operation)(Context, Parameters...),
             std::type_identity_t<Parameters>... arguments) {
    return client.run(operation(cluster.make_context(), std::move(arguments)...));
  }

  void create_volume(const std::string& name) {
    ASSERT_THAT(run(create_volumes, {name}, kBlockCount * kBlockSize), is_success());
    attach_volume(name);
  }

  void attach_volume(const std::string& name) {
    volumes[name].uri = nbd::parse_uri(run(attach_volumes, {name}, {}).value().front().uri).value();
  }

  Task<Result<Buffer>> send_request(std::string name, nbd::Command command, uint32_t first_block,
                                    uint32_t block_count, Buffer data) {
    CO_ASSIGN_OR_RETURN(const auto connection,
                        co_await simulation::connect_with_retries(client.get_runtime().network,
                                                                  volumes.at(name).uri));
    co_return co_await connection->call(command, uint64_t{first_block} * kBlockSize,
                                        block_count * kBlockSize, std::move(data));
  }

  Result<Buffer> call_volume(const std::string& name, nbd::Command command, uint32_t first_block,
                             uint32_t block_count, Buffer data = {}) {
    std::optional<Result<Buffer>>& reply = replies.emplace_back();
    client.spawn(store_result(
        send_request(name, command, first_block, block_count, std::move(data)), reply));
    cluster.run_until([&] { return reply.has_value(); }, 30s);
    return reply.value_or(make_error(ErrorCode::kTimeout, "no reply"));
  }

  void write_blocks(const std::string& name, uint32_t first_block, uint32_t block_count) {
    const Buffer data = simulator.get_random().draw_buffer(size_t{block_count} * kBlockSize);
    ASSERT_THAT(call_volume(name, nbd::Command::kWrite, first_block, block_count, data),
                is_success());
    for (uint32_t index = 0; index < block_count; ++index) {
      volumes[name].blocks[first_block + index] =
          data.get_slice(size_t{index} * kBlockSize, kBlockSize);
    }
  }

  void write_scattered_blocks(const std::string& name, uint32_t count = kWriteCount) {
    for (; count > 0; --count) {
      write_blocks(name, simulator.get_random().draw_below(kBlockCount), 1);
    }
  }

  // Restarts the first `substitute_count` nodes on their spare disks.
  void swap_disks() {
    for (uint32_t index = 0; index < GetParam().substitute_count; ++index) {
      spare_disks[index] = nodes[index]->swap_disk(std::move(spare_disks[index]));
    }
  }

  void restart_nodes(NodeRole role) {
    for (Node* const node : cluster.get_nodes(role)) {
      node->process.restart();
    }
  }

  // The gateway's buffer must not supply the blocks afterwards.
  void return_disks() {
    swap_disks();
    restart_nodes(NodeRole::kGateway);
    simulator.run_for(5s);
  }

  uint64_t count_calls(std::string_view method) {
    const auto& counters = cluster.get_report().get_counters();
    const auto counter = counters.find(fmt::format("rpc.{}.ok", method));
    return counter == counters.end() ? 0 : counter->second;
  }

  void expect_intact(const std::string& name) {
    for (const auto& [block, expected] : volumes.at(name).blocks) {
      const Result<Buffer> data = call_volume(name, nbd::Command::kRead, block, 1);
      ASSERT_THAT(data, is_success()) << "block " << block;
      ASSERT_TRUE(std::ranges::equal(data->get_bytes(), expected.get_bytes())) << "block " << block;
    }
  }

  // Reads `name` from the sources, and again after the repair.
  void expect_recovery(const std::string& name) {
    worker.crash();
    return_disks();
    expect_intact(name);
    worker.restart();
    simulator.run_for(40s);
    EXPECT_THAT(run(get_status).problems, testing::IsEmpty());
    restart_nodes(NodeRole::kGateway);
    expect_intact(name);
  }

  simulation::Cluster cluster{
      1,
      {.storage_node_count = GetParam().node_count,
       .rack_count = GetParam().node_count,
       .gateway_count = 1,
       .disk = {.size = 32 * kMiB},
       .metadata = {.initial_shard_count = 2,
                    .cluster = {.initial_format_version = GetParam().format_version,
                                .provisional_period = kProvisionalPeriod,
                                .unconfirmed_period = kUnconfirmedPeriod},
                    .shard = {.max_source_table_bytes = GetParam().max_source_table_bytes}},
       .gateway = {.write_buffer_size = kBufferBlockCount * kBlockSize,
                   .read_cache_size = 0,
                   .idle_volume_timeout = 1h}}};
  Simulator& simulator = cluster.get_simulator();
  Process& client = cluster.get_client();
  Process& worker = cluster.get_node(NodeRole::kWorker, 0).process;
  std::vector<Node*> nodes = cluster.get_nodes(NodeRole::kStorage);
  std::vector<MonitoredDisk::Image> spare_disks;
  std::map<std::string, Volume> volumes;
  std::deque<std::optional<Result<Buffer>>> replies;
};

// Workers move data that is readable on old copies.
class StoredSourcesTest : public RetainedSourcesTest {
 protected:
  // Both copies of each disk hold the data that is written before this call.
  void copy_disks() {
    simulator.run_for(1s);
    for (size_t index = 0; index < nodes.size(); ++index) {
      spare_disks[index] = nodes[index]->monitored_disk->save_image();
    }
    write_blocks("marker", 1024, 64);
  }

  // No disk lacks a referenced fragment afterwards, and the provisional period has ended.
  void run_on_old_copies() {
    copy_disks();
    swap_disks();
    simulator.run_for(10s);
    ASSERT_THAT(run(detach_volumes, {"marker"}), is_success());
    ASSERT_THAT(run(delete_volumes, {"marker"}), is_success());
    simulator.run_for(kProvisionalPeriod);
  }
};

}  // namespace caldera::management::sources_test
