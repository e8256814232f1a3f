#pragma once

#include "cluster/metadata_loss_fixture.h"
#include "management/attachments.h"
#include "management/check.h"
#include "management/recovery/recovery.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera::management {

inline constexpr const char* kIoError = "the server replied with error 5";

// Runs the recovery commands.
class DisasterRecoveryTest : public MetadataLossFixture {
 protected:
  template <typename T, typename... Parameters>
  T execute(Task<Result<T>> (*operation)(Context, Parameters...),
            std::type_identity_t<Parameters>... arguments) {
    Result<T> result = run(operation(cluster->make_context(), std::move(arguments)...));
    EXPECT_TRUE(result) << result.error().message;
    return std::move(result).value();
  }

  Status try_back_up() {
    backup_file.clear();
    return run(back_up_metadata(cluster->make_context(), [this](std::string_view bytes) {
      backup_file += bytes;
      return Status();
    }));
  }

  void back_up() {
    ASSERT_TRUE(try_back_up());
    backup = parse_metadata_backup(backup_file).value();
  }

  RecoveryPlan force_quorum() {
    RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
    execute(execute_recovery, plan);
    return plan;
  }

  uint32_t restore_onto_blank_disks() {
    restart_nodes(NodeRole::kMetadata, make_blank_images());
    run_for(10s);
    const RecoveryPlan plan = execute(plan_metadata_restore, &backup);
    execute(execute_recovery, plan);
    return plan.request.generation();
  }

  // As if `group` alone had lost all of its replicas.
  void restore_group(ShardId group, RecoverySource source = RecoverySource::kBackup) {
    RecoveryPlan plan = execute(plan_metadata_restore, &backup);
    plan.groups = {plan.groups.at(group.value)};
    plan.groups.front().source = source;
    const std::vector layouts{plan.request.groups(static_cast<int>(group.value))};
    plan.request.mutable_groups()->Assign(layouts.begin(), layouts.end());
    plan.request.set_replaces_cluster_group(group == ShardId());
    execute(execute_recovery, plan);
  }

  void create_volume(const std::string& name) {
    ASSERT_TRUE(run(create_volumes(cluster->make_context(), {name}, kMiB)));
  }

  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(run(create_snapshots(cluster->make_context(), {{kVolume, name}})));
  }

  void create_clone(const std::string& snapshot, const std::string& name) {
    ASSERT_TRUE(run(clone_volume(cluster->make_context(), {kVolume, snapshot}, name)));
  }

  std::vector<std::string> list_volume_names() {
    std::vector<std::string> names;
    for (const VolumeInfo& volume : run(list_volumes(cluster->make_context())).value()) {
      names.push_back(volume.name);
    }
    return names;
  }

  nbd::Client& open_volume(const std::string& name = kVolume) {
    return connect(attach_volume(name));
  }

  // Moves the volume's journal into a chunk, and so deletes its segments.
  void destage_volume() {
    ASSERT_TRUE(run(detach_volumes(cluster->make_context(), {kVolume})));
    while (get_status().segment_count != 0) {
      run_for(10s);
    }
    run_for(10s);
  }

  void resume_and_expect_consistency() {
    execute(resume_reclamation);
    run_for(60s);
    expect_healthy();
    EXPECT_EQ(execute(check_cluster, {}).orphan_fragment_count, 0);
  }

  std::string backup_file;
  MetadataBackup backup;
};

}  // namespace caldera::management
