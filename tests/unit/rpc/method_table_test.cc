#include "rpc/method_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <regex>

namespace caldera::rpc {
namespace {

// Returns "ID NAME" for each Method constant in the source tree.
std::vector<std::string> list_declared_methods() {
  const std::regex declaration(R"((?:RawMethod|Method<[^{]*>)\s*k(\w+)\s*\{\s*(\d+)\s*\})");
  std::vector<std::string> methods;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SOURCE_DIRECTORY)) {
    std::ifstream file(entry.path());
    for (std::string statement; entry.is_regular_file() && std::getline(file, statement, ';');) {
      std::smatch match;
      if (statement.contains("Method") && std::regex_search(statement, match, declaration)) {
        methods.push_back(match.format("$2 $1"));
      }
    }
  }
  return methods;
}

TEST(MethodTableTest, HasOneRowForEachDeclaredMethod) {
  std::vector<std::string> rows;
  uint16_t previous_id = 0;
  for (const MethodRule& rule : list_method_rules()) {
    EXPECT_LT(std::exchange(previous_id, rule.id), rule.id);
    rows.push_back(fmt::format("{} {}", rule.id, rule.name));
  }
  EXPECT_THAT(rows, testing::UnorderedElementsAreArray(list_declared_methods()))
      << "Update src/rpc/method_table.cc.";
}

TEST(MethodTableTest, ReservesManagementRaftAndSecretsForPrivilegedRoles) {
  for (const std::string_view name :
       {"Attach", "Detach", "ChangeVolumes", "DeleteVolumes", "DeleteSnapshots", "RollbackVolumes",
        "DrainNodes", "RemoveNodes", "SetGroupLayouts", "RevokeCredentials", "RecordAttempt",
        "DeliverMessages", "SendCheckpointPiece", "ReadGroupState", "StartGeneration", "Delete"}) {
    const auto rule = std::ranges::find(list_method_rules(), name, &MethodRule::name);
    ASSERT_NE(rule, list_method_rules().end()) << name;
    EXPECT_EQ(get_caller_roles(rule->id), kPrivilegedRoles) << name;
  }
}

}  // namespace
}  // namespace caldera::rpc
