#include "os/files.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "unit/cli/directory_fixture.h"

namespace {

thread_local std::vector<std::filesystem::path> synced_paths;

}  // namespace

// Replaces the C library's function in this executable, to record its calls.
extern "C" int fsync(
    int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  synced_paths.push_back(
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace caldera::cli {
namespace {

using testing::ElementsAre;

class FilesTest : public DirectoryFixture {
 protected:
  void SetUp() override {
    DirectoryFixture::SetUp();
    directory = std::filesystem::canonical(directory);
    synced_paths.clear();
  }
};

TEST_F(FilesTest, WriteFileSyncsTheContentsAndThenTheDirectory) {
  ASSERT_TRUE(write_file(directory / "token", "text"));
  EXPECT_THAT(synced_paths, ElementsAre(directory / "token.caldera-tmp.partial", directory));
}

TEST_F(FilesTest, EnsureDirectorySyncsTheParentOfEachNewDirectory) {
  ASSERT_TRUE(ensure_directory(directory / "outer/inner"));
  EXPECT_TRUE(std::filesystem::is_directory(directory / "outer/inner"));
  EXPECT_THAT(synced_paths, ElementsAre(directory, directory / "outer"));
}

TEST_F(FilesTest, EnsureDirectoryAcceptsATrailingSlashAndRejectsAFile) {
  EXPECT_TRUE(ensure_directory(directory / "new/"));
  ASSERT_TRUE(write_file(directory / "file", ""));
  EXPECT_FALSE(ensure_directory(directory / "file"));
  EXPECT_FALSE(ensure_directory(directory / "file/child"));
}

}  // namespace
}  // namespace caldera::cli
