// The workers back up a schedule's snapshots to a repository in memory.
#include "cluster/gateway_fixture.h"
#include "management/backups.h"
#include "management/image_export.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/volumes.h"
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
      configuration.worker.backup = {[store = store](const S3Address&) { return store; },
                                     [] {
                                       auto executor = std::make_unique<backup::DelayingExecutor>();
                                       executor->draw_delay = [] { return 100ms; };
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

TEST_F(ScheduledBackupTest, StatusWarnsWithoutAWorkerThatHasTheKeys) {
  start_backups(1, 0, /*has_access=*/false);
  run_for(kIntervalSeconds * 3s);
  EXPECT_THAT(get_warnings(), Contains(HasSubstr("s3_config")));
  EXPECT_TRUE(list_states().front().is_late);
}

}  // namespace
}  // namespace caldera
