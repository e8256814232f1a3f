#include <gtest/gtest-spi.h>

#include "backup/volume_history.h"
#include "protocol/s3_address.h"
#include "unit/backup/repository_fixture.h"

namespace caldera::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RepositoryTest : public testing::Test, public RepositoryFixture {
 protected:
  // Returns the number of objects that no retained backup needs.
  size_t delete_leaked_objects() {
    const size_t count = store->objects.size();
    EXPECT_TRUE(run(expire_backups(repository, kVolumeId, kMaxBackupCount)));
    return count - store->objects.size();
  }

  // Advances the clock by `delay`, and backs up a snapshot whose time is off by `clock_error`.
  std::string back_up_after(Duration delay, uint32_t keep_count, Duration clock_error = {}) {
    std::string name = take_snapshot();
    snapshots[name].description.set_created_at_ms(
        (run(advance_wall_time(delay)) + clock_error).time_since_epoch() / 1ms);
    EXPECT_TRUE(run(back_up(name, {.keep_count = keep_count})));
    return name;
  }

  static Task<WallTime> advance_wall_time(Duration delay) {
    co_await sleep_for(delay);
    co_return get_wall_time();
  }

  void damage_first_pack() { store->objects.lower_bound("data/")->second.back() ^= 1; }
};

TEST(ObjectCodecTest, EveryDamageAndEveryOtherKeyOrNameIsDetected) {
  const std::string encoded = encode_object({1}, "name", "plaintext");
  EXPECT_EQ(decode_object({1}, "name", encoded).value(), "plaintext");
  EXPECT_THAT(encoded, testing::Not(HasSubstr("plaintext")));
  EXPECT_NE(encoded, encode_object({1}, "name", "plaintext"));
  EXPECT_TRUE(has_error(decode_object({2}, "name", encoded), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(decode_object({1}, "other", encoded), ErrorCode::kCorrupt));
  for (size_t offset = 0; offset < encoded.size(); ++offset) {
    std::string damaged = encoded;
    damaged[offset] ^= 1;
    EXPECT_TRUE(has_error(decode_object({1}, "name", damaged), ErrorCode::kCorrupt));
    EXPECT_TRUE(
        has_error(decode_object({1}, "name", encoded.substr(0, offset)), ErrorCode::kCorrupt));
  }
}

TEST(ObjectCodecTest, PreservesEverySize) {
  for (std::string plaintext; plaintext.size() < 100; plaintext += "x") {
    EXPECT_EQ(decode_object({1}, "name", encode_object({1}, "name", plaintext)).value(), plaintext);
  }
}

TEST(S3AddressTest, AcceptsOnlyAddressesThatNoServerNormalizes) {
  EXPECT_EQ(format_s3_address(parse_s3_address("s3://bucket/").value()), "s3://bucket");
  EXPECT_EQ(parse_s3_address("s3://bucket/a b/c+d/").value().key, "a b/c+d");
  for (const char* const text : {"", "s3://", "s3:///a", "s3://b", "s3://Bucket", "s3://bucket//a",
                                 "s3://bucket/a/../b", "s3://bucket/a\n", "https://bucket"}) {
    EXPECT_TRUE(has_error(parse_s3_address(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST_F(RepositoryTest, RandomChangesRestoreAndExpiryLeaksNothing) {
  for (int night = 0; night < 40; ++night) {
    for (uint64_t count = random() % 400; count > 0; --count) {
      const uint64_t block = random() % 3 * (kRegionBlockCount - 1000) + random() % 2000;
      if (random() % 8 == 0) {
        writes.erase(writes.lower_bound(block), writes.lower_bound(block + random() % 20));
      } else {
        write_blocks(block, 1 + random() % 4);
      }
    }
    if (night % 13 == 12) {
      snapshots.clear();
    }
    const std::string name = take_snapshot(night % 9 == 8 ? kGiB + 512 : 3 * kGiB);
    const auto created = run(back_up(name, {.keep_count = 1 + night % 4, .is_full = night == 20}));
    ASSERT_TRUE(created);
    EXPECT_EQ(created->backup.is_incremental(), night != 0 && night != 20 && night % 13 != 12);
    EXPECT_EQ(expect_all_backups_restore().back(), name);
    EXPECT_EQ(delete_leaked_objects(), 0);
  }
  EXPECT_TRUE(run(expire_backups(repository, kVolumeId, 0)));
  EXPECT_EQ(store->count_objects("data/"), 0);
  ASSERT_TRUE(run(back_up(take_snapshot())));
  EXPECT_EQ(expect_all_backups_restore().size(), 1);
}

TEST_F(RepositoryTest, CostFollowsTheChangesAndSpaceStaysBounded) {
  constexpr uint64_t kBlockCount = 8192;
  constexpr uint64_t kChangeCount = 400;
  constexpr uint64_t kNightCount = 60;
  write_blocks(0, kBlockCount);
  ASSERT_TRUE(run(back_up(take_snapshot())));
  store->creation_count = read_block_count = 0;
  ASSERT_TRUE(run(back_up(take_snapshot())));
  EXPECT_EQ(store->creation_count, 1);
  EXPECT_EQ(read_block_count, 0);
  for (uint64_t night = 0; night < kNightCount; ++night) {
    for (uint64_t count = 0; count < kChangeCount; ++count) {
      write_blocks(random() % kBlockCount, 1);
    }
    ASSERT_TRUE(run(back_up(take_snapshot(), {.keep_count = 1})));
    EXPECT_LE(std::exchange(read_block_count, 0), 2 * kChangeCount + kMaxPackBlockCount / 2);
  }
  uint64_t stored_bytes = 0;
  for (const auto& [name, contents] : store->objects) {
    stored_bytes += decode_object({1}, name, contents).value().size();
  }
  EXPECT_LT(stored_bytes, 2 * kBlockCount * kBlockSize);
  expect_all_backups_restore();
}

TEST_F(RepositoryTest, AnotherAttemptReadsOnlyThePacksThatAreMissing) {
  write_blocks(0, 5 * uint64_t{kMaxPackBlockCount});
  const std::string name = take_snapshot();
  store->should_fail = [&] { return store->count_objects("data/") >= 3; };
  EXPECT_FALSE(run(back_up(name)));
  run(executor.calls.join());
  store->should_fail = nullptr;
  read_block_count = 0;
  EXPECT_TRUE(run(back_up(name)));
  EXPECT_TRUE(run(back_up(name)));
  EXPECT_EQ(read_block_count, 2 * kMaxPackBlockCount);
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(name));
}

TEST_F(RepositoryTest, FailureOfAnyRequestLosesAndLeaksNothing) {
  for (int failing_index = 0; failing_index < 40; ++failing_index) {
    write_blocks(0, 10);
    write_blocks(kRegionBlockCount, 10);
    int request_count = 0;
    store->should_fail = [&] { return request_count++ >= failing_index; };
    std::ignore = run(back_up(take_snapshot(), {.keep_count = 1}));
    run(executor.calls.join());
    store->should_fail = nullptr;
    EXPECT_GE(expect_all_backups_restore().size(), failing_index == 0 ? 0 : 1);
    write_blocks(0, 10);
    ASSERT_TRUE(run(back_up(take_snapshot(), {.keep_count = 1})));
    EXPECT_EQ(delete_leaked_objects(), 0) << failing_index;
  }
}

TEST_F(RepositoryTest, DamagedOrMissingObjectNeverGivesAWrongImage) {
  for (int night = 0; night < 3; ++night) {
    for (int count = 0; count < 600; ++count) {
      write_blocks(random() % 3000, 1);
    }
    ASSERT_TRUE(run(back_up(take_snapshot())));
  }
  const auto intact = store->objects;
  const auto backups = run(list_backups(repository, "vm")).value().backups;
  for (const auto& [name, contents] : intact) {
    for (const bool is_missing : {false, true}) {
      store->objects = intact;
      store->objects[name].back() ^= 1;
      store->objects.erase(is_missing ? name : "");
      EXPECT_TRUE(run(repository.check_readable()));
      size_t failure_count = 0;
      for (const format::Backup& backup : backups) {
        const auto restored = run(restore_backup(backup));
        std::set<std::string> verified_names;
        EXPECT_EQ(run(verify_backup(repository, backup, verified_names)).has_value(),
                  restored.has_value());
        EXPECT_TRUE(restored ? *restored == expected_writes.at(backup.snapshot_name())
                             : restored.error().message.contains(name));
        failure_count += restored ? 0 : 1;
      }
      EXPECT_EQ(failure_count > 0, name.starts_with("data/") || name.starts_with("manifests/"));
      run(executor.calls.join());
    }
  }
}

TEST_F(RepositoryTest, DamagedNewestManifestStopsWritersButNotRestores) {
  write_blocks(0, 10);
  const std::string first = take_snapshot();
  ASSERT_TRUE(run(back_up(first)));
  ASSERT_TRUE(run(back_up(take_snapshot())));
  store->objects[format_manifest_name(kVolumeId, 2)].back() ^= 1;
  const auto objects = store->objects;
  EXPECT_TRUE(has_error(run(back_up(take_snapshot(), {.keep_count = 1})), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(run(expire_backups(repository, kVolumeId, 1)), ErrorCode::kCorrupt));
  EXPECT_TRUE(store->objects == objects);
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(first));
  store->objects.erase(format_manifest_name(kVolumeId, 2));
  ASSERT_TRUE(run(back_up(take_snapshot())));
  EXPECT_EQ(expect_all_backups_restore().size(), 2);
}

TEST_F(RepositoryTest, RefusesAnotherClusterAnotherKeyAndAStoreThatOverwrites) {
  EXPECT_TRUE(has_error(run(repository.claim_for_cluster("other")), ErrorCode::kConflict));
  Repository other(store, {2}, executor);
  EXPECT_TRUE(has_error(run(other.check_readable()), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run(other.claim_for_cluster("cluster")), ErrorCode::kPermissionDenied));

  ASSERT_TRUE(run(back_up(take_snapshot())));
  store->objects.erase("repository");
  EXPECT_TRUE(has_error(run(repository.claim_for_cluster("other")), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run(other.claim_for_cluster("cluster")), ErrorCode::kPermissionDenied));
  EXPECT_FALSE(store->objects.contains("repository"));

  format::Descriptor descriptor;
  descriptor.set_cluster_uuid("other");
  ASSERT_TRUE(run(repository.create_object("repository", descriptor.SerializeAsString())));
  ASSERT_TRUE(run(repository.claim_for_cluster("other")));
  EXPECT_TRUE(has_error(run(back_up(take_snapshot())), ErrorCode::kConflict));
  store->overwrites_objects = true;
  EXPECT_TRUE(has_error(run(repository.claim_for_cluster("other")), ErrorCode::kUnsupported));
}

TEST_F(RepositoryTest, ManifestsOutrankADamagedDescriptorAndOneWithAnotherKey) {
  ASSERT_TRUE(run(back_up(take_snapshot())));
  store->objects["repository"].back() ^= 1;
  EXPECT_TRUE(run(repository.claim_for_cluster("cluster")));
  store->objects["repository"] = encode_object({2}, "repository", "");
  EXPECT_TRUE(run(repository.check_readable()));
}

TEST_F(RepositoryTest, BackupAfterAMissingObjectRestores) {
  for (const uint64_t region : {0, 1}) {  // The first has an index object.
    for (uint64_t block = 0; block < (region == 0 ? 4000 : 2); block += 2) {
      write_blocks(region * kRegionBlockCount + block, 1);
    }
  }
  ASSERT_TRUE(run(back_up(take_snapshot())));
  ASSERT_EQ(store->count_objects("data/"), 4);
  const auto intact = store->objects;
  const std::string name = take_snapshot();
  for (const auto& [object, contents] : intact) {
    store->objects = intact;
    store->objects.erase(object.starts_with("data/") ? object : "");
    const auto created = run(back_up(name, {.keep_count = 1}));
    ASSERT_TRUE(created && created->backup.is_incremental());
    EXPECT_THAT(expect_all_backups_restore(), ElementsAre(name)) << object;
  }
}

TEST_F(RepositoryTest, BackupReplacesAPackWhoseEtagHasChanged) {
  write_blocks(0, 2 * uint64_t{kMaxPackBlockCount});
  write_blocks(kRegionBlockCount, 1);
  for (uint64_t block = 0; block < 3; ++block) {
    write_blocks(block, 1);
    back_up_after(1s, 1);
  }
  EXPECT_EQ(store->data_read_count, 0);
  damage_first_pack();
  const std::string name = back_up_after(1s, 1);
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(name));
  EXPECT_EQ(delete_leaked_objects(), 0);
  store->data_read_count = 0;
  back_up_after(1s, 1);
  EXPECT_EQ(store->data_read_count, 0);
}

TEST_F(RepositoryTest, BackupsOfThirtyDaysVerifyEachSharedPackOnce) {
  store->has_etags = false;
  write_blocks(0, 8 * uint64_t{kMaxPackBlockCount});
  back_up_after(0s, 1);
  damage_first_pack();
  for (int day = 0; day < 30; ++day) {
    back_up_after(24h, 1);
  }
  EXPECT_THAT(store->data_read_count, testing::AnyOf(8, 9));  // The replacement may be due too.
  EXPECT_EQ(expect_all_backups_restore().size(), 1);
}

// A known issue: no later snapshot is as new. See journal/bugs/future-time-stops-expiry.md.
TEST_F(RepositoryTest, SnapshotWithAFutureTimeExpires) {
  back_up_after(0s, 2, 24h * 365);
  back_up_after(25h, 2);
  back_up_after(1h, 2);
  const size_t backup_count = expect_all_backups_restore().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(backup_count, 2), "backup_count");
}

TEST_F(RepositoryTest, LateBackupDoesNotDisplaceASnapshotWithAFutureTime) {
  const std::string newest = back_up_after(0s, 1, 24h * 365);
  const std::string late = back_up_after(1h, 1, -2h);
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(newest, late));
}

TEST_F(RepositoryTest, SnapshotsOfOneFastClockKeepTheirOrder) {
  for (const Duration clock_error : {1h, 24h * 365}) {
    ASSERT_TRUE(run(expire_backups(repository, kVolumeId, 0)));
    const std::string newer = back_up_after(0s, 1, clock_error);
    const std::string older = back_up_after(1h, 1, clock_error - 70min);
    EXPECT_THAT(expect_all_backups_restore(), ElementsAre(newer, older));
  }
}

TEST_F(RepositoryTest, VeryLateBackupFromAFastClockDisplacesNothing) {
  back_up_after(0s, 1, 48h);
  back_up_after(30h, 1, 17h);
  EXPECT_EQ(expect_all_backups_restore().size(), 2);
}

TEST_F(RepositoryTest, RepetitionReplacesALostBackupAndLeaksNothing) {
  std::vector<std::string> names;
  for (uint64_t night = 0; night < 3; ++night) {
    write_blocks(night * kRegionBlockCount, 10);
    write_blocks(2 * uint64_t{kRegionBlockCount} + 100, 100);
    names.push_back(back_up_after(1s, 3));
  }
  const auto intact = store->objects;
  for (const auto& [object, contents] : intact) {
    store->objects = intact;
    store->objects.erase(object.starts_with("data/") ? object : "");
    for (const std::string& name : names) {
      ASSERT_TRUE(run(back_up(name)));
    }
    EXPECT_THAT(expect_all_backups_restore(), testing::UnorderedElementsAreArray(names)) << object;
    for (const uint32_t keep_count : {3, 2, 1}) {
      back_up_after(1s, keep_count);
      expect_all_backups_restore();
    }
    EXPECT_EQ(delete_leaked_objects(), 0) << object;
  }
}

TEST_F(RepositoryTest, ExpiryVerifiesABackupWithoutEtagDigests) {
  for (int night = 0; night < 2; ++night) {
    write_blocks(0, 10);
    back_up_after(1s, 2);
  }
  const std::string name = format_manifest_name(kVolumeId, 2);
  auto manifest = run(repository.read_message<format::Manifest>(name)).value();
  manifest.mutable_regions(0)->clear_etag_digest();
  store->objects[name] = encode_object({1}, name, manifest.SerializeAsString());
  std::prev(store->objects.lower_bound("manifests/"))->second.resize(100);
  EXPECT_TRUE(has_error(run(expire_backups(repository, kVolumeId, 1)), ErrorCode::kCorrupt));
}

TEST_F(RepositoryTest, TruncatedObjectsOfAnEarlierAttemptAreReplaced) {
  for (uint64_t block = 0; block < 4000; block += 2) {
    write_blocks(block, 1);
  }
  const std::string name = take_snapshot();
  ASSERT_TRUE(run(back_up(name)));
  store->objects.erase(format_manifest_name(kVolumeId, 1));
  for (auto& [object, contents] : store->objects) {
    contents.resize(object.starts_with("data/") ? contents.size() / 2 : contents.size());
  }
  ASSERT_TRUE(run(back_up(name)));
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(name));
}

TEST_F(RepositoryTest, AcknowledgedUploadThatIsNotStoredIsRepeated) {
  write_blocks(0, 10);
  size_t lost_count = 0;
  store->should_fail = [&] {
    if (lost_count == 0) {
      lost_count = std::erase_if(
          store->objects, [](const auto& entry) { return entry.first.starts_with("data/"); });
    }
    return false;
  };
  ASSERT_TRUE(run(back_up(take_snapshot())));
  store->should_fail = nullptr;
  EXPECT_EQ(lost_count, 1);
  EXPECT_EQ(expect_all_backups_restore().size(), 1);
}

TEST_F(RepositoryTest, OversizedManifestIsNotCommitted) {
  write_blocks(0, 10);
  const std::string first = take_snapshot();
  ASSERT_TRUE(run(back_up(first)));
  write_blocks(0, 10);
  EXPECT_TRUE(has_error(run(back_up(take_snapshot(), {.keep_count = 1, .max_manifest_size = 50})),
                        ErrorCode::kNoSpace));
  EXPECT_THAT(expect_all_backups_restore(), ElementsAre(first));
}

TEST_F(RepositoryTest, ExpiryDeletesTheObjectsOfAFailedBackupAndBlocksNoLaterOne) {
  for (const uint32_t keep_count : {0, 1}) {
    const size_t object_count = store->count_objects("data/");
    write_blocks(0, 10);
    store->should_fail = [&] { return store->count_objects("data/") > object_count; };
    ASSERT_FALSE(run(back_up(take_snapshot())));
    run(executor.calls.join());
    store->should_fail = nullptr;
    EXPECT_EQ(run(find_only_volume(repository, "vm")), kVolumeId);
    EXPECT_TRUE(run(expire_backups(repository, kVolumeId, keep_count)));
    EXPECT_EQ(store->count_objects("data/"), object_count);
    ASSERT_TRUE(run(back_up(take_snapshot())));
  }
  EXPECT_EQ(expect_all_backups_restore().size(), 2);
}

TEST_F(RepositoryTest, TenConcurrentWritersSucceed) {
  std::vector<Task<Result<CreatedBackup>>> writers;
  for (int index = 0; index < 10; ++index) {
    write_blocks(index, 1);
    writers.push_back(back_up(take_snapshot()));
  }
  for (const Result<CreatedBackup>& result : run(wait_for_all(std::move(writers)))) {
    EXPECT_TRUE(result);
  }
  EXPECT_EQ(expect_all_backups_restore().size(), 10);
}

TEST_F(RepositoryTest, MissingNameEntryIsReportedUntilAFullBackup) {
  const format::Backup backup = run(back_up(take_snapshot())).value().backup;
  store->objects.erase(format_name_entry(repository, backup));
  EXPECT_TRUE(has_error(run(verify_name_entry(repository, backup)), ErrorCode::kNotFound));
  ASSERT_TRUE(run(back_up(take_snapshot(), {.is_full = true})));
  EXPECT_TRUE(run(verify_name_entry(repository, backup)));
}

Task<Duration> measure_uploads(Repository& repository, std::string contents, int count) {
  const Instant start_time = get_time();
  std::vector<Task<Status>> uploads;
  uploads.reserve(count);
  for (int index = 0; index < count; ++index) {
    uploads.push_back(repository.create_object(std::to_string(index), contents));
  }
  EXPECT_TRUE(co_await run_all(std::move(uploads)));
  co_return get_time() - start_time;
}

TEST_F(RepositoryTest, UploadsShareTheRate) {
  std::string contents(kMiB, '\0');
  std::ranges::generate(contents, [&] { return static_cast<char>(random()); });
  repository.set_upload_rate(2 * kMiB);
  const Duration duration = run(measure_uploads(repository, contents, 10));
  EXPECT_TRUE(duration > 4800ms && duration < 5200ms) << duration / 1ms;
}

// Each writer backs up new snapshots or expires old ones, and is sometimes cancelled or very late.
Task<> run_writer(RepositoryFixture& fixture, uint64_t& success_count) {
  std::mt19937_64& random = fixture.random;
  for (int step = 0; step < 12; ++step) {
    const Instant deadline = get_time() + (random() % 4 == 0 ? random() % 200 * 1ms : 1000s);
    const uint32_t keep_count = 1 + random() % 2;
    if (random() % 5 == 0) {
      co_await run_until_deadline(
          expire_backups(fixture.repository, RepositoryFixture::kVolumeId, keep_count), deadline);
      continue;
    }
    fixture.write_blocks(random() % 3 * kRegionBlockCount, 4);
    const auto result = co_await run_until_deadline(
        fixture.back_up(fixture.take_snapshot(), {.keep_count = keep_count}), deadline);
    success_count += result && *result ? 1 : 0;
  }
}

// Restores every backup from a copy of the store, whenever that has changed.
Task<> check_continuously(RepositoryFixture& fixture) {
  DelayingExecutor executor;
  executor.draw_delay = [] { return Duration(); };
  const auto copy = std::make_shared<MemoryStore>();
  Repository repository(copy, {1}, executor);
  for (bool had_backups = false;;) {
    co_await fixture.executor.calls.wait_for_next();
    if (copy->objects == fixture.store->objects) {
      continue;
    }
    copy->objects = fixture.store->objects;
    const BackupList list = (co_await list_backups(repository, std::nullopt)).value();
    EXPECT_TRUE(!list.backups.empty() || !had_backups);
    had_backups = !list.backups.empty();
    for (const format::Backup& backup : list.backups) {
      std::set<std::string> verified_names;
      const Status status = co_await verify_backup(repository, backup, verified_names);
      EXPECT_TRUE(status) << status.error().message;
    }
  }
}

Task<uint64_t> run_writers(RepositoryFixture& fixture) {
  uint64_t success_count = 0;
  TaskScope checker;
  checker.spawn(check_continuously(fixture));
  TaskScope writers;
  for (int index = 0; index < 3; ++index) {
    writers.spawn(run_writer(fixture, success_count));
  }
  co_await writers.join();
  co_await fixture.executor.calls.join();
  co_return success_count;
}

TEST(ConcurrentWritersTest, NeverDeleteWhatARetainedBackupNeeds) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RepositoryFixture fixture(seed);
    std::mt19937_64& random = fixture.random;
    fixture.executor.draw_delay = [&] { return random() % (random() % 25 == 0 ? 3000 : 10) * 1ms; };
    fixture.store->should_fail = [&] { return random() % 200 == 0; };
    EXPECT_GT(fixture.run(run_writers(fixture)), 0);
    fixture.store->should_fail = nullptr;
    EXPECT_FALSE(fixture.expect_all_backups_restore().empty());
  }
}

}  // namespace
}  // namespace caldera::backup
