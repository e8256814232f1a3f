#include "management/recovery/replica_survey.h"

#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using ReplicaSurveyTest = ClusterFixture;

TEST_F(ReplicaSurveyTest, ReportsEveryNodeWithoutAQuorum) {
  start_cluster();
  for (const std::string& name : make_names("metadata-", 3)) {
    get_process(name).crash();
  }
  get_disk("metadata-0").erase();
  get_process("metadata-0").restart();
  simulator.run_for(1s);

  const ReplicaSurvey survey = run(survey_replicas);
  const auto get_address = [&](int index) {
    return format_address(get_metadata_addresses()[index]);
  };
  EXPECT_EQ(survey.hosts.size(), kMetadataNodeCount);
  EXPECT_EQ(survey.find_replica(get_address(0), 0)->last_index(), 0);
  EXPECT_FALSE(survey.hosts.at(get_address(1)));
  EXPECT_GT(survey.find_replica(get_address(4), 1)->last_index(), 0);
  EXPECT_EQ(survey.find_newest_replicas().size(), kShardCount + 1);
}

}  // namespace
}  // namespace caldera::management
