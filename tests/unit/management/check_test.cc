#include "management/check.h"

#include "chunk/object_io.h"
#include "management/attachments.h"
#include "management/drain.h"
#include "management/inventory_check.h"
#include "management/maintenance.h"
#include "management/rebalance.h"
#include "management/status.h"
#include "management/volumes.h"
#include "protocol/commit_message.h"
#include "protocol/export_name.h"
#include "protocol/history_methods.h"
#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr ShardId kShard(1);
constexpr uint32_t kChunkBlockCount = kDataFragmentCount;
constexpr std::byte kDataByte{0xa5};

Buffer make_filled_buffer(size_t size, std::byte value) {
  Buffer buffer = Buffer::allocate(size);
  std::ranges::fill(buffer.get_bytes(), value);
  return buffer;
}

using Counts = std::tuple<uint64_t, uint64_t, uint64_t>;

Counts get_counts(const CheckReport& report) {
  return {report.missing_fragment_count, report.corrupt_fragment_count,
          report.orphan_fragment_count};
}

class CheckTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(12);
    io_ = &get_client_process().create<ObjectIo>(get_client());
    session = get_client_process()
                  .create<std::unique_ptr<Session>>(
                      get_client_process().run(Session::open(get_client(), kShard, "test")).value())
                  .get();
    chunk = get_client_process().run(create_written_volume("vm")).value();
  }

  Task<Result<WrittenChunk>> write_chunk(uint32_t block_count = kChunkBlockCount) {
    return io_->writer.write_chunk(
        *session, {make_filled_buffer(size_t{block_count} * kBlockSize, kDataByte)},
        proto::SPACE_CLASS_USER);
  }

  // Creates a detached volume whose map references one new chunk.
  Task<Result<Chunk>> create_written_volume(std::string name) {
    CO_RETURN_IF_ERROR(co_await create_volumes(make_context(), {name}, kGiB));
    CO_ASSIGN_OR_RETURN(const auto attachments,
                        co_await attach_volumes(make_context(), {name}, {}));
    const std::string& uri = attachments.front().uri;
    CO_ASSIGN_OR_RETURN(const ExportName export_name,
                        parse_export_name(uri.substr(uri.rfind('/') + 1)));
    proto::OpenAttachmentRequest open;
    open.set_attachment(export_name.attachment.value);
    open.set_secret(export_name.secret);
    open.set_gateway(attachments.front().gateway);
    CO_ASSIGN_OR_RETURN(const auto hold, co_await session->call(methods::kOpenAttachment, open));

    CO_ASSIGN_OR_RETURN(const WrittenChunk written, co_await write_chunk());
    CommitBuilder commit(session->get_shard(), session->get_id());
    commit.add_map({MapId(hold.map()), Epoch(hold.epoch())}, nullptr, {&written.chunk, 1});
    commit.add_entry({.block_count = kChunkBlockCount, .kind = EntryKind::kChunk});
    CO_ASSIGN_OR_RETURN(const auto results, co_await io_->cluster.commit(commit.finish(0)));
    EXPECT_EQ(results.at(0).outcome, proto::CommitResponse::APPLIED);

    proto::ReleaseLeaseRequest release;
    release.mutable_lease()->set_attachment(open.attachment());
    release.mutable_lease()->set_epoch(hold.epoch());
    CO_RETURN_IF_ERROR(co_await session->call(methods::kReleaseLease, release));
    CO_RETURN_IF_ERROR(co_await detach_volumes(make_context(), {name}));
    co_return written.chunk;
  }

  Task<> create_and_delete_volumes(int& deletion_count) {
    while (true) {
      EXPECT_THAT(co_await create_written_volume("temporary"), is_success());
      co_await sleep_for(200ms);
      EXPECT_THAT(co_await delete_volumes(make_context(), {"temporary"}), is_success());
      ++deletion_count;
    }
  }

  Counts count_findings(CheckOptions options = {}) {
    return get_counts(run(check_cluster, options).value());
  }

  std::string get_node_name(uint32_t fragment_index) {
    return get_client().find_storage_node(chunk.placement[fragment_index])->info.name();
  }

  void delete_fragment(uint32_t index) {
    proto::DeleteRequest request;
    request.mutable_claim()->set_cluster_uuid(get_client().get_cluster_uuid());
    request.mutable_claim()->set_group(kShard.value);
    request.mutable_claim()->set_position(
        get_client_process()
            .run(get_client().call_shard(kShard, methods::kGetHistoryStatus, {}))
            ->position());
    append_record(*request.mutable_fragments(), chunk.get_fragment_id(kShard, index));
    ASSERT_THAT(get_client_process().run(
                    get_client().call_node(chunk.placement[index], methods::kDelete, request)),
                is_success());
  }

  Session* session = nullptr;
  Chunk chunk;

 private:
  ObjectIo* io_ = nullptr;
};

TEST_F(CheckTest, FindsNothingInIntactCluster) {
  EXPECT_EQ(run(check_cluster, {}).value().referenced_fragment_count, kFragmentCount);
  EXPECT_THAT(count_findings({.is_deep = true}), FieldsAre(0, 0, 0));
}

TEST_F(CheckTest, CountsDeletedAndUnreachableFragmentsAsMissing) {
  delete_fragment(0);
  get_process(get_node_name(1)).lose_power();
  EXPECT_THAT(count_findings({.is_deep = true}), FieldsAre(2, 0, 0));
}

TEST_F(CheckTest, CountsFragmentOfReplacedDiskAsMissing) {
  const std::string name = get_node_name(0);
  get_process(name).crash();
  get_disk(name).erase();
  get_process(name).restart();
  simulator.run_for(3s);
  EXPECT_THAT(run(check_cluster, {}).value().problems,
              Contains(testing::ContainsRegex(name + "' is unreachable.*: 1 referenced")));
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_EQ(status.degraded_chunk_count, 1);
  EXPECT_EQ(status.tolerated_data_failure_count, 2);
}

TEST_F(CheckTest, UncommittedChunkIsOrphanOnlyAfterItsSessionCloses) {
  const WrittenChunk uncommitted = get_client_process().run(write_chunk()).value();
  EXPECT_THAT(count_findings(), FieldsAre(0, 0, 0));
  ASSERT_THAT(get_client_process().run(session->close(Instant::max())), is_success());
  EXPECT_THAT(count_findings({.orphan_delay = 0s}), FieldsAre(0, 0, kFragmentCount));
  simulator.run_for(30s);
  EXPECT_THAT(count_findings(), FieldsAre(0, 0, 0));
}

TEST_F(CheckTest, OnlyDeepCheckFindsBitRot) {
  SimulatedDisk& disk = get_disk(get_node_name(0));
  const SimulatedDisk::Image image = disk.save_image();
  for (const auto& [page_index, page] : image.pages) {
    const auto data = std::ranges::search_n(page.get_bytes(), 512, kDataByte);
    if (!data.empty()) {
      disk.corrupt_byte(page_index * kIoAlignment + (data.data() - page.data()));
    }
  }
  EXPECT_THAT(count_findings(), FieldsAre(0, 0, 0));
  EXPECT_THAT(count_findings({.is_deep = true}), FieldsAre(0, 1, 0));
}

TEST_F(CheckTest, DeepCheckFindsWrongParityWithValidChecksum) {
  constexpr uint32_t kIndex = kFragmentCount - 1;
  delete_fragment(kIndex);
  proto::PutRequest request;
  append_record(*request.mutable_fragment(), chunk.get_fragment_id(kShard, kIndex));
  request.set_fragment_seed(compute_fragment_seed(kShard, chunk.id, kIndex));
  const Buffer row = make_filled_buffer(kRowSize, std::byte{1});
  write_row_checksum(row.get_bytes(), request.fragment_seed(), 0);
  ASSERT_THAT(get_client_process().run(
                  get_client().call_node(chunk.placement[kIndex], methods::kPut, request, {row})),
              is_success());
  EXPECT_THAT(count_findings({.is_deep = true}), FieldsAre(0, 1, 0));
}

TEST_F(CheckTest, ReportsNothingWhileVolumesAreWrittenAndDeleted) {
  int deletion_count = 0;
  get_client_process().spawn(create_and_delete_volumes(deletion_count));
  // The node then lists its inventory long after the shards have listed their references. The
  // writer is not delayed: it would redirect its late fragments, and leave real orphans.
  Process& checker = simulator.add_process("checker");
  auto& cluster = checker.create<ClusterClient>(checker.get_runtime(),
                                                ClusterClientOptions{get_metadata_addresses()});
  simulator.get_links().set_link_delay("checker", get_node_name(0), 500ms);
  while (deletion_count < 200 && !HasFailure()) {
    const CheckReport report =
        checker.run(check_cluster({cluster, Instant::max()}, {.is_deep = true})).value();
    EXPECT_THAT(get_counts(report), FieldsAre(0, 0, 0)) << testing::PrintToString(report.problems);
  }
  get_client_process().crash();
}

TEST_F(CheckTest, FragmentThatIsReleasedDuringTheCheckMakesNoNodeDefective) {
  Process& checker = simulator.add_process("checker");
  auto& cluster = checker.create<ClusterClient>(checker.get_runtime(),
                                                ClusterClientOptions{get_metadata_addresses()});
  const Context context{cluster, Instant::max()};
  ASSERT_THAT(checker.run(check_cluster(context, {})), is_success());
  // The volume is deleted between the two listings of the references.
  delete_fragment(0);
  simulator.get_links().set_link_delay(find_leader(kShard).get_name(), "checker", 1s);
  Semaphore memory_budget(kMaxListedFragmentCount);
  CheckReport report;
  InventoryDefects defects;
  std::optional<Status> status;
  checker.spawn(store_result(check_node_inventory(context, chunk.placement[0], {{kShard}}, {},
                                                  memory_budget, report, defects),
                             status));
  simulator.run_for(100ms);
  ASSERT_THAT(run(delete_volumes, {"vm"}), is_success());
  simulator.run_for(30s);

  ASSERT_THAT(status.value(), is_success());
  ASSERT_EQ(defects.fragments.size(), 1);
  EXPECT_EQ(defects.node_count, 0);
}

TEST_F(CheckTest, FindsALossAmongManyVolumesWithoutARoundTripForEach) {
  constexpr int kVolumeCount = 2000;
  constexpr Duration kRoundTrip = 100ms;
  ASSERT_THAT(run(create_volumes, make_names("empty", kVolumeCount), kGiB), is_success());
  delete_fragment(0);
  delete_fragment(1);
  get_process(get_node_name(2)).crash();
  get_process(get_node_name(3)).crash();
  simulator.get_links().set_host_delay("client", kRoundTrip / 2);

  const Instant start_time = simulator.get_time();
  const CheckReport report = get_client_process().run(check_cluster(make_context(1h), {})).value();

  EXPECT_LT(simulator.get_time() - start_time, kVolumeCount * kRoundTrip / 8);
  EXPECT_EQ(report.missing_fragment_count, 4);
  ASSERT_EQ(report.unreadable_disks.size(), 1);
  EXPECT_EQ(report.unreadable_disks[0].volume, "vm");
}

TEST_F(CheckTest, DrainWaitsForLastReference) {
  const std::string name = get_node_name(0);
  ASSERT_THAT(run(start_drain, {{name}}), is_success());
  EXPECT_THAT(get_client_process().run(wait_until_drained(make_context(5s), {name})),
              is_error(ErrorCode::kUnavailable, "still draining"));
  ASSERT_THAT(run(delete_volumes, {"vm"}), is_success());
  EXPECT_THAT(run(wait_until_drained, {name}, nullptr), is_success());
}

TEST_F(CheckTest, DrainIsCancellableWhileOneShardHasNoReference) {
  const NodeSelection selection{{get_node_name(0)}};
  ASSERT_THAT(run(start_drain, selection), is_success());
  simulator.run_for(5s);
  EXPECT_EQ(run(list_drains).value().at(0).fragment_count, 1);
  ASSERT_THAT(run(cancel_drain, selection), is_success());
  EXPECT_THAT(run(list_drains).value(), testing::IsEmpty());
}

TEST_F(CheckTest, RebalanceWithoutAWorkerEndsAfterOneStallTimeout) {
  get_process("storage-0").crash();
  simulator.run_for(5s);
  for (int count = 0; count < 2; ++count) {
    get_client_process().create<WrittenChunk>(
        get_client_process().run(write_chunk(kMaxChunkBlockCount)).value());
  }
  get_process("storage-0").restart();
  simulator.run_for(5s);
  ASSERT_THAT(run(set_rebalance_running, true), is_success());
  simulator.run_for(110s);
  EXPECT_TRUE(run(get_rebalance_status).value().is_running);
  simulator.run_for(20s);
  const RebalanceStatus status = run(get_rebalance_status).value();
  EXPECT_FALSE(status.is_running);
  EXPECT_GT(status.imbalance_bytes, 0);
}

TEST_F(CheckTest, StopMustLeaveEightFragments) {
  const NodeSelection selection{
      {get_node_name(0), get_node_name(1), get_node_name(2), get_node_name(3)}};
  EXPECT_THAT(run(assess_stop, selection).value().problems, Contains(HasSubstr("7 fragments")));
}

TEST_F(CheckTest, StatusReportsUnreadableData) {
  for (uint32_t index = 0; index <= kParityFragmentCount; ++index) {
    get_process(get_node_name(index)).crash();
  }
  simulator.run_for(6s);
  EXPECT_THAT(run(get_status).problems, Contains(HasSubstr("only 7 of its fragments")));
}

}  // namespace
}  // namespace caldera::management
