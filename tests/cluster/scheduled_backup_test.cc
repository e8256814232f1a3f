// The workers back up a schedule's snapshots to a repository in memory.
#include "cluster/gateway_fixture.h"
#include "management/backups.h"
#include "management/image_export.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/volumes.h"
#include "protocol/backup_job_methods.h"
#include "protocol/volume_methods.h"
#include "simulation/message_interceptor.h"
#include "unit/backup/repository_fixture.h"

namespace caldera {
namespace {

using management::VolumeBackupInfo;
using testing::Contains;
using testing::HasSubstr;

constexpr uint32_t kIntervalSeconds = 20;

class MemorySink final : public management::ImageSink {
 public:
  Status begin(const management::ExportedSnapshot& snapshot) override {
    image.resize(snapshot.size_bytes);
    return {};
  }
  Status write(uint64_t offset, ByteSpan data) override {
    image.replace(offset, data.size(), to_string_view(data));
    return {};
  }
  Status write_zeroes(uint64_t /*offset*/, uint64_t /*length*/) override { return {}; }

  std::string image;
};

Task<Result<std::string>> restore_image(backup::Repository& repository,
                                        backup::format::Backup description) {
  std::string image(description.size_bytes(), '\0');
  backup::BackupDownload download(repository, std::move(description));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto extents, co_await download.read_next_pack());
    if (extents.empty()) {
      co_return image;
    }
    for (const auto& [offset, data] : extents) {
      image.replace(offset, data.size(), to_string_view(data.get_bytes()));
    }
  }
}

class ScheduledBackupTest : public GatewayFixture {
 protected:
  void start_backups(uint32_t keep_count, uint64_t bytes_per_second = 0, bool has_access = true) {
    simulation::ClusterConfiguration configuration{.worker_count = 2};
    configuration.metadata.initial_shard_count = 2;
    if (has_access) {
      configuration.worker.backup = {
          [this](const S3Address& address) { return open_store(address); },
          [this] {
            auto executor = std::make_unique<backup::DelayingExecutor>();
            executor->draw_delay = [delay = request_delay] { return delay; };
            return executor;
          },
          {1}};
    }
    start_cluster(std::move(configuration));
    ASSERT_TRUE(run(management::set_schedule(cluster->make_context(),
                                             {.name = "nightly",
                                              .interval_seconds = kIntervalSeconds,
                                              .keep_count = keep_count,
                                              .repository = "s3://bucket",
                                              .backup_keep_count = 3,
                                              .backup_bytes_per_second = bytes_per_second})));
  }

  std::vector<VolumeBackupInfo> list_states() {
    return run(management::list_volume_backups(cluster->make_context(), std::nullopt)).value();
  }

  std::vector<std::string> get_warnings() {
    return run(management::get_status(cluster->make_context())).warnings;
  }

  std::vector<std::string> create_volumes(size_t count) {
    std::vector<std::string> names(count);
    std::ranges::generate(names, [index = 0]() mutable { return fmt::format("vm-{}", index++); });
    EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), names, kMiB)));
    return names;
  }

  size_t count_snapshots() {
    return run(management::list_snapshots(cluster->make_context(), kVolume)).value().size();
  }

  // Records the contents of the new snapshots.
  void run_and_export(Duration duration) {
    run_for(duration);
    const auto snapshots = run(management::list_snapshots(cluster->make_context(), kVolume));
    for (const management::SnapshotInfo& snapshot : snapshots.value()) {
      MemorySink sink;
      if (!images.contains(snapshot.name) &&
          run(management::export_image(cluster->make_context(),
                                       snapshot.volume + "@" + snapshot.name, sink,
                                       {.report_progress = [](uint64_t, uint64_t) {}}))) {
        images[snapshot.name] = sink.image;
      }
    }
  }

  void wait_until_up_to_date() {
    for (int step = 0; step < 200; ++step) {
      run_and_export(1s);
      if (std::ranges::all_of(list_states(), [](const VolumeBackupInfo& info) {
            return info.last_snapshot && info.pending_count == 0;
          })) {
        return;
      }
    }
    FAIL() << "backups are still pending";
  }

  // Returns the backups in a copy of the repository.
  std::vector<backup::format::Backup> expect_backups_restore() {
    auto& executor = cluster->get_client().create<backup::DelayingExecutor>();
    backup::Repository repository(std::make_shared<backup::MemoryStore>(*store), {1}, executor);
    auto backups = run(backup::list_backups(repository, std::nullopt)).value().backups;
    for (const backup::format::Backup& entry : backups) {
      EXPECT_TRUE(run(restore_image(repository, entry)).value() == images.at(entry.snapshot_name()))
          << entry.snapshot_name();
    }
    return backups;
  }

  std::shared_ptr<backup::MemoryStore> store = std::make_shared<backup::MemoryStore>();
  std::function<std::shared_ptr<backup::ObjectStore>(const S3Address&)> open_store =
      [this](const S3Address&) { return store; };
  Duration request_delay = 100ms;
  std::map<std::string, std::string> images;
};

TEST_F(ScheduledBackupTest, EveryBackupRestoresAfterCrashesOfWorkersAndLeaders) {
  start_backups(3);
  std::mt19937_64 random(1);
  nbd::Client& client = connect(volume_uri);
  for (int step = 0; step < 60; ++step) {
    ASSERT_TRUE(write_block(client, random() % 256, static_cast<char>('a' + step)));
    store->should_fail = [&] { return random() % 20 == 0; };
    Process& victim = step % 3 == 0 ? get_process(NodeRole::kMetadata, random() % 3)
                                    : get_process(NodeRole::kWorker, random() % 2);
    victim.crash();
    run_for(random() % 1000 * 1ms);
    victim.restart();
    run_and_export(random() % 6000 * 1ms);
    store->should_fail = nullptr;
    for (const backup::format::Backup& entry : expect_backups_restore()) {
      EXPECT_EQ(entry.is_incremental(), entry.sequence() > 1);
    }
  }
  wait_until_up_to_date();
  const auto backups = expect_backups_restore();
  ASSERT_EQ(backups.size(), 3);
  EXPECT_EQ(backups.back().snapshot_name(), list_states().front().last_snapshot);
  EXPECT_GT(backups.back().sequence(), 6);
}

TEST_F(ScheduledBackupTest, OutageHoldsTheBaseAndIsReported) {
  start_backups(1);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  wait_until_up_to_date();
  const VolumeBackupInfo before = list_states().front();
  EXPECT_FALSE(before.is_late);

  store->should_fail = [] { return true; };
  for (int step = 1; step < 20; ++step) {
    ASSERT_TRUE(write_block(client, step, 'b'));
    run_and_export(5s);
  }
  const VolumeBackupInfo during = list_states().front();
  EXPECT_TRUE(during.is_late);
  EXPECT_EQ(during.last_snapshot, before.last_snapshot);
  EXPECT_EQ(during.error, "injected");
  EXPECT_EQ(count_snapshots(), 3);
  EXPECT_THAT(get_warnings(), Contains(HasSubstr("are late")));
  EXPECT_THAT(get_warnings(), Contains(HasSubstr("injected")));

  store->should_fail = nullptr;
  wait_until_up_to_date();
  EXPECT_FALSE(list_states().front().is_late);
  for (const backup::format::Backup& entry : expect_backups_restore()) {
    EXPECT_EQ(entry.is_incremental(), entry.sequence() > 1);
  }
  ASSERT_TRUE(run(
      management::set_schedule(cluster->make_context(), {.name = "nightly", .repository = ""})));
  run_for((kIntervalSeconds + 2) * 1s);
  EXPECT_EQ(count_snapshots(), 1);
  EXPECT_TRUE(list_states().empty());
}

TEST_F(ScheduledBackupTest, WorkersShareTheBandwidth) {
  constexpr uint64_t kRate = 64 * kKiB;
  start_backups(1, kRate);
  std::mt19937_64 random(1);
  const std::vector<std::string> names{"a", "b", "c", "d"};
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), names, kMiB)));
  for (const std::string& name : names) {
    const Buffer data = Buffer::allocate(kMiB);
    std::ranges::generate(data.get_bytes(), [&] { return static_cast<std::byte>(random()); });
    ASSERT_TRUE(run(connect(attach_volume(name)).call(nbd::Command::kWrite, 0, kMiB, data)));
  }
  ASSERT_TRUE(cluster->run_until([&] { return !store->objects.empty(); }, 60s));
  const auto has_all_packs = [&] { return store->count_objects("data/") == names.size(); };
  const Duration expected_duration = names.size() * kMiB / kRate * 1s;
  EXPECT_FALSE(cluster->run_until(has_all_packs, expected_duration * 9 / 10));
  EXPECT_TRUE(cluster->run_until(has_all_packs, expected_duration / 4));
}

TEST_F(ScheduledBackupTest, BacklogStarvesNoVolume) {
  request_delay = 1500ms;  // A job takes longer than the interval.
  start_backups(1);
  create_volumes(200);
  run_for(300s);
  for (const VolumeBackupInfo& info : list_states()) {
    EXPECT_TRUE(info.last_snapshot) << info.volume;
  }
}

TEST_F(ScheduledBackupTest, LimitedScheduleLeavesSlotsToAnother) {
  const auto other_store = std::make_shared<backup::MemoryStore>();
  open_store = [&](const S3Address& address) { return address.key.empty() ? store : other_store; };
  start_backups(1, 64 * kKiB);
  std::mt19937_64 random(1);
  const Buffer data = Buffer::allocate(kMiB);
  std::ranges::generate(data.get_bytes(), [&] { return static_cast<std::byte>(random()); });
  ASSERT_TRUE(run(connect(volume_uri).call(nbd::Command::kWrite, 0, kMiB, data)));
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "base"}})));
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, "base"},
                                             fmt::format("clone-{}", index))));
  }
  run_for(2 * kIntervalSeconds * 1s);
  const auto count_running_jobs = [&] {
    return std::ranges::count(list_states(), true, &VolumeBackupInfo::is_running);
  };
  EXPECT_EQ(count_running_jobs(), 32);  // Half of the two workers' slots.
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"db"}, kMiB)));
  ASSERT_TRUE(
      run(management::set_schedule(cluster->make_context(), {.name = "frequent",
                                                             .interval_seconds = 2,
                                                             .keep_count = 1,
                                                             .volume_prefix = "db",
                                                             .repository = "s3://bucket/other",
                                                             .backup_keep_count = 1})));
  EXPECT_TRUE(
      cluster->run_until([&] { return other_store->count_objects("manifests/") > 0; }, 12s));
}

TEST_F(ScheduledBackupTest, FailedJobGoesToAnotherWorker) {
  const auto denied_store = std::make_shared<backup::MemoryStore>();
  denied_store->should_fail = [] { return true; };
  size_t failure_count = 0;
  size_t max_failure_count = 0;
  const Scheduler* failing_worker = nullptr;
  open_store = [&](const S3Address&) {
    failing_worker = failing_worker != nullptr ? failing_worker : &Scheduler::get_current();
    failure_count = failing_worker == &Scheduler::get_current() ? failure_count + 1 : 0;
    max_failure_count = std::max(max_failure_count, failure_count);
    return failure_count > 0 ? denied_store : store;
  };
  start_backups(1);
  run_for(20 * kIntervalSeconds * 1s);
  EXPECT_EQ(max_failure_count, 1);
  EXPECT_FALSE(list_states().front().is_late);
}

TEST_F(ScheduledBackupTest, UnavailableShardReleasesItsSlots) {
  start_backups(1);
  create_volumes(400);
  ASSERT_TRUE(cluster->run_until([&] { return store->count_objects("manifests/") > 0; }, 60s));
  const auto volumes = run(management::list_volumes(cluster->make_context())).value();
  const simulation::MessageInterceptor interceptor(
      *cluster,
      [](const simulation::InterceptedMessage& message) {
        const auto is_for_shard_2 =
            [&]<typename Request, typename Response>(rpc::Method<Request, Response> method) {
              return message.is_request && message.method_id == method.id &&
                     parse_message<Request>(to_bytes(message.request_body)).value().shard() == 2;
            };
        if (!is_for_shard_2(methods::kListBackupStates) &&
            !is_for_shard_2(methods::kGetSnapshots)) {
          message.deliver();
        }
      },
      /*includes_metadata_peers=*/true);
  run_for(100s);
  size_t working_count = 0;
  for (const management::VolumeInfo& volume : volumes) {
    if (volume.shard == ShardId(1)) {
      ++working_count;
      EXPECT_GT(store->count_objects("manifests/" + volume.id.substr(4)), 0);
    }
  }
  EXPECT_GT(working_count, 100);
  EXPECT_LT(working_count, 300);
}

TEST_F(ScheduledBackupTest, BackupOfAnotherSnapshotWithTheNameBlocksNoLaterOne) {
  start_backups(1);
  store->should_fail = [] { return true; };
  run_for(kIntervalSeconds * 1s);
  store->should_fail = nullptr;
  const auto snapshots = run(management::list_snapshots(cluster->make_context(), kVolume)).value();
  ASSERT_FALSE(snapshots.empty());
  const uint64_t volume_id = std::stoull(
      run(management::get_volume_info(cluster->make_context(), kVolume)).value().id.substr(4),
      nullptr, 16);
  backup::format::Manifest manifest;
  backup::format::Backup& earlier = *manifest.add_backups();
  earlier.set_sequence(1);
  earlier.set_volume_id(volume_id);
  earlier.set_snapshot_name(snapshots.front().name);
  const std::string name = backup::format_manifest_name(volume_id, 1);
  ASSERT_TRUE(
      store->objects.emplace(name, backup::encode_object({1}, name, manifest.SerializeAsString()))
          .second);
  run_for(3 * kIntervalSeconds * 1s);
  EXPECT_GT(list_states().front().last_snapshot, snapshots.front().name);
}

TEST_F(ScheduledBackupTest, StatusWarnsWithoutAWorkerThatHasTheKeys) {
  start_backups(1, 0, /*has_access=*/false);
  run_for(kIntervalSeconds * 3s);
  EXPECT_THAT(get_warnings(), Contains(HasSubstr("s3_config")));
  EXPECT_TRUE(list_states().front().is_late);
}

}  // namespace
}  // namespace caldera
