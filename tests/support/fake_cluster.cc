#include "support/fake_cluster.h"

namespace caldera {
namespace {

Session& open_session(Process& client, ClusterClient& cluster) {
  const auto ignore_renewal = [](const auto& /*renewal*/) {};
  auto session =
      client.run(Session::open(cluster, FakeCluster::kShard, client.get_name(), ignore_renewal))
          .value();
  return *client.create<std::unique_ptr<Session>>(std::move(session));
}

}  // namespace

FakeCluster::FakeCluster(FakeClusterOptions options)
    : simulator(options.seed),
      metadata(simulator.add_process("metadata")),
      client(simulator.add_process("client")),
      cluster_client(client.create<ClusterClient>(
          client.get_runtime(),
          ClusterClientOptions{.metadata_addresses = {metadata.process.get_address()}})),
      io(client.create<ObjectIo>(cluster_client)),
      session(open_session(client, cluster_client)) {
  for (uint32_t index = 0; index < options.node_count; ++index) {
    Process& process = simulator.add_process(fmt::format("storage{}", index));
    nodes.emplace_back(process, make_node_id(HostId(index + 1), 1), options.node_capacity_bytes);
    proto::StorageNodeInfo& info = *metadata.view.add_storage_nodes();
    info.set_id(nodes.back().id.value);
    info.set_name(process.get_name());
    info.set_rack(fmt::format("rack{}", index % options.rack_count));
    info.set_address(format_address(process.get_address()));
    info.set_is_up(true);
  }
  metadata.before_view_request = [this] {
    for (const FakeStorageNode& node : nodes) {
      *get_node_info(node.id).mutable_space() = node.get_space();
    }
  };
  refresh_view();
}

proto::StorageNodeInfo& FakeCluster::get_node_info(NodeId node) {
  return *metadata.view.mutable_storage_nodes(get_host_id(node).value - 1);
}

void FakeCluster::refresh_view() { CALDERA_ASSERT(run(cluster_client.refresh_view()).has_value()); }

Segment FakeCluster::create_segment(std::span<const Buffer> blocks) {
  const Segment segment{
      .id = session.reserve_object().get_id(),
      .placement =
          client.execute([&] { return io.nodes.choose_placement(proto::SPACE_CLASS_USER); })
              .value(),
      .block_count = static_cast<uint32_t>(blocks.size())};
  const Buffer cells = Buffer::allocate(kFragmentCount * kCellSize);
  Stripe stripe;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    stripe[index] = cells.data() + index * kCellSize;
  }
  for (const Buffer& block : blocks) {
    CALDERA_ASSERT(block.size() == kBlockSize);
    copy_bytes(block.get_bytes(), cells.get_bytes());
    encode_stripe(stripe, kCellSize);
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      get_node(segment.placement[index]).fragments[{segment.id, kShard, index}] +=
          to_string_view({stripe[index], kCellSize});
    }
  }
  return segment;
}

uint64_t FakeCluster::get_read_count() const {
  uint64_t read_count = 0;
  for (const FakeStorageNode& node : nodes) {
    read_count += node.read_count;
  }
  return read_count;
}

}  // namespace caldera
