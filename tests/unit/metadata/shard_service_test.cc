// Two shards with three replicas each, on the simulated runtime.
#include "metadata/request_forwarding.h"
#include "metadata/shard_server.h"
#include "protocol/cluster_methods.h"
#include "protocol/history_methods.h"
#include "protocol/session.h"
#include "protocol/shard_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/storage_methods.h"
#include "protocol/volume_methods.h"
#include "raft/host.h"
#include "rpc/server.h"
#include "shard_test_support.h"
#include "support/simulator.h"

namespace caldera::shard_test {
namespace {

constexpr ShardId kOtherShard{2};
const ShardOptions kOptions{.max_range_block_count = kRangeBlockCount, .tail_entry_budget = 100};

// Stands in for the cluster group and for all storage nodes.
class FakeCluster {
 public:
  FakeCluster(Runtime runtime, const Address& address, const std::vector<Address>& members)
      : server_(runtime) {
    for (const ShardId shard : {kShard, kOtherShard}) {
      proto::GroupLayout& info = *view.add_shards();
      info.set_id(shard.value);
      for (const Address& member : members) {
        info.add_replica_addresses(format_address(member));
      }
    }
    for (const NodeId node : make_chunk({}).placement) {
      proto::StorageNodeInfo& info = *view.add_storage_nodes();
      info.set_id(node.value);
      info.set_address(format_address(address));
      info.set_is_up(true);
    }
    server_.handle(methods::kGetClusterView, std::bind_front(&FakeCluster::get_view, this));
    server_.handle(methods::kDelete, std::bind_front(&FakeCluster::delete_fragments, this));
    server_.handle(methods::kClaimHistory, &FakeCluster::accept_claim);
    server_.handle(methods::kGetHistoryStatus, &FakeCluster::get_history_status);
    EXPECT_TRUE(server_.listen(address));
  }

  proto::ClusterView view;
  std::map<FragmentId, NodeId> deleted_fragments;

 private:
  Task<Result<proto::ClusterView>> get_view(proto::GetClusterViewRequest /*request*/) {
    co_return view;
  }

  Task<Result<proto::ClaimResponse>> delete_fragments(proto::DeleteRequest request) {
    for (const FragmentId& fragment : parse_records<FragmentId>(request.fragments()).value()) {
      deleted_fragments.emplace(fragment, request.node());
    }
    return accept_claim({});
  }

  static Task<Result<proto::HistoryStatus>> get_history_status(
      proto::GetHistoryStatusRequest /*request*/) {
    proto::HistoryStatus status;
    status.set_state(proto::HistoryStatus::STATE_CURRENT);
    co_return status;
  }

  static Task<Result<proto::ClaimResponse>> accept_claim(proto::ClaimHistoryRequest /*request*/) {
    proto::ClaimResponse response;
    response.set_is_accepted(true);
    co_return response;
  }

  rpc::Server server_;
};

class ShardProcess {
 public:
  ShardProcess(Runtime runtime, Disk& disk, Address address, Address cluster_address,
               std::vector<Address> members)
      : cluster_(runtime, {.metadata_addresses = {std::move(cluster_address)}}), server_(runtime) {
    tasks_.spawn(open_shards(disk, std::move(address), std::move(members)));
  }

  ShardView* find_shard(ShardId shard) { return shards_ ? shards_->find_shard(shard) : nullptr; }

 private:
  Task<> open_shards(Disk& disk, Address address, std::vector<Address> members) {
    host_ = (co_await raft::Host::open(cluster_.get_runtime(), disk, server_, {address})).value();
    shards_.emplace(server_, *host_, cluster_, kOptions, JobOptions());
    for (const ShardId shard : {kShard, kOtherShard}) {
      shards_->open_shard(shard, members).value();
    }
    server_.handle(methods::kForwardRequest, [this](rpc::Received<proto::ForwardRequest> request) {
      raft::Group* const group = shards_->find_group(ShardId(request.body.shard()));
      return forward_request(group, cluster_.get_rpc(), std::move(request));
    });
    server_.listen(address).value();
  }

  ClusterClient cluster_;
  std::unique_ptr<raft::Host> host_;
  std::optional<ShardServer> shards_;
  rpc::Server server_;
  TaskScope tasks_;
};

// A session that holds volume 1, and never releases it by itself.
struct Holder {
  Process* process = nullptr;
  Session* session = nullptr;
  Writer writer;
  proto::RenewSessionResponse last_renewal;
  bool has_seen_revocation = false;

  bool can_serve_reads() const {
    return !has_seen_revocation && process->execute([&] { return session->has_lease(); });
  }
};

class ShardServiceTest : public testing::TestWithParam<uint64_t> {
 protected:
  ShardServiceTest() {
    std::vector<Address> members;
    for (int index = 0; index < 3; ++index) {
      replicas.push_back(&simulator.add_process(fmt::format("metadata-{}", index)));
      members.push_back(replicas.back()->get_address());
    }
    const Address cluster_address = user.get_address();
    fake_cluster = &user.create<FakeCluster>(user.get_runtime(), cluster_address, members);
    for (Process* const replica : replicas) {
      replica->start([=, &disk = replica->add_disk()](Runtime runtime) {
        return std::make_unique<ShardProcess>(runtime, disk, replica->get_address(),
                                              cluster_address, members);
      });
    }
    client = &create_client(user);
    open_holder();
  }

  ClusterClient& create_client(Process& process) {
    return process.create<ClusterClient>(
        process.get_runtime(), ClusterClientOptions{.metadata_addresses = {user.get_address()}});
  }

  template <typename Request, typename Response>
  Response call_shard(rpc::Method<Request, Response> method, Request request,
                      ShardId shard = kShard) {
    return user.run(client->call_shard(shard, method, std::move(request))).value();
  }

  proto::CommitResponse::Outcome send_commit(proto::CommitRequest request) {
    request.set_shard(kShard.value);
    return user.run(client->commit(encode_commit(request))).value().at(0).outcome;
  }

  void open_holder() {
    holder.process = &simulator.add_process("gateway");
    const auto record_renewal = [this](const Result<proto::RenewSessionResponse>& response) {
      holder.last_renewal = response.value_or(proto::RenewSessionResponse());
      holder.has_seen_revocation |= !holder.last_renewal.revoked_leases().empty();
    };
    auto session = holder.process->run(
        Session::open(create_client(*holder.process), kShard, "gateway-0", record_renewal));
    holder.session =
        holder.process->create<std::unique_ptr<Session>>(std::move(session).value()).get();
    call_shard(methods::kCreateVolumes, make_create_request(1));
    const auto request =
        make_open_request(holder.session->get_id(),
                          call_shard(methods::kAttach, make_attach_request(1, "gateway-0")));
    holder.writer = make_writer(request, call_shard(methods::kOpenAttachment, request));
    EXPECT_TRUE(simulator.run_until([&] { return holder.can_serve_reads(); }));
  }

  void commit_blocks(uint64_t segment_sequence, size_t block_count) {
    const auto request = make_commit_request(holder.writer, segment_sequence,
                                             std::vector(block_count, make_journal_entry(0, 0)));
    ASSERT_EQ(send_commit(request), kApplied);
    holder.writer.version = holder.writer.version + block_count;
  }

  void force_attach() {
    auto request = make_attach_request(1, "gateway-1");
    request.set_force(true);
    EXPECT_EQ(get_error_code(call_shard(methods::kAttach, request).attachments(0).status()),
              std::nullopt);
  }

  Process& find_leader() {
    const auto leader = std::ranges::find_if(replicas, [](Process* replica) {
      return replica->is_running() &&
             replica->get_role<ShardProcess>().find_shard(kShard)->get_leader_term() != 0;
    });
    CALDERA_ASSERT(leader != replicas.end());
    return **leader;
  }

  bool wait_for_destage_advice(Duration timeout) {
    return simulator.run_until([&] { return !holder.last_renewal.leases_to_destage().empty(); },
                               timeout);
  }

  Holder holder;
  Simulator simulator{GetParam()};
  Process& user = simulator.add_process("user");
  std::vector<Process*> replicas;
  FakeCluster* fake_cluster = nullptr;
  ClusterClient* client = nullptr;
};

TEST_P(ShardServiceTest, RenewalsKeepTheLeaseAcrossALeaderCrash) {
  EXPECT_FALSE(simulator.run_until([&] { return !holder.can_serve_reads(); }, 15s));
  find_leader().crash();
  simulator.run_for(15s);
  EXPECT_TRUE(holder.can_serve_reads());
  commit_blocks(1000, 1);
}

TEST_P(ShardServiceTest, SessionWithoutAnObserverSurvivesALeaderPartitionAndHasNoLease) {
  Session& session = *user.create<std::unique_ptr<Session>>(
      user.run(Session::open(*client, kShard, "worker")).value());
  const auto has_lease = [&] { return user.execute([&] { return session.has_lease(); }); };
  EXPECT_FALSE(simulator.run_until(has_lease, 15s));
  simulator.get_links().isolate_host(find_leader().get_name());
  simulator.run_for(30s);
  session.reserve_object();
  simulator.run_for(1s);
  const ShardState& state = find_leader().get_role<ShardProcess>().find_shard(kShard)->get_state();
  EXPECT_EQ(state.get_session(session.get_id()).value()->watermark, session.get_watermark());
}

TEST_P(ShardServiceTest, DetachReturnsAsSoonAsTheHolderReleases) {
  std::optional<Result<proto::BatchResponse>> response;
  user.spawn(store_result(client->call_shard(kShard, methods::kDetach, make_targets_request(1)),
                          response));
  ASSERT_TRUE(
      simulator.run_until([&] { return holder.has_seen_revocation; }, kOptions.renewal_delay / 4));
  simulator.run_for(100ms);
  EXPECT_FALSE(response);
  call_shard(methods::kReleaseLease, make_release_request(holder.writer));
  EXPECT_TRUE(simulator.run_until([&] { return response.has_value(); }, 100ms));
}

TEST_P(ShardServiceTest, RenewalsThatListTheRevocationDoNotDelayItsExpiry) {
  force_attach();
  simulator.run_for(2 * kOptions.renewal_delay);
  EXPECT_EQ(holder.last_renewal.revoked_leases_size(), 1);
}

TEST_P(ShardServiceTest, ForcedAttachOutlastsTheLeaseOfAPartitionedHolder) {
  simulator.run_for(5s);
  simulator.get_links().isolate_host("gateway");
  force_attach();
  EXPECT_FALSE(holder.can_serve_reads());
  EXPECT_EQ(call_shard(methods::kGetShardStatistics, {}).session_count(), 1);
}

TEST_P(ShardServiceTest, ForcedAttachOutlastsALeaseFromADeposedLeader) {
  simulator.run_for(5s);
  Process& leader = find_leader();
  SimulatedLinks::HostList others{"user"};
  for (Process* const replica : replicas) {
    if (replica != &leader) {
      others.push_back(replica->get_name());
    }
  }
  simulator.get_links().partition({leader.get_name()}, {others.begin() + 1, others.end()});
  simulator.get_links().partition({"gateway"}, others);
  force_attach();
  EXPECT_FALSE(holder.can_serve_reads());
}

TEST_P(ShardServiceTest, SilentSessionIsClosedAndItsOrphansBecomeGarbage) {
  proto::FindGarbageRequest request;
  append_record(*request.mutable_fragments(), FragmentId{{holder.writer.session, 1000}, kShard, 0});
  holder.process->pause();
  simulator.run_for(kOptions.session_timeout - 2s);
  EXPECT_EQ(call_shard(methods::kFindGarbage, request).garbage_fragments(), "");
  simulator.run_for(4s);
  EXPECT_EQ(call_shard(methods::kFindGarbage, request).garbage_fragments(), request.fragments());
  holder.process->resume();
  EXPECT_TRUE(simulator.run_until([&] { return holder.session->is_closed(); }));
}

TEST_P(ShardServiceTest, DeletionsWaitForTheWatermark) {
  std::optional<ObjectReservation> reservation = holder.session->reserve_object();
  const ObjectId segment = reservation->get_id();
  commit_blocks(segment.sequence, 1);
  const auto response = call_shard(methods::kDestage, make_destage_request(holder.writer, 0, {}));
  EXPECT_EQ(response.header().destaged_version(), 1);
  EXPECT_EQ(response.ranges(0).runs_size(), 1);
  simulator.run_for(3s);
  EXPECT_TRUE(fake_cluster->deleted_fragments.empty());
  reservation.reset();
  ASSERT_TRUE(simulator.run_until(
      [&] { return fake_cluster->deleted_fragments.size() == kFragmentCount; }));
  EXPECT_EQ(fake_cluster->deleted_fragments.at({segment, kShard, 4}), get_node(5));
}

TEST_P(ShardServiceTest, DestageResponseOmitsTheRangesAboveItsBudget) {
  constexpr int kRangeCount = 17;
  proto::ResizeVolumesRequest resize;
  resize.add_items()->set_volume(1);
  resize.mutable_items(0)->set_size_bytes(kRangeCount * kRangeBlockCount * kBlockSize);
  call_shard(methods::kResizeVolumes, resize);
  commit_blocks(1000, 1);
  proto::DestageRequest request;
  uint64_t sequence = 1000;
  for (int index = 0; index < kRangeCount; ++index) {
    std::vector<Chunk> chunks(1000);
    std::ranges::generate(chunks, [&] { return make_chunk({holder.writer.session, ++sequence}); });
    request.MergeFrom(make_destage_request(holder.writer, 0, chunks));
    request.mutable_additions(index)->set_index(index);
  }
  const auto response = call_shard(methods::kDestage, request);
  ASSERT_EQ(response.ranges_size(), kRangeCount);
  EXPECT_EQ(response.ranges(15).chunks_size(), 1000);
  EXPECT_EQ(response.ranges(16).chunks_size(), 0);
  EXPECT_EQ(response.ranges(16).index(), 16);
}

TEST_P(ShardServiceTest, DeletionsConnectToOneNodeAtATime) {
  // These nodes are no witnesses, because they are listed as down. So the leader has no connection.
  const Address address = user.get_address(Process::kDefaultPort + 1);
  const auto& nodes = user.create<FakeCluster>(user.get_runtime(), address, std::vector<Address>());
  std::optional segment = holder.session->reserve_object();
  auto request =
      make_commit_request(holder.writer, segment->get_id().sequence, {make_journal_entry(0, 0)});
  for (uint32_t host = kFragmentCount;
       uint32_t& node : *request.mutable_placements(0)->mutable_nodes()) {
    proto::StorageNodeInfo& info = *fake_cluster->view.add_storage_nodes();
    info.set_id(node = get_node(++host).value);
    info.set_address(format_address(address));
  }
  ASSERT_EQ(send_commit(request), kApplied);
  segment.reset();
  holder.writer.version = holder.writer.version + 1;
  simulator.run_for(2s);
  call_shard(methods::kDestage, make_destage_request(holder.writer, 0, {}));
  ASSERT_TRUE(simulator.run_until([&] { return !nodes.deleted_fragments.empty(); }));
  simulator.run_for(5ms);
  EXPECT_EQ(nodes.deleted_fragments.size(), 1);
}

TEST_P(ShardServiceTest, DeletionRequestsHaveABoundedRate) {
  constexpr uint32_t kSegmentCount = 8;
  for (uint32_t host = kFragmentCount + 1; host <= kSegmentCount * kFragmentCount; ++host) {
    proto::StorageNodeInfo& info = *fake_cluster->view.add_storage_nodes();
    info = fake_cluster->view.storage_nodes(0);
    info.set_id(get_node(host).value);
  }
  // This deletion opens the connection that all nodes share.
  commit_blocks(holder.session->reserve_object().get_id().sequence, 1);
  call_shard(methods::kDestage, make_destage_request(holder.writer, 0, {}));
  for (uint32_t segment = 0; segment < kSegmentCount; ++segment) {
    auto request =
        make_commit_request(holder.writer, holder.session->reserve_object().get_id().sequence,
                            {make_journal_entry(0, 0)});
    for (int index = 0; std::cmp_less(index, kFragmentCount); ++index) {
      request.mutable_placements(0)->set_nodes(
          index, get_node(segment * kFragmentCount + index + 1).value);
    }
    ASSERT_EQ(send_commit(request), kApplied);
    holder.writer.version = holder.writer.version + 1;
  }
  simulator.run_for(3s);
  fake_cluster->deleted_fragments.clear();
  call_shard(methods::kDestage, make_destage_request(holder.writer, 1, {}));
  simulator.run_for(125ms);
  EXPECT_LE(fake_cluster->deleted_fragments.size(), 32);
  simulator.run_for(1s);
  EXPECT_EQ(fake_cluster->deleted_fragments.size(), kSegmentCount * kFragmentCount);
}

TEST_P(ShardServiceTest, AdvisesDestagingAfterANodeStaysDown) {
  commit_blocks(1000, 1);
  fake_cluster->view.mutable_storage_nodes(3)->set_is_up(false);
  EXPECT_FALSE(wait_for_destage_advice(kOptions.node_down_delay - 1s));
  EXPECT_EQ(call_shard(methods::kGetShardStatistics, {}).degraded_segment_count(), 1);
  ASSERT_TRUE(wait_for_destage_advice(10s));
  EXPECT_EQ(holder.last_renewal.leases_to_destage(0).attachment(),
            holder.writer.lease.attachment.value);
}

TEST_P(ShardServiceTest, AdvisesDestagingOfAMissingSegment) {
  commit_blocks(1000, 1);
  proto::ReportMissingRequest request;
  append_record(*request.mutable_fragments(), FragmentId{{holder.writer.session, 1000}, kShard, 9});
  call_shard(methods::kReportMissing, request);
  EXPECT_TRUE(wait_for_destage_advice(3s));
}

TEST_P(ShardServiceTest, AdvisesDestagingAboveTheTailBudget) {
  commit_blocks(1000, kOptions.tail_entry_budget);
  EXPECT_FALSE(wait_for_destage_advice(3s));
  commit_blocks(1000, 1);
  EXPECT_TRUE(wait_for_destage_advice(3s));
}

TEST_P(ShardServiceTest, DeletedCloneReleasesItsPinInAnotherShard) {
  call_shard(methods::kCreateVolumes, make_create_request(2), kOtherShard);
  proto::CreateSnapshotSetRequest snapshot;
  snapshot.set_name("base");
  call_shard(methods::kCreateSnapshotSet, snapshot, kOtherShard);
  proto::PinSnapshotsRequest pin;
  *pin.add_items()->mutable_snapshot() = make_targets_request(2, "base").targets(0);
  pin.mutable_items(0)->set_clone(3);
  auto clone = make_create_request(3);
  *clone.mutable_items(0)->mutable_parent() =
      call_shard(methods::kPinSnapshots, pin, kOtherShard).pins(0).reference();
  call_shard(methods::kCreateVolumes, clone);
  proto::DeleteVolumesRequest deletion;
  deletion.add_volumes(2);
  call_shard(methods::kDeleteVolumes, deletion, kOtherShard);
  EXPECT_EQ(call_shard(methods::kListMaps, {}, kOtherShard).maps_size(), 1);
  deletion.set_volumes(0, 3);
  call_shard(methods::kDeleteVolumes, deletion);
  simulator.run_for(5s);
  EXPECT_EQ(call_shard(methods::kListMaps, {}, kOtherShard).maps_size(), 0);
  EXPECT_TRUE(find_leader()
                  .get_role<ShardProcess>()
                  .find_shard(kShard)
                  ->get_state()
                  .pending_unpins.empty());
}

TEST_P(ShardServiceTest, CommitsSurviveAPowerLossOfAllReplicas) {
  commit_blocks(1000, 3);
  for (Process* const replica : replicas) {
    replica->lose_power();
    replica->restart();
  }
  proto::LoadMapRequest request;
  request.set_map(holder.writer.map.value);
  EXPECT_EQ(call_shard(methods::kLoadMap, request).tail().size(), 3 * sizeof(MapEntry));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardServiceTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace caldera::shard_test
