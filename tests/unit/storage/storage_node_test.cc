#include "storage/storage_node.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "protocol/cluster_methods.h"
#include "protocol/shard_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "store_harness.h"

namespace caldera::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNode = 42;

// Shard 2 is unreachable, and the others are served by a FakeMetadata.
struct MetadataState {
  uint32_t node = kNode;
  std::string cluster_uuid = "first";
  uint64_t timeline_start = 0;
  uint64_t position = 100;
  std::set<FragmentId> garbage;
  std::vector<FragmentLength> references;
  std::set<FragmentId> missing;
  proto::NodeSpace reported_space;
  uint32_t shard_count = 2;
  bool is_second_shard_reachable = false;
  std::optional<uint32_t> shard_count_at_registration;  // Then replaces `shard_count`.
  std::set<uint32_t> listed_shards;
  Duration listing_delay{};
  std::optional<bool> is_old_copy;  // As of the first heartbeat that is reconciled.
};

proto::HistoryClaim make_claim(uint64_t timeline_start, uint64_t position,
                               const std::string& cluster_uuid = "first") {
  proto::HistoryClaim claim;
  claim.set_cluster_uuid(cluster_uuid);
  claim.set_group(1);
  claim.set_timeline_start(timeline_start);
  claim.set_position(position);
  return claim;
}

template <typename T>
Task<Result<T>> return_response(T response, Duration delay = {}) {
  if (delay > 0s) {
    co_await sleep_for(delay);
  }
  co_return response;
}

class FakeMetadata {
 public:
  FakeMetadata(Runtime runtime, MetadataState& state) : state_(state), server_(runtime) {
    add_handler(methods::kGetClusterView, &FakeMetadata::get_view);
    add_handler(methods::kRegisterStorageNode, &FakeMetadata::register_node);
    add_handler(methods::kStorageHeartbeat, &FakeMetadata::record_heartbeat);
    add_handler(methods::kFindGarbage, &FakeMetadata::find_garbage);
    server_.handle(methods::kListReferences, [this](const proto::ListReferencesRequest& request) {
      return return_response(list_references(request), state_.listing_delay);
    });
    add_handler(methods::kReportMissing, &FakeMetadata::record_missing);
    EXPECT_TRUE(server_.listen({"metadata", Process::kDefaultPort}));
  }

 private:
  template <typename Request, typename Response>
  void add_handler(rpc::Method<Request, Response> method,
                   Response (FakeMetadata::*function)(const Request&)) {
    server_.handle(method, [this, function](Request request) {
      return return_response((this->*function)(request));
    });
  }

  proto::ClusterView get_view(const proto::GetClusterViewRequest& /*request*/) {
    proto::ClusterView view;
    for (uint32_t id = 1; id <= state_.shard_count; ++id) {
      proto::GroupLayout& shard = *view.add_shards();
      shard.set_id(id);
      shard.add_replica_addresses(id == 2 && !state_.is_second_shard_reachable ? "unreachable:7000"
                                                                               : "metadata:7000");
    }
    return view;
  }

  proto::RegisterStorageNodeResponse register_node(
      const proto::RegisterStorageNodeRequest& request) {
    EXPECT_EQ(request.address(), "node:7000");
    state_.shard_count = state_.shard_count_at_registration.value_or(state_.shard_count);
    proto::RegisterStorageNodeResponse response;
    response.set_node(state_.node);
    response.set_format_version(kNewestFormatVersion);
    response.set_cluster_uuid(state_.cluster_uuid);
    return response;
  }

  proto::Empty record_heartbeat(const proto::StorageHeartbeatRequest& request) {
    state_.reported_space = request.space();
    if (request.is_reconciled() && !state_.is_old_copy) {
      state_.is_old_copy = request.may_be_old_copy();
    }
    return {};
  }

  proto::FindGarbageResponse find_garbage(const proto::FindGarbageRequest& request) {
    auto fragments = parse_records<FragmentId>(request.fragments()).value();
    std::erase_if(fragments, [&](const FragmentId& id) { return !state_.garbage.contains(id); });
    proto::FindGarbageResponse response;
    *response.mutable_claim() =
        make_claim(state_.timeline_start, state_.position, state_.cluster_uuid);
    response.set_garbage_fragments(encode_records(fragments));
    return response;
  }

  // Returns one reference in each page.
  proto::ListReferencesResponse list_references(const proto::ListReferencesRequest& request) {
    state_.listed_shards.insert(request.shard());
    proto::ListReferencesResponse response;
    if (const size_t index = request.cursor().size(); index < state_.references.size()) {
      append_record(*response.mutable_fragments(), state_.references[index]);
      response.set_next_cursor(request.cursor() + '+');
    }
    return response;
  }

  proto::ReportMissingResponse record_missing(const proto::ReportMissingRequest& request) {
    const auto fragments = parse_records<FragmentId>(request.fragments()).value();
    state_.missing.insert(fragments.begin(), fragments.end());
    proto::ReportMissingResponse response;
    response.set_incarnation(request.announcement().incarnation());
    return response;
  }

  MetadataState& state_;
  rpc::Server server_;
};

class StorageNodeTest : public testing::Test {
 protected:
  StorageNodeTest() {
    metadata.start(
        [this](Runtime runtime) { return std::make_unique<FakeMetadata>(runtime, state); });
    restart_node();
  }

  void restart_node() {
    node.restart();
    node.spawn(store_result(run_storage_node(node.get_runtime(), disk, options), exit_status));
    simulator.run_for(100ms);
  }

  template <typename Request, typename Response>
  auto call_node(rpc::Method<Request, Response> method, Request request, BufferChain payload = {}) {
    request.set_node(request.node() == 0 ? kNode : request.node());
    return user.run(client.call(node.get_address(), method, request, std::move(payload)));
  }

  auto call_node(rpc::RawMethod method, std::string body, BufferChain payload = {}) {
    return user.run(client.call(node.get_address(), method, std::move(body), std::move(payload)));
  }

  auto call_append(const FragmentId& id, uint32_t target_node = kNode) {
    const Buffer cell = simulator.get_random().draw_buffer(kCellSize);
    std::string body;
    encode_append_message({NodeId(target_node), {describe_extent(id, 0, cell)}}, body);
    return client.call(options.listen_address, methods::kAppend, body, {cell});
  }

  auto append_cell(const FragmentId& id) { return user.run(call_append(id)); }

  auto read_range(const FragmentId& id, ByteRange range, uint32_t target_node = kNode) {
    return client.call(options.listen_address, methods::kRead,
                       encode_read_message({id, NodeId(target_node)}, {&range, 1}));
  }

  auto delete_fragment(const FragmentId& id) {
    proto::DeleteRequest request;
    *request.mutable_claim() = make_claim(0, state.position);
    append_record(*request.mutable_fragments(), id);
    return call_node(methods::kDelete, request);
  }

  auto put_rows(const FragmentId& id, const Buffer& rows) {
    proto::PutRequest request;
    append_record(*request.mutable_fragment(), id);
    request.set_fragment_seed(kSeed);
    return call_node(methods::kPut, request, {rows});
  }

  std::vector<uint64_t> list_sequences() {
    std::vector<uint64_t> sequences;
    const auto response = call_node(methods::kListFragments, {}).value();
    const auto entries = parse_records<FragmentLength>(response.body.fragments()).value();
    sequences.reserve(entries.size());
    for (const FragmentLength& entry : entries) {
      sequences.push_back(entry.fragment.object.sequence);
    }
    return sequences;
  }

  MetadataState state;
  std::optional<Status> exit_status;
  Simulator simulator{1};
  Process& metadata = simulator.add_process("metadata");
  Process& node = simulator.add_process("node");
  Process& user = simulator.add_process("user");
  SimulatedDisk& disk = node.add_disk({.size = 8 * kMiB});
  rpc::Client& client = user.create<rpc::Client>(user.get_runtime());
  StorageOptions options{.name = "node",
                         .listen_address = node.get_address(),
                         .metadata_addresses = {metadata.get_address()},
                         .sweep = {.page_size = 2}};
};

TEST_F(StorageNodeTest, ServesWithItsStoredIdentityWhileMetadataIsDown) {
  const Buffer rows = draw_rows(simulator.get_random(), 2);
  ASSERT_TRUE(put_rows(make_fragment_id(2), rows));
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  ASSERT_TRUE(append_cell(make_fragment_id(3)));
  simulator.run_for(2s);
  EXPECT_EQ(state.reported_space.used_bytes(), 3 * wal::kPageSize + 2 * kCellSize);
  metadata.crash();
  restart_node();
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 3));

  const ByteRange range{0, 2 * kRowSize};
  EXPECT_EQ(copy_to_string(user.run(read_range(make_fragment_id(2), range)).value().payload),
            copy_to_string(rows));
  ASSERT_TRUE(delete_fragment(make_fragment_id(2)));
  EXPECT_TRUE(has_error(user.run(read_range(make_fragment_id(2), range)), ErrorCode::kNotFound));
}

TEST_F(StorageNodeTest, OnlyAFragmentThatItHasNotDeletedMakesADiskAnOldCopy) {
  state.shard_count = 1;
  state.listing_delay = 400ms;
  for (const bool is_stored : {true, false}) {
    const FragmentId id = make_fragment_id(is_stored ? 1 : 2);
    ASSERT_TRUE(!is_stored || append_cell(id));
    state.references = {{id, kCellSize}};
    restart_node();
    state.is_old_copy.reset();
    ASSERT_TRUE(delete_fragment(id));
    state.references.clear();
    simulator.run_for(10s);

    EXPECT_TRUE(state.missing.contains(id));
    EXPECT_EQ(state.is_old_copy, !is_stored);
  }
}

TEST_F(StorageNodeTest, DiskStaysAnOldCopyIfItsRepairPrecedesTheAnswerOfAnotherShard) {
  state.references = {{make_fragment_id(1), kCellSize}};
  restart_node();
  state.is_old_copy.reset();
  simulator.run_for(5s);
  ASSERT_THAT(state.missing, ElementsAre(make_fragment_id(1)));
  state.references.clear();
  simulator.run_for(2 * options.reconcile.second_pass_delay);

  state.is_second_shard_reachable = true;
  simulator.run_for(1min);
  EXPECT_EQ(state.is_old_copy, true);
}

TEST_F(StorageNodeTest, RejectsAnotherNodeAndMalformedRequests) {
  const FragmentId id = make_fragment_id(1);
  ASSERT_TRUE(put_rows(id, draw_rows(simulator.get_random(), 1)));
  for (const rpc::RawMethod method : {methods::kAppend, methods::kRead}) {
    for (const size_t size : {0, 3, 39, 40, 100}) {
      EXPECT_TRUE(
          has_error(call_node(method, std::string(size, 'x')), ErrorCode::kInvalidArgument));
    }
  }
  EXPECT_TRUE(has_error(user.run(read_range(id, {0, 0})), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(user.run(read_range(id, {1, kRowSize})), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(user.run(read_range(id, {UINT32_MAX, 2})), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(user.run(read_range(id, {0, 1}, kNode + 1)), ErrorCode::kUnavailable));
  EXPECT_TRUE(
      has_error(user.run(call_append(make_fragment_id(2), kNode + 1)), ErrorCode::kUnavailable));
}

TEST_F(StorageNodeTest, ReadDoesNotReturnTheNextOwnerOfItsExtents) {
  ASSERT_TRUE(put_rows(make_fragment_id(1), draw_rows(simulator.get_random(), 1)));
  std::optional<Result<rpc::Received<std::string>>> response;
  const uint64_t read_count = disk.get_counters().read_count;
  disk.set_latency(1s, 1s);
  user.spawn(store_result(read_range(make_fragment_id(1), {0, kRowSize}), response));
  ASSERT_TRUE(simulator.run_until([&] { return disk.get_counters().read_count > read_count; }));
  disk.set_latency(1ms, 1ms);
  ASSERT_TRUE(delete_fragment(make_fragment_id(1)));
  ASSERT_TRUE(put_rows(make_fragment_id(2), draw_rows(simulator.get_random(), 1)));
  ASSERT_FALSE(response.has_value());
  simulator.run_for(2s);
  EXPECT_TRUE(has_error(response.value(), ErrorCode::kNotFound));
}

TEST_F(StorageNodeTest, AppendThatArrivesDuringALogWriteWaitsForTheNextOne) {
  simulator.run_for(1s);
  disk.set_latency(50ms, 50ms);
  std::array<std::optional<Result<rpc::Received<std::string>>>, 2> responses;
  for (size_t index = 0; index < responses.size(); ++index) {
    user.spawn(store_result(call_append(make_fragment_id(index)), responses[index]));
    simulator.run_for(40ms);
  }
  EXPECT_TRUE(responses[0].value());
  EXPECT_FALSE(responses[1].has_value());
  simulator.run_for(50ms);
  EXPECT_TRUE(responses[1].value());
}

TEST_F(StorageNodeTest, DoesNotAcknowledgeAnAppendWhoseWriteFailed) {
  simulator.run_for(1s);
  disk.fail_next_write();
  EXPECT_FALSE(append_cell(make_fragment_id(1)));
  simulator.run_for(1s);
  EXPECT_TRUE(has_error(exit_status.value(), ErrorCode::kIo));
}

TEST_F(StorageNodeTest, BoundsTheBytesBeingReadForEachPriority) {
  ASSERT_TRUE(put_rows(make_fragment_id(1), draw_rows(simulator.get_random(), 30)));
  ReadHeader header{make_fragment_id(1), NodeId(kNode)};
  const std::vector ranges(500, ByteRange{0, 30 * kRowSize});  // 59 MiB.
  disk.set_latency(1min, 1min);
  std::array<std::optional<Result<rpc::Received<std::string>>>, 6> responses;
  for (auto& response : responses) {
    header.read_class =
        &response == &responses.back() ? ReadClass::kForeground : ReadClass::kBackground;
    user.spawn(store_result(
        client.call(node.get_address(), methods::kRead, encode_read_message(header, ranges)),
        response));
  }
  simulator.run_for(6s);
  for (size_t index = 0; index < responses.size(); ++index) {
    EXPECT_TRUE(has_error(responses[index].value(),
                          index == 4 ? ErrorCode::kOverloaded : ErrorCode::kTimeout));
  }
}

TEST_F(StorageNodeTest, RefusesAnotherClusterAndDeletesNothing) {
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  state.cluster_uuid = "second";
  state.garbage = {make_fragment_id(1)};
  restart_node();
  ASSERT_TRUE(exit_status);
  EXPECT_TRUE(has_error(*exit_status, ErrorCode::kPermissionDenied));
  metadata.crash();
  restart_node();
  EXPECT_THAT(list_sequences(), ElementsAre(1));
}

TEST_F(StorageNodeTest, AdoptsANewIdentifierFromItsOwnCluster) {
  state.node = kNode + 1;
  restart_node();
  proto::ListFragmentsRequest request;
  EXPECT_TRUE(has_error(call_node(methods::kListFragments, request), ErrorCode::kUnavailable));
  request.set_node(kNode + 1);
  EXPECT_TRUE(call_node(methods::kListFragments, request));
}

TEST_F(StorageNodeTest, ExitsAfterAFailedWrite) {
  disk.fail_next_write();
  EXPECT_FALSE(put_rows(make_fragment_id(1), draw_rows(simulator.get_random(), 1)));
  ASSERT_TRUE(simulator.run_until([&] { return exit_status.has_value(); }));
  EXPECT_TRUE(has_error(*exit_status, ErrorCode::kIo));
}

TEST_F(StorageNodeTest, SweepsOnlyGarbageAndPassesAnUnavailableShard) {
  for (uint64_t sequence = 1; sequence <= 6; ++sequence) {
    ASSERT_TRUE(append_cell(make_fragment_id(sequence, sequence <= 2 ? 2 : 1)));
  }
  state.garbage = {make_fragment_id(3)};
  simulator.run_for(30s);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 4, 5, 6));
  state.garbage = {make_fragment_id(6)};
  simulator.run_for(15s);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 4, 5));
}

TEST_F(StorageNodeTest, RunningNodeIgnoresTheGarbageVerdictOfAnotherCluster) {
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  state.cluster_uuid = "second";
  state.garbage = {make_fragment_id(1)};
  simulator.run_for(30s);
  EXPECT_THAT(list_sequences(), ElementsAre(1));
}

TEST_F(StorageNodeTest, RefusesTheVerdictsOfOlderAndForkedHistoriesAcrossRestarts) {
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  simulator.run_for(30s);  // The node has seen position 100.
  state.garbage = {make_fragment_id(1)};
  proto::DeleteRequest deletion;
  append_record(*deletion.mutable_fragments(), make_fragment_id(1));
  for (const auto& [timeline_start, position] : {std::pair(0, 99), std::pair(5000, 9000)}) {
    state.timeline_start = timeline_start;
    state.position = position;
    *deletion.mutable_claim() = make_claim(timeline_start, position);
    restart_node();
    EXPECT_FALSE(call_node(methods::kDelete, deletion).value().body.is_accepted());
    simulator.run_for(30s);
    EXPECT_THAT(list_sequences(), ElementsAre(1));
  }
  *deletion.mutable_claim() = make_claim(0, 9000, "second");
  EXPECT_TRUE(has_error(call_node(methods::kDelete, deletion), ErrorCode::kPermissionDenied));

  *deletion.mutable_claim() = make_claim(5000, 9000);
  deletion.mutable_claim()->set_verified_position(100);
  EXPECT_TRUE(call_node(methods::kDelete, deletion).value().body.is_accepted());
  EXPECT_THAT(list_sequences(), IsEmpty());
}

TEST_F(StorageNodeTest, ReportsAbsentAndShortFragmentsAfterARestart) {
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  ASSERT_TRUE(append_cell(make_fragment_id(2)));
  state.references = {{make_fragment_id(1), kCellSize}, {make_fragment_id(2), 2 * kCellSize}};
  restart_node();
  simulator.run_for(2s);
  EXPECT_THAT(state.missing, ElementsAre(make_fragment_id(2)));
  state.references.push_back({make_fragment_id(3), kCellSize});
  simulator.run_for(35s);
  EXPECT_THAT(state.missing, ElementsAre(make_fragment_id(2), make_fragment_id(3)));
}

TEST_F(StorageNodeTest, ReportsALostFragmentWhoseCommitArrivesAfterTheSecondPass) {
  restart_node();
  simulator.run_for(options.reconcile.second_pass_delay + 5s);
  state.references = {{make_fragment_id(1), kCellSize}};
  simulator.run_for(2 * options.reconcile.second_pass_delay);
  EXPECT_THAT(state.missing, ElementsAre(make_fragment_id(1)));
}

TEST_F(StorageNodeTest, NewDiskHasOnlyRoutinePasses) {
  simulator.run_for(options.reconcile.pass_interval / 3);
  EXPECT_THAT(state.listed_shards, IsEmpty());
  simulator.run_for(options.reconcile.pass_interval);
  EXPECT_THAT(state.listed_shards, ElementsAre(1));
}

TEST_F(StorageNodeTest, NewShardIsListedAfterARestartDespiteAnUnavailableShard) {
  restart_node();
  simulator.run_for(5s);
  state.shard_count = 20;
  simulator.run_for(1min);
  EXPECT_THAT(state.listed_shards, ElementsAre(1));
  restart_node();
  simulator.run_for(3s);
  EXPECT_EQ(state.listed_shards.size(), 19);
}

TEST_F(StorageNodeTest, ReconcilesWithAShardThatTheViewAtItsRegistrationLacked) {
  state.shard_count_at_registration = 3;
  restart_node();
  simulator.run_for(30s);
  EXPECT_TRUE(state.listed_shards.contains(3));
}

TEST_F(StorageNodeTest, ReportsDamageToAShardThatWasNotYetInItsView) {
  simulator.run_for(2s);
  const FragmentId id = make_fragment_id(1, 3);
  ASSERT_TRUE(append_cell(id));
  disk.set_reads_failing(true);
  proto::VerifyRequest request;
  append_record(*request.mutable_fragments(), id);
  ASSERT_TRUE(call_node(methods::kVerify, request));
  state.references = {{id, kCellSize}};
  state.shard_count = 3;
  simulator.run_for(15s);
  EXPECT_THAT(state.missing, ElementsAre(id));
}

TEST_F(StorageNodeTest, ScrubKeepsADamagedLogRecordFromCostingLaterOnes) {
  const FragmentId first_id = make_fragment_id(1);
  ASSERT_TRUE(append_cell(first_id));
  ASSERT_TRUE(append_cell(make_fragment_id(2)));
  const Buffer content = disk.read_directly(0, disk.get_size());
  disk.corrupt_byte(
      to_string_view(content.get_bytes()).find(to_string_view(get_record_bytes(first_id))));
  simulator.run_for(options.scrub.pass_interval + 1min);
  restart_node();
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2));
}

TEST_F(StorageNodeTest, VerifyAndScrubReportUnreadableFragments) {
  ASSERT_TRUE(append_cell(make_fragment_id(1)));
  ASSERT_TRUE(put_rows(make_fragment_id(2), draw_rows(simulator.get_random(), 1)));
  proto::VerifyRequest request;
  append_record(*request.mutable_fragments(), make_fragment_id(1));
  EXPECT_THAT(call_node(methods::kVerify, request).value().body.corrupt_fragments(), IsEmpty());
  disk.set_reads_failing(true);
  EXPECT_EQ(call_node(methods::kVerify, request).value().body.corrupt_fragments(),
            request.fragments());
  simulator.run_for(2s);
  EXPECT_THAT(state.missing, ElementsAre(make_fragment_id(1)));
  simulator.run_for(options.scrub.pass_interval + 1min);
  EXPECT_THAT(state.missing, ElementsAre(make_fragment_id(1), make_fragment_id(2)));
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace caldera::storage
