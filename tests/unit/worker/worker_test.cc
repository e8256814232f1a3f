#include "worker/worker.h"

#include <gmock/gmock.h>

#include "base/log.h"
#include "base/scope_exit.h"
#include "protocol/job_methods.h"
#include "protocol/shard_methods.h"
#include "support/fake_cluster.h"

namespace caldera {
namespace {

class WorkerTest : public testing::Test {
 protected:
  WorkerTest() {
    rpc::Server& server = cluster.metadata.get_server();
    server.handle(methods::kPollJob, [this](proto::PollJobRequest request) {
      return handle_poll(std::move(request));
    });
    server.handle(methods::kRepair, [this](proto::RepairRequest request) {
      return handle_repair(std::move(request));
    });
    process.spawn(store_result(
        run_worker(
            process.get_runtime(),
            {.name = "worker", .metadata_addresses = {cluster.metadata.process.get_address()}}),
        result));
  }

  Task<Result<proto::PollJobResponse>> handle_poll(proto::PollJobRequest request) {
    last_poll = request;
    proto::PollJobResponse response;
    if (next_job) {
      *response.mutable_job() = *std::exchange(next_job, std::nullopt);
    } else {
      co_await sleep_for(500ms);
    }
    co_return response;
  }

  Task<Result<proto::Empty>> handle_repair(proto::RepairRequest request) {
    repaired = from_proto(request.repaired()).value();
    CO_RETURN_IF_ERROR(repair_status);
    co_return proto::Empty();
  }

  std::optional<Status> result;
  FakeCluster cluster;
  Process& process = cluster.simulator.add_process("worker");
  std::optional<proto::Job> next_job;
  proto::PollJobRequest last_poll;
  std::optional<Chunk> repaired;
  Status repair_status;
};

TEST_F(WorkerTest, RepairsAChunkAfterLosingItsSession) {
  ASSERT_TRUE(cluster.simulator.run_until([&] { return last_poll.session() != 0; }));
  const SessionId closed_session(last_poll.session());
  cluster.metadata.open_sessions.erase(closed_session);
  ASSERT_TRUE(
      cluster.simulator.run_until([&] { return last_poll.session() > closed_session.value; }));

  const Chunk chunk =
      cluster
          .run(cluster.io.writer.write_chunk(
              cluster.session, {Buffer::allocate_zeroed(8 * kBlockSize)}, proto::SPACE_CLASS_USER))
          .value()
          .chunk;
  const std::string fragment = cluster.get_node(chunk.placement[2]).fragments.begin()->second;
  cluster.get_node(chunk.placement[2]).fragments.clear();
  *next_job.emplace().mutable_repair()->mutable_chunk() = to_proto(chunk);
  next_job->mutable_repair()->set_fragments(1U << 2);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return repaired.has_value(); }));
  EXPECT_EQ(cluster.get_node(repaired->placement[2])
                .fragments.at(repaired->get_fragment_id(FakeCluster::kShard, 2)),
            fragment);
}

TEST_F(WorkerTest, LogsLostFragmentsOnlyIfTheChunkStillExists) {
  std::string log;
  set_log_sink([&](LogLevel /*level*/, std::string_view line) { log += line; });
  const ScopeExit restore_sink([] { set_log_sink({}); });
  Chunk chunk{.id = {SessionId(1), 1}, .block_count = 1};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    chunk.placement[index] = cluster.nodes[index].id;
  }
  for (const bool is_deleted : {true, false}) {
    repair_status = is_deleted ? make_error(ErrorCode::kConflict, "no such chunk") : Status();
    *next_job.emplace().mutable_repair()->mutable_chunk() = to_proto(chunk);
    next_job->mutable_repair()->set_fragments(1);
    cluster.simulator.run_for(5s);
    EXPECT_FALSE(next_job);
    EXPECT_EQ(log.contains("lost_fragments"), !is_deleted) << log;
  }
}

TEST_F(WorkerTest, ReportsAFailedJobOnce) {
  next_job.emplace().set_id(7);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return !last_poll.failed_jobs().empty(); }));
  EXPECT_THAT(last_poll.failed_jobs(), testing::ElementsAre(7));
  EXPECT_TRUE(last_poll.running_jobs().empty());
  EXPECT_TRUE(cluster.simulator.run_until([&] { return last_poll.failed_jobs().empty(); }));
}

TEST_F(WorkerTest, LogsTheKindAndMapOfAFailedJob) {
  std::vector<std::string> messages;
  set_log_sink([&](LogLevel, std::string_view message) { messages.emplace_back(message); });
  const ScopeExit restore_sink([] { set_log_sink({}); });
  next_job.emplace().set_id(7);
  next_job->mutable_repair()->set_map(5);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return !last_poll.failed_jobs().empty(); }));
  EXPECT_THAT(messages, testing::Contains(testing::HasSubstr("job=7 kind=repair map=5: ")));
}

TEST_F(WorkerTest, RejectsInvalidOptions) {
  EXPECT_TRUE(
      has_error(process.run(run_worker(process.get_runtime(), {})), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace caldera
