#include "metadata/jobs/job_scheduler.h"
#include "shard_test_support.h"
#include "support/simulator.h"

namespace caldera::shard_test {
namespace {

constexpr MapId kMap{1};

// The map is being flattened, and has more runs than the limit.
class JobAdoptionTest : public testing::Test {
 protected:
  JobAdoptionTest() {
    MapState& map = state.maps.insert(kMap, {.id = kMap, .flattening = Flattening()});
    map.retained_versions[map.flattening.value().version] = 1;
    RangeState& range = map.ranges.insert(0, {});
    for (; range.runs.size() <= options.max_run_count; map.version = map.version + 1) {
      range.runs.push_back({{map.version, map.version + 1, 1}});
    }
    flattening.set_id(1);
    flattening.mutable_flatten()->set_map(kMap.value);
    compaction.set_id(2);
    compaction.mutable_compaction()->set_map(kMap.value);
    compaction.mutable_compaction()->set_last_version(map.version.value);
  }

  static proto::PollJobRequest make_poll(uint64_t session, const std::vector<proto::Job>& jobs) {
    proto::PollJobRequest request;
    request.set_session(session);
    request.set_accepts_map_job(true);
    for (const proto::Job& job : jobs) {
      request.add_running_jobs(job.id());
      *request.add_adoptable_jobs() = job;
    }
    return request;
  }

  Simulator simulator{1};
  Scheduler::Activation activation{simulator.add_process("leader").get_scheduler()};
  ShardState state{kShard};
  JobOptions options;
  proto::Job flattening;
  proto::Job compaction;
};

TEST_F(JobAdoptionTest, AdoptsUnknownJobsAndCancelsTheirDuplicates) {
  options.claim_timeout = 0s;
  JobScheduler scheduler(state, 2, options);
  const proto::PollJobRequest poll = make_poll(1, {flattening, compaction});
  EXPECT_TRUE(scheduler.record_poll(poll).empty());
  EXPECT_TRUE(scheduler.record_poll(poll).empty());
  EXPECT_FALSE(scheduler.claim_job(poll));
  EXPECT_EQ(scheduler.record_poll(make_poll(2, {flattening, compaction})),
            (std::vector{flattening.id(), compaction.id()}));

  const proto::PollJobRequest idle_poll = make_poll(1, {});
  scheduler.record_poll(idle_poll);
  EXPECT_TRUE(scheduler.claim_job(idle_poll).value().has_flatten());
  EXPECT_TRUE(scheduler.claim_job(idle_poll).value().has_compaction());
}

TEST_F(JobAdoptionTest, WorkerWithAFailedJobYieldsToAnotherThatPolls) {
  options.claim_timeout = options.retry_delay = 0s;
  JobScheduler scheduler(state, 2, options);
  proto::PollJobRequest failed_poll = make_poll(1, {});
  scheduler.record_poll(failed_poll);
  failed_poll.add_failed_jobs(scheduler.claim_job(failed_poll).value().id());
  scheduler.record_poll(failed_poll);
  const proto::PollJobRequest other_poll = make_poll(2, {});
  scheduler.record_poll(other_poll);
  EXPECT_FALSE(scheduler.claim_job(failed_poll));
  EXPECT_TRUE(scheduler.claim_job(other_poll).value().has_flatten());

  scheduler.record_poll(make_poll(2, {}));
  simulator.run_for(2 * options.poll_delay);
  EXPECT_TRUE(scheduler.claim_job(failed_poll).value().has_flatten());
}

TEST_F(JobAdoptionTest, WorkerThatDoesNotReceiveItsClaimYieldsToAnother) {
  options.claim_timeout = options.retry_delay = 0s;
  JobScheduler scheduler(state, 2, options);
  proto::PollJobRequest repeated_poll = make_poll(1, {});
  repeated_poll.set_sequence(1);
  scheduler.record_poll(repeated_poll);
  EXPECT_TRUE(scheduler.claim_job(repeated_poll).value().has_flatten());
  const proto::PollJobRequest other_poll = make_poll(2, {});
  scheduler.record_poll(other_poll);

  scheduler.record_poll(repeated_poll);

  EXPECT_FALSE(scheduler.claim_job(repeated_poll));
  EXPECT_TRUE(scheduler.claim_job(other_poll).value().has_flatten());
}

}  // namespace
}  // namespace caldera::shard_test
