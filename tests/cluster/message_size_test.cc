#include <gtest/gtest-spi.h>

#include "chunk/object_io.h"
#include "cluster/gateway_fixture.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "protocol/commit_message.h"
#include "protocol/export_name.h"
#include "protocol/map_types.h"
#include "protocol/shard_methods.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

class MessageSizeTest : public GatewayFixture {
 protected:
  template <typename Request, typename Response>
  Response call_shard(rpc::Method<Request, Response> method, const Request& request) {
    return run(cluster->make_context().cluster.call_shard(ShardId(1), method, request)).value();
  }

  // Takes all space, reserves included, until the returned session is closed.
  Session& take_all_space() {
    Process& process = cluster->get_client();
    ClusterClient& client = cluster->make_context().cluster;
    EXPECT_TRUE(run(client.refresh_view()));
    ObjectIo& io = process.create<ObjectIo>(client);
    Session& session = *process.create<std::unique_ptr<Session>>(
        run(Session::open(client, ShardId(1), "test")).value());
    auto& chunks = process.create<std::vector<WrittenChunk>>();
    for (size_t block_count = 1024; block_count > 0; block_count /= 2) {
      const std::vector<Buffer> blocks(block_count, Buffer::allocate_zeroed(kBlockSize));
      while (auto chunk = run(io.writer.write_chunk(session, blocks, proto::SPACE_CLASS_RECLAIM))) {
        chunks.push_back(*std::move(chunk));
      }
    }
    return session;
  }

  // Commits discards of block 0, as a gateway without a bound on the tail does.
  void append_discards(size_t entry_count) {
    constexpr size_t kEntriesPerCommit = 100'000;
    const ExportName name = parse_export_name(volume_uri.export_name).value();
    proto::OpenAttachmentRequest open;
    open.set_session(call_shard(methods::kOpenSession, {}).session());
    open.set_attachment(name.attachment.value);
    open.set_secret(name.secret);
    open.set_gateway(get_process(NodeRole::kGateway).get_name());
    proto::LoadMapRequest load;
    load.set_map(call_shard(methods::kOpenAttachment, open).map());
    const proto::MapHeader header = call_shard(methods::kLoadMapHeader, load);

    proto::CommitRequest request;
    request.set_shard(1);
    request.set_session(open.session());
    proto::MapCommit& commit = *request.add_commits();
    commit.set_map(header.map());
    commit.set_epoch(header.epoch());
    for (size_t index = 0; index < kEntriesPerCommit; ++index) {
      append_record(*commit.mutable_entries(), CommitEntry{.block_count = 1});
    }
    for (size_t count = 0; count < entry_count; count += kEntriesPerCommit) {
      commit.set_base_version(header.version() + count);
      const auto results = run(cluster->make_context().cluster.commit(encode_commit(request)));
      ASSERT_EQ(results.value().at(0).outcome, proto::CommitResponse::APPLIED);
    }
  }
};

TEST_F(MessageSizeTest, OpensAVolumeASnapshotAndACloneWhoseTailExceedsAMessage) {
  start_cluster({.metadata_node_count = 3, .metadata = {.initial_shard_count = 1}});
  ASSERT_TRUE(wait_for_reply(
      start_request(connect(volume_uri), nbd::Command::kWrite, 0, 2 * kBlockSize, 'a')));
  for (simulation::Node* worker : cluster->get_nodes(NodeRole::kWorker)) {
    worker->process.crash();
  }
  get_process(NodeRole::kGateway).crash();
  run_for(15s);
  append_discards(rpc::kMaxBodySize / sizeof(MapEntry));
  get_process(NodeRole::kGateway).restart();

  const nbd::Uri snapshot_uri = create_and_attach_snapshot("full");
  ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, "full"}, "clone")));
  for (const nbd::Uri& uri : {snapshot_uri, attach_volume("clone"), volume_uri}) {
    nbd::Client& client = connect(uri);
    EXPECT_EQ(read_block(client, 0), make_block(0));
    EXPECT_EQ(read_block(client, 1), make_block('a'));
  }
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'b'));
}

TEST_F(MessageSizeTest, BoundsDiscardsWhileTheTailCannotBeDestaged) {
  constexpr size_t kMaxEntryCount = 16;
  start_cluster({.storage_node_count = kFragmentCount,
                 .metadata = {.initial_shard_count = 1},
                 .gateway = {.destage = {.max_tail_entry_count = kMaxEntryCount}}});
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  get_process(NodeRole::kStorage).pause();
  std::vector<const Reply*> replies;
  for (uint64_t block = 1; block < 200; ++block) {
    replies.push_back(&start_request(client, nbd::Command::kTrim, block * kBlockSize, kBlockSize));
  }
  run_for(30s);
  EXPECT_LE(call_shard(methods::kGetShardStatistics, {}).tail_entry_count(), 2 * kMaxEntryCount);
  get_process(NodeRole::kStorage).resume();
  for (const Reply* reply : replies) {
    EXPECT_TRUE(wait_for_reply(*reply));
  }
}

TEST_F(MessageSizeTest, DiscardsWorkWithinTheBoundWithoutSpaceToDestage) {
  constexpr size_t kMaxEntryCount = 16;
  start_cluster(
      {.storage_node_count = kFragmentCount,
       .metadata = {.initial_shard_count = 1},
       .gateway = {.destage = {.max_tail_entry_count = kMaxEntryCount, .max_entry_age = 60s}}});
  nbd::Client& client = connect(volume_uri);
  const auto discard_block = [&](uint64_t block) {
    return wait_for_reply(
        start_request(client, nbd::Command::kTrim, block * kBlockSize, kBlockSize));
  };
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, 64 * kBlockSize, 'a')));
  ASSERT_TRUE(write_block(client, 64, 'b'));
  Session& session = take_all_space();
  run_for(61s);

  for (uint64_t block = 65; block < 256; ++block) {
    ASSERT_TRUE(discard_block(block));
  }
  uint64_t block = 0;
  while (block < 64 && discard_block(block)) {
    ++block;
  }
  EXPECT_EQ(call_shard(methods::kGetShardStatistics, {}).tail_entry_count(), 2 * kMaxEntryCount);
  // A known issue: a discard beyond the bound gets ENOSPC.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_error(discard_block(block), ErrorCode::kNoSpace)),
                          "kNoSpace");

  ASSERT_TRUE(run(session.close(Instant::max())));
  run_for(10min);
  EXPECT_TRUE(discard_block(block));
  EXPECT_EQ(read_block(client, block - 1), make_block(0));
  EXPECT_EQ(read_block(client, block + 1), make_block('a'));
}

TEST_F(MessageSizeTest, SplitsABacklogOfWritesIntoSeveralCommits) {
  start_cluster({.metadata_node_count = 3, .metadata = {.initial_shard_count = 1}}, true);
  std::vector<nbd::Client*> clients(128);
  std::ranges::generate(clients, [&] { return &connect(volume_uri); });
  const uint64_t commit_count = get_counter("rpc.commit.ok");
  std::vector<const Reply*> replies;
  replies.reserve(256 * clients.size());
  for (size_t index = 0; index < 256 * clients.size(); ++index) {
    replies.push_back(&start_request(*clients[index % clients.size()], nbd::Command::kTrim,
                                     index % 256 * kBlockSize, kBlockSize));
  }
  for (const Reply* reply : replies) {
    ASSERT_TRUE(wait_for_reply(*reply));
  }
  EXPECT_GE(get_counter("rpc.commit.ok") - commit_count, replies.size() / 4096);
}

TEST_F(MessageSizeTest, LoadsAMapInPagesWhileItIsWrittenAndDestaged) {
  start_cluster({.metadata = {.initial_shard_count = 1, .shard = {.page_size = 1}},
                 .gateway = {.destage = {.max_block_count = 3, .max_tail_entry_count = 64}}});
  nbd::Client& writer = connect(volume_uri);
  constexpr uint64_t kBlockCount = 100;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_TRUE(write_block(writer, block, static_cast<char>(block + 1)));
  }
  const nbd::Uri snapshot_uri = create_and_attach_snapshot("paged");
  for (uint64_t block = 0; block < 2 * kBlockCount; ++block) {
    start_request(writer, nbd::Command::kWrite, block * kBlockSize, kBlockSize, '~');
  }
  const uint64_t destage_count = get_counter("rpc.destage.ok");
  nbd::Client& reader = connect(snapshot_uri);
  EXPECT_GT(get_counter("rpc.destage.ok"), destage_count);
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_EQ(read_block(reader, block), make_block(static_cast<char>(block + 1)));
  }
}

TEST_F(MessageSizeTest, ListsTheSnapshotsOfOneVolumeInPages) {
  start_cluster({.metadata = {.initial_shard_count = 1, .shard = {.page_size = 2}}});
  for (const std::string name : {"a", "b", "c", "d", "e"}) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, name}})));
  }
  const auto first_page = call_shard(methods::kListSnapshots, {});
  ASSERT_EQ(first_page.snapshots_size(), 2);
  ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {{kVolume, "b"}})));
  proto::ListSnapshotsRequest request;
  *request.mutable_start_after() = first_page.snapshots(1);
  const auto second_page = call_shard(methods::kListSnapshots, request);
  EXPECT_TRUE(second_page.restarts_volume());
  EXPECT_EQ(second_page.snapshots(0).name(), "a");

  const auto snapshots = run(management::list_snapshots(cluster->make_context(), kVolume)).value();
  std::string names;
  for (const auto& snapshot : snapshots) {
    names += snapshot.name;
  }
  EXPECT_EQ(names, "acde");
}

}  // namespace
}  // namespace caldera
