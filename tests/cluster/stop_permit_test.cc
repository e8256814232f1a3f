#include <gmock/gmock.h>

#include "cluster/fault_fixture.h"
#include "management/maintenance.h"
#include "management/upgrade.h"

namespace caldera {
namespace {

using Names = std::vector<std::string>;
using testing::ElementsAre;
using testing::HasSubstr;

class StopPermitTest : public FaultFixture {
 protected:
  Task<Result<management::StopAssessment>> reserve_stop(Names names, Duration duration = 5min) {
    return management::reserve_stop(cluster->make_context(), {.names = std::move(names)}, duration);
  }

  bool is_safe_to_stop(Names names) {
    return run(management::assess_stop(cluster->make_context(), {.names = std::move(names)}))
        .value()
        .is_safe();
  }
};

TEST_F(StopPermitTest, OnlyOneOfConcurrentCallersGetsTheSpareVoter) {
  start_with_data({});
  run_for(10s);
  std::vector<Task<Result<management::StopAssessment>>> requests;
  for (const char* const name : {"metadata-0", "metadata-1", "metadata-2"}) {
    requests.push_back(reserve_stop({name}));
  }

  Names reserved_names;
  for (const auto& assessment : run(wait_for_all(std::move(requests)))) {
    ASSERT_TRUE(assessment) << assessment.error().message;
    EXPECT_EQ(assessment->is_safe(), !assessment->reserved_names.empty());
    std::ranges::copy(assessment->reserved_names, std::back_inserter(reserved_names));
  }
  EXPECT_EQ(reserved_names.size(), 1);
}

TEST_F(StopPermitTest, OnlyOneOfConcurrentCallersGetsTheSpareStorageHost) {
  start_with_data({.storage_node_count = 12});
  std::vector<Task<Result<management::StopAssessment>>> requests;
  for (const char* const name : {"storage-0", "storage-1", "storage-2"}) {
    requests.push_back(reserve_stop({name}));
  }
  EXPECT_EQ(std::ranges::count_if(run(wait_for_all(std::move(requests))),
                                  [](const auto& result) { return result.value().is_safe(); }),
            1);
}

TEST_F(StopPermitTest, PermitSurvivesARestartOfAllReplicasAndEndsOrExpires) {
  start_with_data({});
  run_for(10s);
  ASSERT_THAT(run(reserve_stop({"metadata-1", "storage-3"})).value().reserved_names,
              ElementsAre("storage-3", "metadata-1"));
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.restart();
  }
  run_for(20s);

  EXPECT_THAT(run(reserve_stop({"metadata-2"})).value().problems,
              ElementsAre(HasSubstr("1 of 3 voters")));
  EXPECT_TRUE(is_safe_to_stop({"metadata-1"}));
  ASSERT_TRUE(run(management::end_maintenance(cluster->make_context(), {.names = {"metadata-1"}})));
  ASSERT_TRUE(run(reserve_stop({"metadata-2"}, 30s)).value().is_safe());
  EXPECT_FALSE(is_safe_to_stop({"metadata-0"}));
  run_for(31s);
  EXPECT_TRUE(is_safe_to_stop({"metadata-0"}));
}

TEST_F(StopPermitTest, ReleaseOfAPermitFromBeforeTheFinalizationKeepsLaterPermits) {
  start_with_data({.metadata = {.initial_shard_count = 1,
                                .cluster = {.initial_format_version = kFormatVersion4}}});
  run_for(10s);
  const auto permit = run(management::acquire_stop_permit(
      cluster->make_context(), {.names = {"metadata-1"}}, 5min, /*permit_id=*/1));
  ASSERT_THAT(permit.value().reserved_names, ElementsAre("metadata-1"));
  ASSERT_TRUE(run(management::finalize_upgrade(cluster->make_context())));
  const management::NodeSelection selection{.names = {"metadata-1"}, .permit_holder = "operator"};
  ASSERT_TRUE(run(management::start_maintenance(cluster->make_context(), selection, 5min)));

  ASSERT_TRUE(run(management::release_stop_permit(cluster->make_context(), *permit,
                                                  /*ends_other_permits=*/false)));
  EXPECT_FALSE(is_safe_to_stop({"metadata-0"}));
  ASSERT_TRUE(run(management::end_maintenance(cluster->make_context(), selection)));
  EXPECT_TRUE(is_safe_to_stop({"metadata-0"}));
}

TEST_F(StopPermitTest, FormatVersion3ReservesOnlyStorageNodes) {
  start_with_data({.metadata = {.initial_shard_count = 1,
                                .cluster = {.initial_format_version = kFormatVersion3}}});
  run_for(10s);
  EXPECT_THAT(run(management::reserve_stop(cluster->make_context(), {.rack = "rack-1"}, 5min))
                  .value()
                  .reserved_names,
              ElementsAre("storage-1"));
  EXPECT_TRUE(has_error(run(reserve_stop({"metadata-1"})), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace caldera
