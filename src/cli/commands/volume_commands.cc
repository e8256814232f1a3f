#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/attachments.h"
#include "management/flatten.h"
#include "management/object_ids.h"
#include "management/shard_moves.h"
#include "management/usage.h"
#include "management/volumes.h"

namespace caldera::cli {
namespace {

using management::ClientInfo;
using management::make_volume_json;
using management::VolumeInfo;

// The duration of a flattening grows with the inherited data.
constexpr Duration kFlattenTimeout = std::chrono::days(30);
// A shard moves some hundred volumes in a second.
constexpr Duration kShardMoveTimeout = 10min;

struct Arguments {
  std::vector<std::string> names;
  std::string name;
  std::string source;
  std::optional<std::string> gateway;
  uint64_t size_bytes = 0;
  management::CreationOptions creation;
  std::vector<std::string> labels;
  std::vector<std::string> removed_label_keys;
  std::optional<std::string> label_selector;
  management::LimitChange limits;
  bool clones_current_contents = false;
  bool may_leave_schedules = false;
  bool is_confirmed = false;
  bool waits_until_finished = false;
  std::optional<std::string> destination_shard;
  bool is_unpinned = false;
};

std::string format_limits(const management::VolumeLimits& limits) {
  if (limits.iops == 0 && limits.bytes_per_second == 0) {
    return "-";
  }
  return fmt::format(
      "{}{}bursts of {} s", limits.iops == 0 ? "" : fmt::format("{} IOPS, ", limits.iops),
      limits.bytes_per_second == 0 ? "" : format_size(limits.bytes_per_second) + "/s, ",
      limits.burst_seconds);
}

std::string format_gateway(const VolumeInfo& volume) {
  return volume.gateway.value_or("-") + (volume.is_shared ? " (shared)" : "");
}

std::string format_parent(const management::CloneSource& source) {
  return source.snapshot ? management::format_snapshot_name({source.volume, *source.snapshot})
                         : source.volume;
}

std::string format_client_state(const ClientInfo& info) {
  std::string text = info.host.empty() ? "unknown host" : info.host;
  for (const auto& [is_set, state] : {std::pair(info.is_read_only, "read-only"),
                                      {info.is_owner, "owner"},
                                      {info.is_disconnected, "disconnected"},
                                      {info.is_waiting, "waiting"},
                                      {info.is_fenced, "fenced"}}) {
    text += is_set ? fmt::format(", {}", state) : "";
  }
  return text;
}

TableRow make_volume_row(const VolumeInfo& volume) {
  return {volume.name, format_size(volume.size_bytes), format_gateway(volume),
          std::to_string(volume.snapshot_count), format_size(volume.stored_bytes)};
}

// "--size 512 G" would create tiny volumes, one of them called G.
Status check_size_has_no_separate_unit(const Arguments& arguments) {
  for (const std::string& name : arguments.names) {
    if (arguments.names.size() > 1 && arguments.size_bytes < kMiB &&
        parse_size("1 " + name).value_or(0) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "volume name {0:?} is a unit: write --size {1}{0} without a space", name,
                        arguments.size_bytes);
    }
  }
  return {};
}

Result<Labels> parse_labels(const std::vector<std::string>& texts) {
  Labels labels;
  for (const std::string& text : texts) {
    const size_t separator = text.find('=');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "invalid label {:?}: expected KEY=VALUE",
                        text);
    }
    labels[text.substr(0, separator)] = text.substr(separator + 1);
  }
  return labels;
}

Result<management::CreationOptions> get_creation_options(const Arguments& arguments) {
  management::CreationOptions creation = arguments.creation;
  ASSIGN_OR_RETURN(creation.labels, parse_labels(arguments.labels));
  return creation;
}

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(check_size_has_no_separate_unit(arguments));
  ASSIGN_OR_RETURN(const auto creation, get_creation_options(arguments));
  RETURN_IF_ERROR(run_operation(options, management::create_volumes_in_shard, arguments.names,
                                arguments.size_bytes, creation));
  print_change(options, "Created", "volume", arguments.names);
  return {};
}

Status run_move(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.gateway.has_value() == arguments.destination_shard.has_value()) {
    return make_error(ErrorCode::kInvalidArgument, "give either --gateway or --shard");
  }
  if (arguments.gateway) {
    RETURN_IF_ERROR(
        run_operation(options, management::move_volumes, arguments.names, *arguments.gateway));
  } else {
    ASSIGN_OR_RETURN(const ShardId shard,
                     management::parse_shard_name(arguments.destination_shard.value()));
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kShardMoveTimeout), options,
                                      management::move_volumes_to_shard, arguments.names, shard,
                                      !arguments.is_unpinned));
  }
  print_change(options, "Moved", "volume", arguments.names);
  return {};
}

Status run_list(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(auto volumes, run_operation(options, management::describe_volumes));
  if (arguments.label_selector) {
    management::select_by_label(volumes, *arguments.label_selector);
  }
  print_list(options, volumes, {"NAME", "SIZE", "GATEWAY", "SNAPSHOTS", "STORED"}, make_volume_row,
             make_volume_json);
  return {};
}

Status run_info(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const VolumeInfo volume,
                   run_operation(options, management::describe_volume, arguments.name));
  if (options.prints_json) {
    print_json(make_volume_json(volume));
    return {};
  }
  std::vector<TableRow> rows = {
      {"Name:", volume.name},
      {"ID:", volume.id},
      {"Created:", volume.created_at.transform(management::format_time).value_or("-")},
      {"Parent:", volume.parent.transform(format_parent).value_or("-")},
      {"Size:", fmt::format("{} ({} bytes)", format_size(volume.size_bytes), volume.size_bytes)},
      {"Gateway:", format_gateway(volume)},
      {"Holder:", volume.holder.value_or("-")},
      {"Chain depth:", volume.is_flattening ? "flattening" : std::to_string(volume.chain_depth)},
      {"Snapshots:", std::to_string(volume.snapshot_count)},
      {"Shard:", std::to_string(volume.shard.value)},
      {"Stored:", format_size(volume.stored_bytes)},
      {"Exclusive:", format_size(volume.usage.exclusive_bytes)},
      {"Shared:", format_size(volume.usage.shared_bytes)},
      {"Used:", format_size(volume.usage.used_bytes)},
      {"Used by snapshots:", format_size(volume.snapshot_used_bytes)},
      {"Usage is current:", volume.usage.is_current ? "yes" : "no"},
      {"Protected:", volume.is_protected ? "yes" : "no"},
      {"Limits:", format_limits(volume.limits)}};
  for (const auto& [key, value] : volume.labels) {
    rows.push_back({"Label:", fmt::format("{}={}", key, value)});
  }
  if (volume.attachment != AttachmentId()) {
    rows.push_back({"Attachment:", management::format_attachment_id(volume.attachment)});
  }
  const auto owner = std::ranges::find_if(volume.clients, &ClientInfo::is_owner);
  rows.push_back({"Owner:", owner == volume.clients.end()
                                ? "-"
                                : management::format_client(owner->client, owner->host)});
  for (const ClientInfo& info : volume.clients) {
    rows.push_back({fmt::format("Client {}:", info.client), format_client_state(info)});
  }
  print_table(rows);
  return {};
}

Status run_resize(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(
      run_operation(options, management::resize_volume, arguments.name, arguments.size_bytes));
  print_change(options, "Resized", "volume", {arguments.name});
  return {};
}

Status run_limit(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(
      run_operation(options, management::set_volume_limits, arguments.name, arguments.limits));
  print_change(options, "Set the limits of", "volume", {arguments.name});
  return {};
}

Status run_clone(const GlobalOptions& options, const Arguments& arguments) {
  management::SnapshotName source{.volume = arguments.source};
  if (!arguments.clones_current_contents) {
    ASSIGN_OR_RETURN(source, management::parse_snapshot_name(arguments.source));
  }
  ASSIGN_OR_RETURN(const auto creation, get_creation_options(arguments));
  RETURN_IF_ERROR(run_operation(options, management::clone_volumes_in_shard, source,
                                arguments.names, creation));
  print_change(options, "Created", "volume", arguments.names);
  return {};
}

Status run_label(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Labels labels, parse_labels(arguments.labels));
  RETURN_IF_ERROR(run_operation(options, management::set_volume_labels, arguments.name, labels,
                                arguments.removed_label_keys));
  print_change(options, "Set the labels of", "volume", {arguments.name});
  return {};
}

Status run_flatten(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(run_operation(options, management::start_flattening, arguments.names));
  if (arguments.waits_until_finished) {
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kFlattenTimeout), options,
                                      management::complete_flattening, arguments.names));
  }
  print_change(options, arguments.waits_until_finished ? "Flattened" : "Started to flatten",
               "volume", arguments.names);
  return {};
}

Status run_rename(const GlobalOptions& options, const Arguments& arguments) {
  const auto rename = arguments.may_leave_schedules ? management::rename_volume
                                                    : management::rename_volume_within_schedules;
  RETURN_IF_ERROR(run_operation(options, rename, arguments.source, arguments.name));
  print_change(options, fmt::format("Renamed {} to", arguments.source), "volume", {arguments.name});
  return {};
}

template <bool kIsProtected>
Status run_protect(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(
      run_operation(options, management::set_volumes_protected, arguments.names, kIsProtected));
  print_change(options, kIsProtected ? "Protected" : "Unprotected", "volume", arguments.names);
  return {};
}

Status run_delete(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(management::validate_volume_names(arguments.names));
  RETURN_IF_ERROR(confirm_action(
      fmt::format("delete {}, including snapshots", describe_names("volume", arguments.names)),
      arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::delete_volumes, arguments.names));
  print_change(options, "Deleted", "volume", arguments.names);
  return {};
}

}  // namespace

void add_volume_commands(Command& program) {
  Command group = program.add_group("volume", "Create, attach and delete volumes");
  Arguments& arguments = group.make_arguments<Arguments>();
  const std::string neighbor_description = "Use the shard of this volume, for atomic snapshots";
  const std::string pairing_description = "Use a shard that is paired with this gateway";
  const std::string label_description = "A label, as KEY=VALUE. It may be repeated";

  group.add_command("create", "Create empty volumes, which use no space", run_create, arguments)
      .add_text_list("NAME", arguments.names, "The new volumes")
      .add_size("--size", arguments.size_bytes, "The size of each, such as 512M, 10G or 1.5T",
                Presence::kRequired, management::kVolumeSizeAlignment)
      .add_optional_text("--for-gateway", arguments.creation.gateway, pairing_description)
      .add_optional_text("--shard-of", arguments.creation.neighbor, neighbor_description)
      .add_repeated_text("--label", arguments.labels, label_description);
  add_volume_attachment_commands(group);
  add_volume_device_commands(group);
  group.add_command("move", "Move volumes to another gateway or shard", run_move, arguments)
      .add_text_list("NAME", arguments.names, "The volumes")
      .add_optional_text("--gateway", arguments.gateway, "The gateway that is to serve them")
      .add_optional_text("--shard", arguments.destination_shard,
                         "The shard that is to hold them, as N or shard-N")
      .add_flag("--no-pin", arguments.is_unpinned, "With --shard: let the balancer move them again")
      .add_flag("--wait", arguments.waits_until_finished,
                "Has no effect: the command always waits");
  group.add_command("list", "List all volumes", run_list, arguments)
      .add_optional_text("--label", arguments.label_selector, "Only those with KEY, or KEY=VALUE");
  group.add_command("info", "Describe a volume", run_info, arguments)
      .add_text("NAME", arguments.name, "The volume");
  group.add_command("resize", "Grow a volume", run_resize, arguments)
      .add_text("NAME", arguments.name, "The volume")
      .add_size("--size", arguments.size_bytes, "The new size", Presence::kRequired,
                management::kVolumeSizeAlignment);
  group.add_command("limit", "Change the given rate limits, or remove all", run_limit, arguments)
      .add_text("NAME", arguments.name, "The volume")
      .add_optional_count("--iops", arguments.limits.iops, "Requests per second, or 0 for no limit",
                          0, std::numeric_limits<uint32_t>::max())
      .add_optional_size("--bandwidth", arguments.limits.bytes_per_second,
                         "Bytes per second, or 0 for no limit")
      .add_optional_count("--burst-seconds", arguments.limits.burst_seconds,
                          "For how long an idle volume accumulates credit", 1,
                          management::kMaxBurstSeconds);
  group.add_command("label", "Set and remove the labels of a volume", run_label, arguments)
      .add_text("NAME", arguments.name, "The volume")
      .add_text_list("LABEL", arguments.labels, "The labels to set, as KEY=VALUE",
                     Presence::kOptional)
      .add_repeated_text("--remove", arguments.removed_label_keys, "The key of a label to remove");
  group.add_command("clone", "Create volumes from a snapshot or a volume", run_clone, arguments)
      .add_text("SOURCE", arguments.source, "The snapshot, as VOLUME@SNAPSHOT")
      .add_text_list("NAME", arguments.names, "The new volumes")
      .add_flag("--current", arguments.clones_current_contents,
                "SOURCE is a volume: clone its current contents")
      .add_optional_size("--size", arguments.creation.clone_size_bytes, "At least the source's",
                         management::kVolumeSizeAlignment)
      .add_optional_text("--for-gateway", arguments.creation.gateway, pairing_description)
      .add_optional_text("--shard-of", arguments.creation.neighbor, neighbor_description)
      .add_repeated_text("--label", arguments.labels, label_description);
  group.add_command("flatten", "Copy the data that volumes inherit", run_flatten, arguments)
      .add_text_list("NAME", arguments.names, "The volumes, which may be attached")
      .add_flag("--wait", arguments.waits_until_finished, "Return when the copy is complete");
  group.add_command("rename", "Rename a volume", run_rename, arguments)
      .add_text("NAME", arguments.source, "The volume")
      .add_text("NEW_NAME", arguments.name, "Its new name")
      .add_flag("--leave-schedules", arguments.may_leave_schedules,
                "Also if a schedule then no longer selects the volume");
  group
      .add_command("protect", "Protect volumes from deletion and rollback", run_protect<true>,
                   arguments)
      .add_text_list("NAME", arguments.names, "The volumes");
  group
      .add_command("unprotect", "Allow the deletion and rollback of volumes", run_protect<false>,
                   arguments)
      .add_text_list("NAME", arguments.names, "The volumes");
  group.add_command("delete", "Delete volumes with their snapshots at once", run_delete, arguments)
      .add_text_list("NAME", arguments.names, "The volumes, which must be detached")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
  add_volume_transfer_commands(group);
  add_volume_content_commands(group);
}

}  // namespace caldera::cli
