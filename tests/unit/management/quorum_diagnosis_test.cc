#include "management/recovery/quorum_diagnosis.h"

#include "management/maintenance.h"
#include "management/metadata_groups.h"
#include "management/recovery/replica_survey.h"
#include "management/status.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "raft/configuration.h"
#include "raft/options.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Indexes = std::vector<int>;

class QuorumDiagnosisTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(12);
    ASSERT_THAT(run(create_volumes, {"first"}, kGiB), is_success());
  }

  static std::string get_name(int index) { return fmt::format("metadata-{}", index); }
  std::string get_address(int index) { return format_address(get_metadata_addresses()[index]); }

  void cut_power(const Indexes& indexes) {
    for (const int index : indexes) {
      get_process(get_name(index)).lose_power();
    }
  }

  void restart_nodes(const Indexes& indexes) {
    for (const int index : indexes) {
      get_process(get_name(index)).restart();
    }
  }

  // Writes two more volumes to the logs, cuts the power, and overwrites every copy of the
  // first name on the disks `indexes`.
  void damage_logs(const Indexes& indexes) {
    for (const std::string name : {"in-damaged-record", "last"}) {
      ASSERT_THAT(run(create_volumes, {name}, kGiB), is_success());
      simulator.run_for(1s);
    }
    cut_power(all_nodes);
    for (const int index : indexes) {
      SimulatedDisk& disk = get_disk(get_name(index));
      const Buffer image = disk.read_directly(0, disk.get_size());
      const std::string_view contents = to_string_view(image.get_bytes());
      for (size_t offset = 0;
           (offset = contents.find("in-damaged", offset + 1)) != std::string::npos;) {
        for (size_t byte_index = 0; byte_index < 8; ++byte_index) {
          disk.corrupt_byte(offset + byte_index);
        }
      }
    }
    restart_nodes(all_nodes);
  }

  void expect_healthy_cluster(size_t volume_count) {
    wait_until_nodes_up();
    EXPECT_EQ(run(get_status).tolerated_metadata_failure_count, 2);
    EXPECT_EQ(run(list_volumes).value().size(), volume_count);
  }

  const Indexes all_nodes{0, 1, 2, 3, 4};
};

TEST_F(QuorumDiagnosisTest, NodesLostInAPowerLossNeedTheOnePrintedCommand) {
  cut_power(all_nodes);
  get_disk("metadata-1").erase();
  restart_nodes({1, 2, 3, 4});
  simulator.run_for(1min);
  const std::string command =
      fmt::format("'caldera metadata declare-lost {} {} --yes'", get_address(0), get_address(1));
  EXPECT_THAT(run(get_status).problems,
              ElementsAre(AllOf(HasSubstr("1 of 5 replicas have a blank"),
                                HasSubstr("1 of 5 replicas do not answer"), HasSubstr(command))));

  EXPECT_THAT(run(declare_replicas_lost, {get_address(0)}),
              is_error(ErrorCode::kConflict, get_address(0)));
  EXPECT_THAT(run(declare_replicas_lost, {get_address(0), get_address(1), get_address(2)}),
              is_error(ErrorCode::kConflict, get_address(2)));
  EXPECT_THAT(run(declare_replicas_lost, {"no-port"}),
              is_error(ErrorCode::kInvalidArgument, "no-port"));
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);

  ASSERT_THAT(run(declare_replicas_lost, {get_address(0), get_address(1)}), is_success());
  EXPECT_EQ(run(get_status).health, Health::kDegraded);
  restart_nodes({0});
  expect_healthy_cluster(1);
}

// Of 7 members, 0 and 1 have blank disks, and 5 and 6 are replacements that may complete a
// majority. Member 2 has an empty log if it has abandoned a fork.
ReplicaSurvey make_survey_with_replacements(bool has_abandoned_fork) {
  raft::proto::ReplicaReport member_report;
  member_report.set_last_index(10);
  member_report.set_last_term(1);
  member_report.set_configuration_index(5);
  member_report.set_is_recovering(true);
  for (uint64_t index = 0; index < 7; ++index) {
    const std::string address = fmt::format("metadata-{}:7000", index);
    *member_report.mutable_configuration()->add_members() =
        index < 5 ? raft::make_member(address, index + 1, raft::proto::ROLE_VOTER)
                  : raft::make_member(address, 0, raft::proto::ROLE_REPLACEMENT);
    if (index < 5) {
      *member_report.add_recovery_members() = *member_report.configuration().members().rbegin();
    }
  }
  ReplicaSurvey survey;
  for (uint64_t index = 0; index < 7; ++index) {
    raft::proto::HostReport host;
    raft::proto::ReplicaReport& replica = *host.add_replicas();
    replica.set_configuration_index(0);
    replica.set_is_recovering(true);
    if (index > 2 || (index == 2 && !has_abandoned_fork)) {
      replica = member_report;
    }
    replica.mutable_hard_state()->set_replica_id(index < 2 ? index + 100 : index + 1);
    survey.hosts.emplace(fmt::format("metadata-{}:7000", index), std::move(host));
  }
  return survey;
}

TEST(SurveyDiagnosisTest, ReplacementsCompleteNoMajorityBesideAVoterWithAnEmptyLog) {
  EXPECT_THAT(diagnose_replica_survey(make_survey_with_replacements(/*has_abandoned_fork=*/false)),
              ElementsAre(HasSubstr("declare-lost")));
  EXPECT_THAT(diagnose_replica_survey(make_survey_with_replacements(/*has_abandoned_fork=*/true)),
              ElementsAre(HasSubstr("force-quorum")));
}

TEST_F(QuorumDiagnosisTest, NamesAMajorityOfBlankDisks) {
  cut_power({0, 1, 2});
  for (const int index : {0, 1, 2}) {
    get_disk(get_name(index)).erase();
  }
  restart_nodes({0, 1, 2});
  EXPECT_THAT(run(get_status).problems,
              ElementsAre(AllOf(HasSubstr("3 of 5 replicas have a blank"),
                                HasSubstr("force-quorum"), Not(HasSubstr("--timeout")))));
  EXPECT_THAT(run(declare_replicas_lost, {get_address(0), get_address(1), get_address(2)}),
              is_error(ErrorCode::kConflict, "lets no metadata group"));
}

TEST_F(QuorumDiagnosisTest, VacantVotersBlockNoRecoveryAndAddNoTolerance) {
  cut_power({0, 1});
  simulator.run_for(raft::ReplicaOptions().vacancy_timeout + 3s);
  cut_power({2, 3, 4});
  restart_nodes({2, 3, 4});
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(status.problems, Contains(HasSubstr("metadata-0, metadata-1")));
  EXPECT_EQ(status.tolerated_metadata_failure_count, 0);
  EXPECT_FALSE(run(assess_stop, {.names = {"metadata-2"}}).value().is_safe());

  start_metadata_node("metadata-5");
  simulator.run_for(3s);
  ASSERT_THAT(run(move_metadata_replicas, "metadata-0", "metadata-5"), is_success());
  ASSERT_THAT(run(wait_until_groups_converged), is_success());
  EXPECT_EQ(run(get_status).tolerated_metadata_failure_count, 1);
}

TEST_F(QuorumDiagnosisTest, ReplicasThatAreCatchingUpAreNotUp) {
  cut_power({0});
  simulator.run_for(raft::ReplicaOptions().vacancy_timeout + 3s);
  start_metadata_node("metadata-5");
  simulator.run_for(3s);
  get_disk("metadata-5").set_latency(1h, 1h);
  ASSERT_THAT(run(move_metadata_replicas, "metadata-0", "metadata-5"), is_success());
  simulator.run_for(3s);
  const ClusterStatus status = run(get_status);
  EXPECT_THAT(status.problems, Contains(HasSubstr("catching up: metadata-0, metadata-5")));
  EXPECT_EQ(status.tolerated_metadata_failure_count, 1);
  EXPECT_FALSE(run(assess_stop, {.names = {"metadata-1", "metadata-2"}}).value().is_safe());
}

TEST_F(QuorumDiagnosisTest, OneDamagedDiskDoesNotBlockRecoveryFromAPowerLoss) {
  damage_logs({0});
  expect_healthy_cluster(3);
}

TEST_F(QuorumDiagnosisTest, DamagedMajorityIsReportedAndKeepsItsDisksAndItsReadableState) {
  damage_logs({0, 1, 2});
  const uint64_t write_count = get_disk("metadata-0").get_counters().write_count;
  simulator.run_for(1min);
  EXPECT_THAT(run(get_status).problems, ElementsAre(HasSubstr("3 of 5 replicas have a damaged")));
  EXPECT_EQ(get_disk("metadata-0").get_counters().write_count, write_count);
  EXPECT_GT(run(survey_replicas).find_replica(get_address(0), 0)->last_index(), 0);
}

TEST_F(QuorumDiagnosisTest, ConflictHaltsTheGroupsAndTheirGarbageVerdicts) {
  std::vector<SimulatedDisk::Image> images;
  const auto swap_disks = [&](const Indexes& indexes) {
    cut_power(indexes);
    for (const int index : indexes) {
      SimulatedDisk& disk = get_disk(get_name(index));
      disk.restore_image(std::exchange(images[index], disk.save_image()));
    }
  };
  const auto gives_verdicts = [&](int index) {
    proto::FindGarbageRequest request;
    request.set_shard(1);
    request.set_node(1);  // Only the response to a storage node permits a deletion.
    const auto send_request = [&] {
      const auto response = get_client_process().run(get_client().get_rpc().call(
          get_metadata_addresses()[index], methods::kFindGarbage, request, {}, {.timeout = 1s}));
      return response.has_value();
    };
    // The first request may only detect that the connection to a restarted node has failed.
    const bool is_answered = send_request();
    return is_answered || send_request();
  };
  EXPECT_EQ(std::ranges::count_if(all_nodes, gives_verdicts), 1);
  cut_power(all_nodes);
  for (const int index : all_nodes) {
    images.push_back(get_disk(get_name(index)).save_image());
  }
  for (const std::string name : {"second", "third"}) {
    restart_nodes(all_nodes);
    wait_until_nodes_up();
    ASSERT_THAT(run(create_volumes, {name}, kGiB), is_success());
  }
  swap_disks(all_nodes);
  restart_nodes(all_nodes);
  simulator.run_for(10s);

  swap_disks({0});
  restart_nodes({0});
  simulator.run_for(10s);
  EXPECT_THAT(run(get_status).problems, Contains(HasSubstr("was rolled back")));
  EXPECT_TRUE(std::ranges::none_of(all_nodes, gives_verdicts));

  restart_nodes(all_nodes);
  simulator.run_for(10s);
  EXPECT_THAT(run(get_status).problems, Contains(HasSubstr("committed entries conflict")));
  EXPECT_TRUE(std::ranges::none_of(all_nodes, gives_verdicts));

  swap_disks({1, 2, 3, 4});
  restart_nodes(all_nodes);
  expect_healthy_cluster(3);
}

}  // namespace
}  // namespace caldera::management
