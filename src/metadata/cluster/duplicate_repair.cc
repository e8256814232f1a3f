#include "metadata/cluster/duplicate_repair.h"

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/log.h"
#include "metadata/cluster/move_survey.h"
#include "protocol/trash_name.h"

namespace caldera {
namespace {

constexpr Duration kRetryDelay = 2s;

std::set<VolumeId> list_duplicate_identifiers(const VolumeDirectory& directory) {
  HashSet<VolumeId> identifiers;
  std::set<VolumeId> duplicates;
  for (const auto& [name, location] : directory.get_volumes()) {
    if (!identifiers.insert(location.volume).second) {
      duplicates.insert(location.volume);
    }
  }
  return duplicates;
}

std::string make_request_id(const ClusterContext& context) {
  return fmt::format("repair {}", context.cluster.get_runtime().random());
}

Task<Status> begin_renumberings(const ClusterContext& context, std::set<VolumeId> duplicates) {
  CO_ASSIGN_OR_RETURN(const MoveSurvey survey,
                      co_await survey_moves(context.cluster, context.get_state().shards.size()));
  for (const VolumeCopy& copy : survey.renumbered_copies) {
    if (copy.is_export || !duplicates.contains(copy.key) ||
        context.get_state().directory.is_locked(copy.name)) {
      continue;
    }
    proto::ClusterCommand command;
    proto::ClusterCommand::BeginRenumbering& renumbering = *command.mutable_begin_renumbering();
    renumbering.set_request_id(make_request_id(context));
    renumbering.set_name(copy.name);
    *renumbering.mutable_location() = to_proto(VolumeLocation{copy.key, copy.shard});
    renumbering.set_move_operation(copy.move_operation);
    CO_RETURN_IF_ERROR(co_await propose_cluster_command(context.group, std::move(command)));
    log_warning("a recovered copy of a volume gets its own identifier",
                {{"name", copy.name, LogField::kQuoted}, {"previous_volume", copy.key}});
  }
  co_return Status();
}

Task<Status> begin_renames(const ClusterContext& context, std::vector<std::string> names) {
  for (const std::string& name : names) {
    proto::ClusterCommand command;
    proto::ChangeVolumesRequest& request = *command.mutable_begin_operation()->mutable_request();
    request.set_request_id(make_request_id(context));
    request.add_names(name);
    request.mutable_rename()->set_new_name(
        make_recovered_name(name, context.get_state().directory.find_volume(name, 0).volume));
    CO_RETURN_IF_ERROR(co_await propose_cluster_command(context.group, std::move(command)));
  }
  co_return Status();
}

// Returns true if nothing needs a repair, and otherwise begins the operations of the next step.
Task<Result<bool>> advance_repair(const ClusterContext& context) {
  const VolumeDirectory& directory = context.get_state().directory;
  if (std::set<VolumeId> duplicates = list_duplicate_identifiers(directory); !duplicates.empty()) {
    CO_RETURN_IF_ERROR(co_await begin_renumberings(context, std::move(duplicates)));
    co_return false;
  }
  std::vector<std::string> invalid_names;
  for (const auto& [name, location] : directory.get_trashed_volumes()) {
    if (!parse_trash_name(name)) {
      invalid_names.push_back(name);
    }
  }
  const bool is_repaired = invalid_names.empty();
  CO_RETURN_IF_ERROR(co_await begin_renames(context, std::move(invalid_names)));
  co_return is_repaired;
}

}  // namespace

Task<> repair_duplicate_volumes(ClusterContext context) {
  std::optional<uint32_t> repaired_generation;
  while (true) {
    const uint32_t generation = context.get_state().generation;
    if (context.get_state().format_version < kFormatVersion5 ||
        context.get_state().history.is_reconciling() || repaired_generation == generation) {
      co_await context.machine.wait_for_change();
      continue;
    }
    const Result<bool> is_repaired = co_await advance_repair(context);
    if (is_repaired.value_or(false)) {
      repaired_generation = generation;
      continue;
    }
    if (!is_repaired) {
      log_warning("the repair of recovered volumes will be retried",
                  {{"error", is_repaired.error()}});
    }
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace caldera
