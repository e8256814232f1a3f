#include <gmock/gmock.h>

#include "cli/commands/commands.h"
#include "os/files.h"
#include "unit/cli/directory_fixture.h"

namespace caldera::cli {
namespace {

using testing::HasSubstr;
using TextList = std::vector<std::string>;

struct Outcome {
  int exit_status;
  std::string output;
  std::string errors;
};

Outcome run_captured(const TextList& arguments,
                     const std::function<void(Command&)>& add_commands = add_all_commands) {
  unsetenv("CALDERA_CONFIG");
  testing::internal::CaptureStdout();
  testing::internal::CaptureStderr();
  const int exit_status = Command::run_program(add_commands, arguments);
  return {exit_status, testing::internal::GetCapturedStdout(),
          testing::internal::GetCapturedStderr()};
}

using CommandTest = DirectoryFixture;

TEST_F(CommandTest, GlobalOptionsWorkAtAnyPositionAndNamesStayText) {
  for (const TextList& arguments :
       {TextList{"--config", "f", "--json", "volume", "create", "007", "list", "volume"},
        TextList{"volume", "--config=f", "create", "007", "--json", "list", "volume"},
        TextList{"volume", "create", "007", "list", "volume", "--config", "f", "--json"}}) {
    TextList names;
    GlobalOptions options;
    const Outcome outcome = run_captured(arguments, [&](Command& program) {
      const auto record_options = [&](const GlobalOptions& parsed) {
        options = parsed;
        return Status();
      };
      Command group = program.add_group("volume", "");
      group.add_command("create", "", record_options).add_text_list("NAME", names, "");
      group.add_command("list", "", nullptr);
    });
    EXPECT_EQ(outcome.exit_status, kExitSuccess) << outcome.errors;
    EXPECT_EQ(names, (TextList{"007", "list", "volume"}));
    EXPECT_EQ(options.config_path, "f");
    EXPECT_TRUE(options.prints_json);
  }
}

TEST_F(CommandTest, UsageErrorsNameTheArgumentAndChangeNothing) {
  const std::string cluster = directory / "cluster";
  const std::pair<TextList, std::string> cases[] = {
      {{}, "required"},
      {{"volum", "list"}, "\"volum\""},
      {{"volume", "ls"}, "Commands: create, attach"},
      {{"metadata", "add-shards"}, "--total"},
      {{"volume", "create", "a"}, "--size"},
      {{"volume", "create", "a", "--size", "10X"}, "\"10X\""},
      {{"volume", "create", "a", "--sise", "1G"}, "\"--sise\""},
      {{"volume", "delete", "[a,b]", "--yes"}, "[a,b]"},
      {{"volume", "list"}, "CALDERA_CONFIG"},
      {{"snapshot", "create", "no-separator"}, "no-separator"},
      {{"snapshot", "create", "--all", "a", "b"}, "--all"},
      {{"dev", "up", "--dir", ""}, "--dir"},
      {{"dev", "up", "--dir", cluster, "--storage-nodes", "-1"}, "--storage-nodes"},
      {{"dev", "up", "--dir", cluster, "--disk-size", "1K"}, "--disk-size"}};
  for (const auto& [arguments, expected_text] : cases) {
    const Outcome outcome = run_captured(arguments);
    EXPECT_EQ(outcome.exit_status, kExitUsageError) << expected_text;
    EXPECT_THAT(outcome.errors, HasSubstr(expected_text));
    EXPECT_EQ(outcome.output, "");
  }
  EXPECT_FALSE(is_present(cluster));
}

TEST_F(CommandTest, DestructiveCommandsNeedYesWithoutATerminal) {
  ASSERT_NE(std::freopen("/dev/null", "r", stdin), nullptr);
  for (const TextList& arguments :
       {TextList{"volume", "delete", "a"}, TextList{"snapshot", "delete", "a@b"},
        TextList{"snapshot", "rollback", "a@b"}}) {
    const Outcome outcome = run_captured(arguments);
    EXPECT_EQ(outcome.exit_status, kExitUsageError);
    EXPECT_THAT(outcome.errors, HasSubstr("--yes"));
  }
}

TEST_F(CommandTest, HelpGoesToStdout) {
  const Outcome outcome = run_captured({"volume", "attach", "--help"});
  EXPECT_EQ(outcome.exit_status, kExitSuccess);
  EXPECT_THAT(outcome.output, HasSubstr("--shared"));
}

TEST_F(CommandTest, ClusterLargerThanTheFileSystemIsNotCreated) {
  const Outcome outcome = run_captured({"dev", "up", "--dir", directory, "--disk-size", "1E"});
  EXPECT_EQ(outcome.exit_status, kExitFailure);
  EXPECT_THAT(outcome.errors, HasSubstr("--disk-size"));
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  EXPECT_EQ(run_captured({"dev", "status", "--dir", directory}).exit_status, kExitFailure);
}

}  // namespace
}  // namespace caldera::cli
