// A repository in memory, and snapshots without a cluster.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "backup/backup_catalog.h"
#include "backup/backup_creation.h"
#include "backup/backup_download.h"
#include "backup/region_index.h"
#include "base/checksum.h"
#include "support/simulator.h"

namespace caldera::backup {

class MemoryStore final : public ObjectStore {
 public:
  std::string format_address(const std::string& name) const override { return "memory/" + name; }

  Status create_object(const std::string& name, std::string_view contents,
                       std::stop_token /*stop*/) override {
    RETURN_IF_ERROR(inject_failure());
    if (!objects.emplace(name, contents).second && !overwrites_objects) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists", name);
    }
    ++creation_count;
    return inject_failure();
  }

  Status replace_object(const std::string& name, std::string_view contents,
                        std::stop_token /*stop*/) override {
    RETURN_IF_ERROR(inject_failure());
    objects[name] = contents;
    return inject_failure();
  }

  Result<std::string> read_object(const std::string& name, std::stop_token /*stop*/) override {
    RETURN_IF_ERROR(inject_failure());
    if (!objects.contains(name)) {
      return make_error(ErrorCode::kNotFound, "{} is missing", name);
    }
    data_read_count += name.starts_with("data/") ? 1 : 0;
    return objects.at(name);
  }

  Result<EtagsByName> list_directory(const std::string& directory,
                                     std::stop_token /*stop*/) override {
    RETURN_IF_ERROR(inject_failure());
    EtagsByName entries;
    const size_t length = directory.size() + 1;
    for (const auto& [name, contents] : objects) {
      if (name.starts_with(directory + "/")) {
        entries.emplace(name.substr(length, name.find('/', length) - length),
                        has_etags ? std::to_string(compute_checksum(to_bytes(contents))) : "");
      }
    }
    return entries;
  }

  Status delete_object(const std::string& name, std::stop_token /*stop*/) override {
    RETURN_IF_ERROR(inject_failure());
    objects.erase(name);
    return inject_failure();
  }

  size_t count_objects(std::string_view prefix) const {
    return std::ranges::count_if(
        objects, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  std::map<std::string, std::string> objects;
  size_t creation_count = 0;
  bool overwrites_objects = false;
  bool has_etags = true;
  size_t data_read_count = 0;
  std::function<bool()> should_fail;

 private:
  Status inject_failure() const {
    return should_fail && should_fail() ? make_error(ErrorCode::kIo, "injected") : Status();
  }
};

// Delays each call and its result. A call still takes effect if its Task is cancelled.
class DelayingExecutor final : public BlockingExecutor {
 public:
  std::function<Duration()> draw_delay = [] { return 1ms; };
  TaskScope calls;

 private:
  Task<> run_function(Function function) override {
    const Future<bool> completion;
    calls.spawn(call_after_delay(std::move(function), completion));
    co_await completion.wait();
    co_await sleep_for(draw_delay());
  }

  Task<> call_after_delay(Function function, Future<bool> completion) const {
    co_await sleep_for(draw_delay());
    function({});
    completion.set_value(true);
  }
};

// The number of the write that each nonzero block shows.
using BlockWrites = std::map<uint64_t, uint64_t>;

struct FakeSnapshot {
  format::Backup description;
  BlockWrites writes;
};

class FakeSource final : public SnapshotSource {
 public:
  FakeSource(const std::map<std::string, FakeSnapshot>& snapshots, const std::string& name)
      : snapshots_(snapshots), snapshot_(snapshots.at(name)) {}

  const format::Backup& get_description() const override { return snapshot_.description; }

  Task<Result<bool>> select_base(const format::Backup* base) override {
    const bool exists = base != nullptr && snapshots_.contains(base->snapshot_name());
    base_ = exists ? snapshots_.at(base->snapshot_name()).writes : BlockWrites();
    co_return exists;
  }

  Task<Result<std::vector<ComparedExtent>>> compare_blocks(BlockInterval blocks) override {
    std::set<uint64_t> bounds{blocks.first_block, blocks.end_block};
    for (const BlockWrites* const writes : {&base_, &snapshot_.writes}) {
      for (const auto& [block, write] : *writes) {
        if (block >= blocks.first_block && block < blocks.end_block) {
          bounds.insert({block, block + 1});
        }
      }
    }
    const auto find_write = [](const BlockWrites& writes, uint64_t block) {
      return writes.contains(block) ? writes.at(block) : 0;
    };
    std::vector<ComparedExtent> extents;
    for (auto bound = bounds.begin(); *bound != blocks.end_block; ++bound) {
      const uint64_t write = find_write(snapshot_.writes, *bound);
      extents.push_back(
          {*bound, *std::next(bound), write != find_write(base_, *bound), write == 0});
    }
    co_return extents;
  }

  Task<Result<std::string>> read_blocks(std::vector<BlockInterval> extents) override {
    std::string data;
    for (const BlockInterval& extent : extents) {
      for (uint64_t block = extent.first_block; block < extent.end_block; ++block) {
        append_record(data, snapshot_.writes.at(block));
        data.resize(round_up(data.size(), kBlockSize));
        ++read_block_count;
      }
    }
    co_return data;
  }

  Task<Status> check_snapshots_exist() override {
    co_return snapshots_.contains(snapshot_.description.snapshot_name())
        ? Status()
        : make_error(ErrorCode::kNotFound, "the snapshot was deleted");
  }

  uint64_t read_block_count = 0;

 private:
  const std::map<std::string, FakeSnapshot>& snapshots_;
  FakeSnapshot snapshot_;
  BlockWrites base_;
};

class RepositoryFixture {
 public:
  static constexpr uint64_t kVolumeId = 7;

  explicit RepositoryFixture(uint64_t seed = 1) : simulator(seed), random(seed) {
    EXPECT_TRUE(run(repository.claim_for_cluster("cluster")));
  }
  ~RepositoryFixture() { run(executor.calls.join()); }

  template <typename T>
  T run(Task<T> task) {
    return process.run(std::move(task), 1000h);
  }

  void write_blocks(uint64_t first_block, uint64_t block_count) {
    for (uint64_t block = first_block; block < first_block + block_count; ++block) {
      writes[block] = ++write_count;
    }
  }

  std::string take_snapshot(uint64_t size_bytes = 3 * kGiB) {
    const std::string name = fmt::format("snapshot-{}", ++snapshot_count);
    writes.erase(writes.lower_bound(divide_round_up(size_bytes, kBlockSize)), writes.end());
    FakeSnapshot& snapshot = snapshots[name] = {.writes = writes};
    snapshot.description.set_volume_id(kVolumeId);
    snapshot.description.set_volume_name("vm");
    snapshot.description.set_snapshot_name(name);
    snapshot.description.set_size_bytes(size_bytes);
    expected_writes[name] = writes;
    return name;
  }

  Task<Result<CreatedBackup>> back_up(std::string name, CreationOptions options = {}) {
    FakeSource source(snapshots, name);
    auto result = co_await create_backup(repository, source, std::move(options));
    read_block_count += source.read_block_count;
    co_return result;
  }

  Task<Result<BlockWrites>> restore_backup(format::Backup backup) {
    BackupDownload download(repository, std::move(backup));
    for (BlockWrites restored;;) {
      CO_ASSIGN_OR_RETURN(const auto extents, co_await download.read_next_pack());
      if (extents.empty()) {
        co_return restored;
      }
      for (const auto& [offset, data] : extents) {
        for (size_t start = 0; start < data.size(); start += kBlockSize) {
          const auto write = load_record<uint64_t>(data.get_bytes().subspan(start));
          EXPECT_TRUE(restored.emplace((offset + start) / kBlockSize, write).second);
        }
      }
    }
  }

  // Returns the names of the backups.
  std::vector<std::string> expect_all_backups_restore() {
    std::vector<std::string> names;
    const BackupList list = run(list_backups(repository, std::nullopt)).value();
    for (const format::Backup& backup : list.backups) {
      const auto restored = run(restore_backup(backup));
      EXPECT_TRUE(restored && *restored == expected_writes.at(backup.snapshot_name()))
          << backup.snapshot_name() << (restored ? "" : restored.error().message);
      names.push_back(backup.snapshot_name());
    }
    return names;
  }

  Simulator simulator;
  Process& process = simulator.add_process("backup");
  std::mt19937_64 random;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  DelayingExecutor executor;
  Repository repository{store, {1}, executor};
  BlockWrites writes;
  uint64_t write_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t read_block_count = 0;
  std::map<std::string, FakeSnapshot> snapshots;
  std::map<std::string, BlockWrites> expected_writes;
};

}  // namespace caldera::backup
