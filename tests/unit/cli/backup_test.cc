#include <random>

#include "cli/images/backup_chain.h"
#include "os/files.h"
#include "unit/cli/directory_fixture.h"

namespace caldera::cli {
namespace {

constexpr size_t kSectorSize = 512;

class BackupTest : public DirectoryFixture {
 protected:
  // Resizes and modifies `contents` at random, and extends the chain with the changes.
  void add_backup(size_t sector_count) {
    const std::filesystem::path path = directory / std::to_string(paths.size());
    std::optional<BaseReference> base;
    if (!paths.empty()) {
      base = BackupChain::open(paths.back(), progress).value().make_reference(path).value();
    }
    OutputFile file = OutputFile::create(path).value();
    BackupWriter writer(file, base);
    contents.resize(sector_count * kSectorSize);
    ASSERT_TRUE(writer.begin({.name = {"vm", "nightly"}, .size_bytes = contents.size()}));
    for (size_t offset = 0; offset < contents.size();) {
      const size_t length = std::min((1 + random() % 5) * kSectorSize, contents.size() - offset);
      if (const auto choice = random() % 3; choice != 0) {
        const std::string data(length, choice == 1 ? '\0' : static_cast<char>('a' + random() % 26));
        contents.replace(offset, length, data);
        ASSERT_TRUE(choice == 1 ? writer.write_zeroes(offset, length)
                                : writer.write(offset, to_bytes(data)));
      }
      offset += length;
    }
    ASSERT_TRUE(writer.commit());
    paths.push_back(path);
  }

  Result<std::string> restore_newest_backup() {
    ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(paths.back(), progress));
    std::string image(contents.size(), '\0');  // A damaged header may claim terabytes.
    while (true) {
      ASSIGN_OR_RETURN(const auto extent, chain.read_next_extent());
      if (extent.is_skipped) {
        ++skipped_extent_count;
        continue;
      }
      const size_t length = extent.data.size();
      if (length == 0) {
        EXPECT_EQ(image.size(), chain.get_size());
        return image;
      }
      image.replace(extent.offset, length, to_string_view(extent.data.get_bytes()));
    }
  }

  std::mt19937_64 random{1};
  ProgressBar progress;
  size_t skipped_extent_count = 0;
  std::string contents;
  std::vector<std::filesystem::path> paths;
};

TEST_F(BackupTest, ChainRestoresAVolumeThatGrowsAndShrinks) {
  for (int index = 0; index < 40; ++index) {
    add_backup(1 + random() % 40);
    ASSERT_EQ(restore_newest_backup().value(), contents);
  }
}

TEST_F(BackupTest, ChainReturnsAfterEachSupersededRecord) {
  add_backup(1000);  // About 220 records.
  add_backup(1);
  EXPECT_EQ(restore_newest_backup().value(), contents);
  EXPECT_GT(skipped_extent_count, 150);
}

// Work for each record that is proportional to the record count would take hours.
TEST_F(BackupTest, ChainRestoresAnIncrementWithManyRanges) {
  constexpr size_t kSectorCount = 1'000'000;
  add_backup(1);
  add_backup(kSectorCount);
  EXPECT_TRUE(restore_newest_backup().value() == contents);
}

TEST_F(BackupTest, DamageAndTruncationAreDetectedAtEveryOffset) {
  add_backup(8);
  add_backup(6);
  for (const std::filesystem::path& path : paths) {
    const std::string intact = read_file(path).value();
    const auto is_restorable = [&](const std::string& bytes) {
      EXPECT_TRUE(std::filesystem::remove(path));
      EXPECT_TRUE(write_file(path, bytes, kPrivateFileMode, FileSync::kDeferred));
      return restore_newest_backup().has_value();
    };
    for (size_t offset = 0; offset < intact.size(); ++offset) {
      std::string damaged = intact;
      damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << offset % 8));
      EXPECT_FALSE(is_restorable(damaged)) << offset;
      EXPECT_FALSE(is_restorable(intact.substr(0, offset))) << offset;
    }
    EXPECT_FALSE(is_restorable(intact + intact));
    EXPECT_TRUE(is_restorable(intact));
  }
}

TEST_F(BackupTest, OutputFileNeverReplacesAFileThatAppearedLater) {
  const std::filesystem::path path = directory / "backup";
  OutputFile file = OutputFile::create(path).value();
  EXPECT_TRUE(has_error(OutputFile::create(path), ErrorCode::kConflict));
  ASSERT_TRUE(write_file(path, "other"));
  EXPECT_FALSE(file.commit());
  EXPECT_EQ(read_file(path).value(), "other");
}

}  // namespace
}  // namespace caldera::cli
