#include "worker/job_poller.h"

#include <gtest/gtest.h>

#include "base/scope_exit.h"
#include "protocol/job_methods.h"
#include "support/fake_cluster.h"

namespace caldera {
namespace {

// Its jobs never finish.
class BlockingExecutor final : public JobExecutor {
 public:
  bool accepts_map_job() const override { return job_count == 0; }
  bool accepts_repair() const override { return false; }
  WaitQueue& get_events() override { return events; }

  Task<Status> execute_job(Session& /*session*/, const proto::Job& /*job*/) override {
    ++job_count;
    const ScopeExit decrement([this] { --job_count; });
    co_await sleep_for(24h);
    co_return Status();
  }

  size_t job_count = 0;
  WaitQueue events;
};

class JobPollerTest : public testing::Test {
 protected:
  static constexpr uint64_t kJob = 7;

  void SetUp() override {
    cluster.metadata.get_server().handle(methods::kPollJob, [this](proto::PollJobRequest request) {
      return handle_poll(std::move(request));
    });
    next_response.mutable_job()->set_id(kJob);
    next_response.mutable_job()->mutable_flatten();
    cluster.client.spawn(cluster.client.create<JobPoller>(cluster.session, executor).run());
    cluster.simulator.run_for(60s);
    ASSERT_EQ(executor.job_count, 1);
  }

  Task<Result<proto::PollJobResponse>> handle_poll(proto::PollJobRequest request) {
    last_poll = std::move(request);
    co_await sleep_for(500ms);
    co_return std::exchange(next_response, {});
  }

  FakeCluster cluster;
  BlockingExecutor& executor = cluster.client.create<BlockingExecutor>();
  proto::PollJobRequest last_poll;
  proto::PollJobResponse next_response;
};

TEST_F(JobPollerTest, ReleasesTheSlotsOfAShardThatDoesNotAnswer) {
  cluster.metadata.process.crash();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(executor.job_count, 1);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(executor.job_count, 0);
}

TEST_F(JobPollerTest, DescribesAFlatteningUntilTheLeaderCancelsIt) {
  ASSERT_EQ(last_poll.adoptable_jobs_size(), 1);
  next_response.add_cancelled_jobs(kJob);
  cluster.simulator.run_for(2s);
  EXPECT_EQ(executor.job_count, 0);
  EXPECT_TRUE(last_poll.running_jobs().empty());
  EXPECT_TRUE(last_poll.adoptable_jobs().empty());
}

}  // namespace
}  // namespace caldera
