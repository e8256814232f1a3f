// Compares the commands of the CLI with the routes of the API, argument by argument.
#include <gmock/gmock.h>

#include <set>

#include "api/routes.h"
#include "cli/commands/commands.h"

namespace caldera::cli {
namespace {

using Names = std::vector<std::string>;

struct Equivalent {
  Names operation_ids;
  // The parameter or path variable for each argument of the command.
  std::map<std::string, std::string> parameters;
};

// The operations PREFIX_node_SUFFIX, PREFIX_host_SUFFIX and PREFIX_rack_SUFFIX.
Equivalent select_nodes(const std::string& prefix, const std::string& suffix,
                        std::map<std::string, std::string> parameters = {}) {
  parameters.insert({{"NODE", "other_nodes"}, {"--host", "host"}, {"--rack", "rack"}});
  return {{prefix + "node" + suffix, prefix + "host" + suffix, prefix + "rack" + suffix},
          parameters};
}

// clang-format off
const std::map<std::string, Equivalent> kEquivalents = {
    {"backup status", {{"list_backups"}, {{"VOLUME", "volume"}}}},
    {"check", {{"check_cluster"}, {{"--deep", "deep"}}}},
    {"cluster finalize-upgrade", {{"finalize_upgrade"}}},
    {"credentials list", {{"list_credentials"}}},
    {"credentials revoke", {{"revoke_credentials"},
        {{"CREDENTIAL", "serial_numbers"}, {"--without-role", "without_role"},
         {"--force", "force"}}}},
    {"job list", {{"list_jobs"}}},
    {"maintenance end", select_nodes("end_", "_maintenance", {{"--force", "force"}})},
    {"maintenance start", select_nodes("start_", "_maintenance",
        {{"--duration", "duration_seconds"}})},
    {"metadata add-shards", {{"add_shards"}, {{"--total", "shard_count"}}}},
    {"metadata declare-lost", {{"declare_metadata_nodes_lost"}, {{"ADDRESS", "addresses"}}}},
    {"metadata drain", {{"drain_metadata_node"}, {{"NODE", "node"}}}},
    {"metadata force-quorum", {{"force_quorum"}, {{"--dry-run", "dry_run"}}}},
    {"metadata groups", {{"list_metadata_groups"}}},
    {"metadata list", {{"list_metadata_nodes"}}},
    {"metadata rebalance", {{"rebalance_metadata"}, {{"--replicas", "replica_count"}}}},
    {"metadata remove-shard", {{"remove_shard"}, {{"SHARD", "shard"}}}},
    {"metadata replace", {{"replace_metadata_node"},
        {{"NODE", "node"}, {"NEW_NODE", "replacement"}}}},
    {"metadata resume-reclamation", {{"resume_reclamation"}}},
    {"node cancel-drain", select_nodes("cancel_", "_drain")},
    {"node drain", select_nodes("drain_", "")},
    {"node drain-status", {{"list_drains"}}},
    {"node list", {{"list_nodes"}}},
    {"node remove", select_nodes("remove_", "", {{"--force", "force"}})},
    {"node safe-to-stop", select_nodes("assess_", "_stop")},
    {"node wait", select_nodes("wait_for_", "")},
    {"rebalance cancel", {{"cancel_rebalance"}}},
    {"rebalance start", {{"start_rebalance"}}},
    {"rebalance status", {{"get_rebalance"}}},
    {"schedule delete", {{"delete_schedule"}, {{"NAME", "schedule"}}}},
    {"schedule list", {{"list_schedules"}}},
    {"schedule set", {{"set_schedule"},
        {{"NAME", "schedule"}, {"--keep", "keep_count"}, {"--every", "interval_seconds"},
         {"--offset", "offset_seconds"}, {"--prefix", "volume_prefix"},
         {"--repository", "repository"}, {"--keep-backups", "backup_keep_count"},
         {"--backup-bandwidth", "backup_bytes_per_second"}}}},
    {"snapshot attach", {{"attach_snapshot"}, {{"NAME", "snapshot"}, {"--gateway", "gateway"}}}},
    {"snapshot create", {{"create_snapshot", "create_snapshot_of_all_volumes"},
        {{"NAME", "volumes"}, {"--all", "create_snapshot_of_all_volumes"},
         {"--resume", "resume"}, {"--atomic", "atomic"}}}},
    {"snapshot delete", {{"delete_snapshot", "delete_snapshot_of_all_volumes"},
        {{"NAME", "snapshot"}, {"--all", "delete_snapshot_of_all_volumes"}}}},
    {"snapshot detach", {{"detach_snapshot"},
        {{"NAME", "snapshot"}, {"--client", "client"}, {"--attachment", "attachment_id"}}}},
    {"snapshot diff", {{"list_changed_ranges"}, {{"BASE", "base"}, {"TARGET", "snapshot"}}}},
    {"snapshot list", {{"list_snapshots"}, {{"VOLUME", "volume"}}}},
    {"snapshot rollback", {{"roll_back_snapshot"}, {{"NAME", "snapshot"}}}},
    {"status", {{"get_status"}}},
    {"token create", {{"create_token"},
        {{"NAME", "name"}, {"--prefix", "volume_prefix"}, {"--read-only", "read_only"},
         {"--lifetime", "lifetime_seconds"}}}},
    {"token list", {{"list_tokens"}}},
    {"token revoke", {{"revoke_token"}, {{"NAME", "token"}}}},
    {"top", {{"get_activity"}, {{"--interval", "interval_seconds"}, {"--rows", "rows"}}}},
    {"trash delete", {{"delete_from_trash"}, {{"NAME", "entry"}}}},
    {"trash list", {{"list_trash"}}},
    {"trash move", {{"move_to_trash"}, {{"NAME", "volume"}, {"--keep", "keep_seconds"}}}},
    {"trash restore", {{"restore_from_trash"}, {{"NAME", "entry"}, {"--as", "name"},
        {"--leave-schedules", "leave_schedules"}}}},
    {"volume attach", {{"attach_volume"},
        {{"NAME", "volume"}, {"--gateway", "gateway"}, {"--force", "force"},
         {"--shared", "shared"}, {"--read-only", "read_only"}}}},
    {"volume clone", {{"clone_snapshot", "clone_volume"},
        {{"SOURCE", "snapshot"}, {"NAME", "name"}, {"--for-gateway", "for_gateway"},
         {"--shard-of", "shard_of"}, {"--size", "size_bytes"}, {"--label", "labels"},
         {"--current", "clone_volume"}}}},
    {"volume create", {{"create_volume"},
        {{"NAME", "name"}, {"--size", "size_bytes"}, {"--for-gateway", "for_gateway"},
         {"--shard-of", "shard_of"}, {"--label", "labels"}}}},
    {"volume delete", {{"delete_volume"}, {{"NAME", "volume"}}}},
    {"volume detach", {{"detach_volume"},
        {{"NAME", "volume"}, {"--force", "force"}, {"--client", "client"},
         {"--attachment", "attachment_id"}}}},
    {"volume flatten", {{"flatten_volume"}, {{"NAME", "volume"}}}},
    {"volume handover", {{"hand_over_volume"},
        {{"NAME", "volume"}, {"--client", "client"}, {"--attachment", "attachment_id"}}}},
    {"volume info", {{"get_volume"}, {{"NAME", "volume"}}}},
    {"volume label", {{"set_volume_labels"},
        {{"NAME", "volume"}, {"LABEL", "labels"}, {"--remove", "remove"}}}},
    {"volume limit", {{"set_volume_limits"},
        {{"NAME", "volume"}, {"--iops", "iops"}, {"--bandwidth", "bytes_per_second"},
         {"--burst-seconds", "burst_seconds"}}}},
    {"volume list", {{"list_volumes"}, {{"--label", "label"}}}},
    {"volume move", {{"move_volume", "move_volume_to_shard"},
        {{"NAME", "volume"}, {"--gateway", "gateway"}, {"--shard", "shard"},
         {"--no-pin", "no_pin"}}}},
    {"volume protect", {{"protect_volume"}, {{"NAME", "volume"}}}},
    {"volume rename", {{"rename_volume"}, {{"NAME", "volume"}, {"NEW_NAME", "name"},
        {"--leave-schedules", "leave_schedules"}}}},
    {"volume resize", {{"resize_volume"}, {{"NAME", "volume"}, {"--size", "size_bytes"}}}},
    {"volume unprotect", {{"unprotect_volume"}, {{"NAME", "volume"}}}},
    {"volume usage", {{"list_volume_usage", "list_cluster_usage", "get_usage_total"},
        {{"NAME", "volume"}, {"--total", "get_usage_total"}}}},
    {"volume-group delete", {{"delete_volume_group"}, {{"NAME", "group"}}}},
    {"volume-group list", {{"list_volume_groups"}}},
    {"volume-group set", {{"set_volume_group"}, {{"NAME", "group"}, {"VOLUME", "volumes"}}}},
};

// Groups, commands and arguments, by the reason why they have no equivalent. docs/api.md lists them.
const std::map<std::string, Names> kExceptions = {
    {"A request is its own confirmation", {"--yes"}},
    {"Starting a maintenance is the same change", {"node safe-to-stop --reserve"}},
    {"A client polls the state", {"--wait"}},
    {"It transfers a local file, and NBD carries volume data",
        {"backup create", "backup restore", "backup verify", "volume import", "volume export"}},
    {"It needs the keys of a repository, which no metadata node has",
        {"backup expire", "backup list"}},
    {"It needs a local file with the secrets of all attachments",
        {"metadata backup", "metadata verify-backup", "metadata restore",
         "metadata force-quorum --backup"}},
    {"It needs the authority's key or the inventory, which no node has",
        {"cluster form", "cluster init", "cluster join", "cluster wait", "credentials create"}},
    {"It acts on the hypervisor",
        {"device", "guest", "relay", "volume map", "volume unmap", "volume attach --format",
         "volume attach --user", "volume attach --disk-index"}},
    {"It runs processes, or writes a disk, on the local host", 
        {"bench", "cluster restart", "dev", "disk", "run"}},
};
// clang-format on

bool is_exception(const std::string& name) {
  return std::ranges::any_of(
      kExceptions, [&](const auto& entry) { return std::ranges::count(entry.second, name) != 0; });
}

// An option may also select an operation, so the result includes the identifiers that exist.
std::set<std::string> list_api_names(const Names& operation_ids) {
  std::set<std::string> names;
  for (const api::Route& route : api::get_routes()) {
    if (std::ranges::count(operation_ids, route.operation_id) != 0) {
      names.emplace(route.operation_id);
      std::ranges::copy(route.get_path_variables(), std::inserter(names, names.end()));
      for (const api::Parameter& parameter : route.parameters) {
        names.emplace(parameter.name);
      }
    }
  }
  return names;
}

TEST(ApiParityTest, EveryCommandAndArgumentHasARouteOrAReason) {
  for (const auto& [command, arguments] : Command::list_commands(add_all_commands)) {
    if (is_exception(command) || is_exception(command.substr(0, command.find(' ')))) {
      continue;
    }
    if (!kEquivalents.contains(command)) {
      ADD_FAILURE() << "'" << command << "' has no route and no reason";
      continue;
    }
    Equivalent equivalent = kEquivalents.at(command);
    const std::set<std::string> names = list_api_names(equivalent.operation_ids);
    EXPECT_THAT(names, testing::IsSupersetOf(equivalent.operation_ids)) << command;
    for (const std::string& argument : arguments) {
      const std::string full_name = fmt::format("{} {}", command, argument);
      EXPECT_TRUE(is_exception(argument) || is_exception(full_name) ||
                  names.contains(equivalent.parameters[argument]))
          << "'" << full_name << "' has no parameter and no reason";
    }
  }
}

TEST(ApiParityTest, EveryEquivalentNamesAnExistingCommandAndItsArguments) {
  const auto commands = Command::list_commands(add_all_commands);
  for (const auto& [command, equivalent] : kEquivalents) {
    ASSERT_TRUE(commands.contains(command)) << command;
    for (const auto& [argument, parameter] : equivalent.parameters) {
      EXPECT_THAT(commands.at(command), testing::Contains(argument)) << command;
    }
  }
}

}  // namespace
}  // namespace caldera::cli
