#pragma once

#include <gtest/gtest.h>

#include <filesystem>

namespace caldera::cli {

// Gives each test an empty directory with an unusual name.
class DirectoryFixture : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "caldera \"cli' é\\ XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory = std::filesystem::absolute(pattern);
  }

  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory;
};

}  // namespace caldera::cli
