#include "wal/log.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "support/simulator.h"
#include "wal/manifest.h"

namespace caldera::wal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A Log in a simulated process, which tests restart.
class LogHarness {
 public:
  explicit LogHarness(uint64_t seed = 1, uint64_t disk_size = 4 * kMiB)
      : simulator(seed), disk(process.add_disk({.size = disk_size})) {}

  // Restarts the process, and replays the log into `records`.
  Result<ReplayOutcome> reopen_log() {
    process.restart();
    records.clear();
    auto& slot = process.create<std::unique_ptr<Log>>();
    ASSIGN_OR_RETURN(slot, process.run(Log::open(disk, process.get_runtime().random, options)));
    log = slot.get();
    return process.run(log->replay([this](LogPosition, ByteSpan payload) {
      records.emplace_back(to_string_view(payload));
      return Status();
    }));
  }

  Result<LogPosition> append_record(std::string_view payload) {
    return process.execute([&] { return log->append(to_bytes(payload)); });
  }

  LogPosition append_durably(std::string_view payload) {
    const LogPosition position = append_record(payload).value();
    EXPECT_TRUE(process.run(log->wait_until_durable(log->get_end())));
    return position;
  }

  Status commit_checkpoint(Checkpoint checkpoint = {}, std::vector<uint64_t> retained_zones = {}) {
    checkpoint.replay_position = log->start_checkpoint();
    return process.run(log->commit_checkpoint(std::move(checkpoint), std::move(retained_zones)));
  }

  void corrupt_position(LogPosition position) {
    const ZoneTable::Mapping mapping = log->get_zones().map_range(position, 1);
    disk.corrupt_byte(mapping.extents.front().offset + mapping.offset);
  }

  std::string draw_payload(size_t size) {
    return std::string(to_string_view(simulator.get_random().draw_buffer(size).get_bytes()));
  }

  Simulator simulator;
  Process& process = simulator.add_process("node");
  SimulatedDisk& disk;
  LogOptions options{.zone_size = kMinZoneSize};
  Log* log = nullptr;
  std::vector<std::string> records;
};

class LogTest : public testing::Test, public LogHarness {
 protected:
  void SetUp() override { ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete); }

  void expect_refusal(ErrorCode code) {
    const uint64_t write_count = disk.get_counters().write_count;
    EXPECT_TRUE(has_error(reopen_log(), code));
    EXPECT_EQ(disk.get_counters().write_count, write_count);
  }
};

TEST_F(LogTest, CommitsTheRecordsOfOneIterationInOneWrite) {
  const SimulatedDisk::Counters before = disk.get_counters();
  ASSERT_TRUE(append_record("a"));
  ASSERT_TRUE(append_record(""));
  append_durably("c");
  EXPECT_EQ(disk.get_counters().write_count, before.write_count + 1);
  EXPECT_EQ(disk.get_counters().sync_count, before.sync_count);
  process.lose_power();
  EXPECT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_THAT(records, ElementsAre("a", "", "c"));
}

TEST_F(LogTest, ReadsARecordThatSpansZonesInPlace) {
  const std::string payload = draw_payload(20 * kMinZoneSize);
  const LogPosition position = append_durably(payload);
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_TRUE(records == std::vector{payload});
  EXPECT_TRUE(to_string_view(process.run(log->read(position, payload.size()))->get_bytes()) ==
              payload);
}

TEST_F(LogTest, ReleasesOnlyZonesThatAreNotRetained) {
  const LogPosition retained = append_durably("retained");
  const LogPosition released = append_durably(draw_payload(4 * kMinZoneSize)) + 2 * kMinZoneSize;
  ASSERT_TRUE(commit_checkpoint({.header = "header"}, {0}));
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_THAT(records, IsEmpty());
  EXPECT_EQ(log->get_checkpoint().header, "header");
  EXPECT_EQ(to_string_view(process.run(log->read(retained, 8))->get_bytes()), "retained");
  EXPECT_TRUE(has_error(process.run(log->read(released, 8)), ErrorCode::kNotFound));
}

TEST_F(LogTest, ReportsDamageAndNeverRevivesLaterRecords) {
  append_durably("first");
  const LogPosition damaged = append_durably("second");
  append_durably("third");
  corrupt_position(damaged);
  ASSERT_EQ(reopen_log(), ReplayOutcome::kDamaged);
  EXPECT_THAT(records, ElementsAre("first"));
  EXPECT_TRUE(has_error(append_record("early"), ErrorCode::kConflict));
  ASSERT_TRUE(commit_checkpoint());
  append_durably("second");
  EXPECT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_THAT(records, ElementsAre("second"));
}

TEST_F(LogTest, ReportsDamageToABatchThatAnnouncesZones) {
  const LogPosition first = append_durably("first");
  append_durably(draw_payload(10 * kMinZoneSize));
  corrupt_position(round_up(first, kPageSize));
  EXPECT_EQ(reopen_log(), ReplayOutcome::kDamaged);
  EXPECT_THAT(records, ElementsAre("first"));
}

TEST_F(LogTest, Version2RecoversEveryRecordAndBlobAfterTheLossOfAnyPage) {
  ASSERT_TRUE(commit_checkpoint({.format_version = kFormatVersion2}));
  EXPECT_TRUE(log->needs_checkpoint());
  const Buffer data = simulator.get_random().draw_buffer(10000);
  ASSERT_TRUE(commit_checkpoint(
      {.header = draw_payload(2 * kPageSize),
       .blobs = {{process.run(log->get_space().write_blob_part(data)).value()}}}));
  EXPECT_FALSE(log->needs_checkpoint());
  std::vector<std::string> expected;
  for (const size_t size : {10, 0, 5000, 70000, 3, 16000, 16000, 9000, 40000, 40000, 100}) {
    ASSERT_TRUE(append_record(expected.emplace_back(draw_payload(size))));
    append_durably(expected.emplace_back(draw_payload(size / 3)));
  }
  simulator.run_for(1s);
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  append_durably(expected.emplace_back("after a restart"));
  simulator.run_for(1s);
  const SimulatedDisk::Image image = disk.save_image();
  for (const auto& [page_index, page] : image.pages) {
    SCOPED_TRACE(page_index);
    disk.restore_image(image);
    disk.write_directly(page_index * kPageSize, to_bytes(draw_payload(kPageSize)));
    ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
    ASSERT_TRUE(records == expected);
    const BlobPart& part = log->get_checkpoint().blobs.at(0).at(0);
    ASSERT_TRUE(std::ranges::equal(
        process.run(log->get_space().read_blob_part(part)).value().get_bytes(), data.get_bytes()));
    EXPECT_EQ(log->needs_checkpoint(), page_index * kPageSize >= kSuperblockAreaSize);
  }
}

TEST_F(LogTest, RefusesAnUnknownRecordType) {
  BatchBuilder batch(0);
  batch.add_record(std::bit_cast<RecordType>(99), {{to_bytes("newer")}});
  const uint64_t nonce = process.run(load_superblock(disk, options.owner)).value().value().nonce;
  disk.write_directly(kSuperblockAreaSize, std::move(batch).seal(nonce).pages.front().get_bytes());
  expect_refusal(ErrorCode::kUnsupported);
}

TEST_F(LogTest, IgnoresPayloadThatImitatesABatch) {
  const LogPosition next_page = append_durably("first") / kPageSize * kPageSize + 2 * kPageSize;
  BatchBuilder imitation(next_page);
  imitation.add_record(RecordType::kPayload, {{to_bytes("forged")}});
  std::string payload(kPageSize - sizeof(BatchHeader) - sizeof(RecordHeader), 'x');
  payload += to_string_view(std::move(imitation).seal(0).pages.front().get_bytes());
  corrupt_position(append_durably(payload));
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  append_durably("second");
  ASSERT_EQ(log->get_end(), next_page);
  EXPECT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_THAT(records, ElementsAre("first", "second"));
}

TEST_F(LogTest, RepairsOneDamagedSuperblockAndRefusesTwo) {
  append_durably("record");
  for (const uint64_t offset : {uint64_t{100}, kPageSize + 100}) {
    disk.corrupt_byte(offset);
    EXPECT_EQ(reopen_log(), ReplayOutcome::kComplete);
    EXPECT_THAT(records, ElementsAre("record"));
  }
  disk.corrupt_byte(100);
  disk.corrupt_byte(kPageSize + 100);
  expect_refusal(ErrorCode::kCorrupt);
}

TEST_F(LogTest, DamageToBothMagicsIsCorruptionAndNotForeignData) {
  append_durably("record");
  disk.corrupt_byte(3);
  disk.corrupt_byte(kPageSize + 5);
  expect_refusal(ErrorCode::kCorrupt);
}

TEST_F(LogTest, RefusesAnotherVersion) {
  const Buffer page = disk.read_directly(kPageSize, kPageSize);
  page.get_bytes()[12] = std::byte{kNewestFormatVersion + 1};
  copy_bytes(get_record_bytes(compute_checksum(page.get_bytes().subspan(12))),
             page.get_bytes().subspan(8));
  disk.write_directly(kPageSize, page.get_bytes());
  expect_refusal(ErrorCode::kUnsupported);
}

TEST_F(LogTest, RefusesAnotherOwnerAndOtherData) {
  options.owner = Owner::kMetadataServer;
  expect_refusal(ErrorCode::kInvalidArgument);
  disk.erase();
  disk.write_directly(64 * kKiB + 64, to_bytes("a file system"));
  expect_refusal(ErrorCode::kInvalidArgument);
}

TEST_F(LogTest, FailsPermanentlyAfterAFailedWrite) {
  disk.fail_next_write();
  ASSERT_TRUE(append_record("lost"));
  EXPECT_TRUE(has_error(process.run(log->wait_until_durable(log->get_end())), ErrorCode::kIo));
  EXPECT_TRUE(has_error(append_record("later"), ErrorCode::kIo));
  EXPECT_EQ(process.run(log->wait_for_failure()).code, ErrorCode::kIo);
}

TEST_F(LogTest, AcceptsRecordsAgainAfterACheckpointOnAFullDisk) {
  const std::string payload = draw_payload(100 * kKiB);
  while (append_record(payload)) {
  }
  EXPECT_TRUE(has_error(append_record(payload), ErrorCode::kNoSpace));
  ASSERT_TRUE(commit_checkpoint());
  append_durably(payload);
}

TEST_F(LogTest, DetectsADamagedBlob) {
  const Buffer data = simulator.get_random().draw_buffer(10000);
  ASSERT_TRUE(commit_checkpoint(
      {.blobs = {{process.run(log->get_space().write_blob_part(data)).value()}}}));
  process.lose_power();
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  const BlobPart& part = log->get_checkpoint().blobs.at(0).at(0);
  EXPECT_EQ(to_string_view(process.run(log->get_space().read_blob_part(part))->get_bytes()),
            to_string_view(data.get_bytes()));
  disk.corrupt_byte(part.allocation->get_extents().front().offset);
  EXPECT_TRUE(has_error(process.run(log->get_space().read_blob_part(part)), ErrorCode::kCorrupt));
}

// Commits a checkpoint whose header is `record_count`, and whose blob is `content`.
Task<> write_checkpoint(Log& log, size_t record_count, Buffer content) {
  Checkpoint checkpoint{.header = std::to_string(record_count),
                        .replay_position = log.start_checkpoint()};
  checkpoint.blobs = {{(co_await log.get_space().write_blob_part(content)).value()}};
  EXPECT_TRUE(co_await log.commit_checkpoint(std::move(checkpoint)));
}

// Appends records and starts a checkpoint, and then cuts the power at a random time. Returns the
// count of records that were reported durable.
size_t run_until_power_loss(LogHarness& harness, std::vector<std::string>& appended) {
  SeededRandom& random = harness.simulator.get_random();
  const size_t previous_count = appended.size();
  std::vector<LogPosition> ends;
  const uint64_t checkpoint_step = random.draw_below(30);
  for (uint64_t step = 0, step_count = random.draw_below(30); step < step_count; ++step) {
    appended.push_back(
        harness.draw_payload(random.draw_below(random.draw_bool(0.1) ? 90000 : 3000)));
    EXPECT_TRUE(harness.append_record(appended.back()));
    ends.push_back(harness.log->get_end());
    if (step == checkpoint_step) {
      harness.process.spawn(
          write_checkpoint(*harness.log, appended.size(), random.draw_buffer(9000)));
    }
    harness.simulator.run_for(random.draw_duration(0us, 400us));
  }
  const size_t durable_count =
      std::ranges::upper_bound(ends, harness.log->get_durable_end()) - ends.begin();
  random.draw_bool(0.7) ? harness.process.lose_power() : harness.process.crash();
  return previous_count + durable_count;
}

TEST(LogPowerLossTest, RecoversAPrefixThatHoldsEveryDurableRecord) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    LogHarness harness(seed, 0);
    harness.options.growth_reserve = 64 * kKiB;
    ASSERT_EQ(harness.reopen_log(), ReplayOutcome::kComplete);
    if (seed >= 100) {
      ASSERT_TRUE(harness.commit_checkpoint({.format_version = kFormatVersion2}));
    }
    std::vector<std::string> appended;
    for (int round = 0; round < 20; ++round) {
      const size_t durable_count = run_until_power_loss(harness, appended);
      ASSERT_EQ(harness.reopen_log(), ReplayOutcome::kComplete);
      const Checkpoint& checkpoint = harness.log->get_checkpoint();
      const size_t first = checkpoint.header.empty() ? 0 : std::stoul(checkpoint.header);
      const size_t recovered_count = first + harness.records.size();
      ASSERT_GE(recovered_count, durable_count);
      ASSERT_LE(recovered_count, appended.size());
      appended.resize(recovered_count);
      ASSERT_TRUE(std::ranges::equal(harness.records, std::span(appended).subspan(first)));
      for (const Blob& blob : checkpoint.blobs) {
        ASSERT_TRUE(harness.process.run(harness.log->get_space().read_blob_part(blob.front())));
      }
    }
  }
}

TEST_F(LogTest, FailsPermanentlyAfterAFailedManifestWrite) {
  disk.fail_next_write();
  EXPECT_TRUE(has_error(commit_checkpoint({.header = draw_payload(2 * kMaxSuperblockRootSize)}),
                        ErrorCode::kIo));
  EXPECT_TRUE(has_error(append_record("later"), ErrorCode::kIo));
}

class LogGrowthTest : public testing::Test, public LogHarness {
 protected:
  LogGrowthTest() : LogHarness(1, 0) { options.growth_reserve = kMinZoneSize; }

  void SetUp() override {
    ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
    append_durably("first");
    simulator.run_for(1s);
  }
};

TEST_F(LogGrowthTest, WritesToNewZonesWithoutWaitingForGrowth) {
  for (int index = 0; index < 20; ++index) {
    const uint64_t previous_size = disk.get_size();
    append_durably(draw_payload(kMinZoneSize / 2));
    const SharedAllocation& last_zone = log->get_zones().get_allocations().rbegin()->second;
    for (const Extent& extent : last_zone->get_extents()) {
      EXPECT_LE(extent.get_end(), previous_size);
    }
    simulator.run_for(1s);
  }
}

TEST_F(LogGrowthTest, AcceptsRecordsAfterABlobFindsTheFileSystemFull) {
  disk.set_max_size(disk.get_size());
  const Buffer data = simulator.get_random().draw_buffer(kMiB);
  EXPECT_TRUE(has_error(process.run(log->get_space().write_blob_part(data)), ErrorCode::kNoSpace));
  append_durably("second");
}

TEST_F(LogTest, StoresAManifestThatExceedsTheSuperblock) {
  const std::string header = draw_payload(5 * kMaxSuperblockRootSize);
  ASSERT_TRUE(commit_checkpoint({.header = header}));
  process.lose_power();
  ASSERT_EQ(reopen_log(), ReplayOutcome::kComplete);
  EXPECT_TRUE(log->get_checkpoint().header == header);
}

TEST(ManifestTest, RejectsDuplicateZoneIndex) {
  const LogHarness harness;
  DiskSpace space(harness.disk, 0);
  ZoneTable zones(kMinZoneSize);
  const auto claim_zone_zero = [&] {
    const proto::Zone zone = encode_zone(0, *space.allocate(kMinZoneSize).value());
    return claim_zone(space, zone, zones);
  };
  EXPECT_TRUE(claim_zone_zero());
  EXPECT_TRUE(has_error(claim_zone_zero(), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace caldera::wal
