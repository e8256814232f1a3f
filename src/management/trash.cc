#include "management/trash.h"

#include <map>
#include <set>

#include "management/schedules.h"
#include "management/targets.h"
#include "management/usage.h"
#include "management/volume_changes.h"
#include "protocol/trash_methods.h"
#include "protocol/trash_name.h"

namespace caldera::management {
namespace {

// Each volume is one operation of the cluster group, which limits the unfinished ones.
constexpr size_t kMaxConcurrentMoveCount = 64;

std::vector<TrashEntry> make_trash_entries(std::vector<VolumeInfo> volumes) {
  std::vector<TrashEntry> entries;
  for (VolumeInfo& volume : volumes) {
    if (const std::optional<TrashName> parsed = parse_trash_name(volume.name)) {
      entries.push_back({.name = fmt::format("{}:{}", parsed->volume, parsed->id),
                         .former_name = parsed->volume,
                         .deletion_time = WallTime(parsed->deletion_time * 1s),
                         .expiry_time = WallTime(parsed->expiry_time * 1s),
                         .volume = std::move(volume)});
    }
  }
  return entries;
}

// Returns at least the volumes that `entries` match, perhaps with nothing but their names.
Task<Result<std::vector<VolumeInfo>>> find_trashed_volumes(Context context,
                                                           std::span<const std::string> entries) {
  std::set<std::string> names;
  for (const auto batch : split_into_batches(entries)) {
    proto::FindTrashNamesRequest request;
    request.mutable_entries()->Add(batch.begin(), batch.end());
    const auto response = co_await call_cluster_group(context, methods::kFindTrashNames, request);
    if (has_error(response, ErrorCode::kUnsupported)) {
      co_return co_await list_volumes_with_trash(context);
    }
    CO_RETURN_IF_ERROR(response);
    names.insert(response->names().begin(), response->names().end());
  }
  std::vector<VolumeInfo> volumes;
  volumes.reserve(names.size());
  for (const std::string& name : names) {
    volumes.push_back({.name = name});
  }
  co_return volumes;
}

Task<Result<std::vector<TrashEntry>>> resolve_entries(Context context,
                                                      std::span<const std::string> names) {
  CO_ASSIGN_OR_RETURN(std::vector<VolumeInfo> volumes,
                      co_await find_trashed_volumes(context, names));
  const std::vector<TrashEntry> trash = make_trash_entries(std::move(volumes));
  std::multimap<std::string_view, const TrashEntry*> index;
  for (const TrashEntry& entry : trash) {
    index.insert({{entry.name, &entry}, {entry.former_name, &entry}});
  }
  std::vector<TrashEntry> entries;
  for (const std::string& name : names) {
    const size_t match_count = index.count(name);
    if (match_count > 1) {
      co_return make_error(ErrorCode::kConflict,
                           "the trash has {} volumes named '{}': select one from 'caldera trash "
                           "list', such as '{}'",
                           match_count, name, index.find(name)->second->name);
    }
    if (match_count == 0 && !context.is_repeated()) {
      co_return make_error(ErrorCode::kNotFound, "volume {:?} is not in the trash", name);
    }
    // The cluster group answers a repeated request with its first outcome, or with kNotFound: no
    // stored name ends with a colon.
    entries.push_back(match_count == 0
                          ? TrashEntry{.former_name = name,
                                       .volume = {.name = fmt::format("{}{}:", kTrashPrefix, name)}}
                          : *index.find(name)->second);
  }
  co_return entries;
}

}  // namespace

Task<Status> move_to_trash(Context context, std::vector<std::string> names, uint32_t keep_seconds) {
  if (keep_seconds == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the time in the trash is 0 seconds, expected at least 1");
  }
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_RETURN_IF_ERROR(co_await check_volumes_deletable(context, names));
  proto::ChangeVolumesRequest request;
  request.mutable_rename()->set_trash_seconds(keep_seconds);
  for (const auto batch : split_into_batches<std::string>(names, kMaxConcurrentMoveCount)) {
    // The outcomes of earlier batches can expire the command's request index. A name that still
    // resolves at that index refers to the same volume at the batch's new index.
    Context batch_context = context;
    Attempt batch_attempt;
    if (context.attempt == &attempt && batch.data() != names.data()) {
      batch_context.attempt = nullptr;
      CO_RETURN_IF_ERROR(co_await ensure_attempt(batch_context, batch_attempt));
      CO_RETURN_IF_ERROR(co_await resolve_volumes(context, {batch.begin(), batch.end()}));
    }
    std::vector<Task<Status>> moves;
    for (const std::string& name : batch) {
      moves.push_back(change_volumes(batch_context, {&name, 1}, request));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(moves)));
  }
  co_return Status();
}

Task<Result<std::vector<TrashEntry>>> list_trash(Context context) {
  CO_ASSIGN_OR_RETURN(std::vector<VolumeInfo> volumes, co_await list_volumes_with_trash(context));
  std::erase_if(volumes, [](const VolumeInfo& volume) { return !is_trash_name(volume.name); });
  CO_RETURN_IF_ERROR(co_await add_moved_used_bytes(context, volumes));
  co_return make_trash_entries(std::move(volumes));
}

Task<Status> restore_from_trash(Context context, std::string entry,
                                std::optional<std::string> new_name) {
  if (new_name) {
    CO_RETURN_IF_ERROR(validate_name("volume", *new_name));
  }
  CO_ASSIGN_OR_RETURN(const auto entries, co_await resolve_entries(context, {&entry, 1}));
  proto::ChangeVolumesRequest request;
  request.mutable_rename()->set_new_name(new_name.value_or(entries.front().former_name));
  Status status = co_await change_volumes(context, {&entries.front().volume.name, 1}, request);
  if (has_error(status, ErrorCode::kAlreadyExists)) {
    status.error().message += ": restore the entry under another name, with --as";
  }
  co_return status;
}

Task<Status> restore_within_schedules(Context context, std::string entry,
                                      std::optional<std::string> new_name) {
  if (new_name) {
    const std::string former_name = entry.substr(0, entry.find(':'));
    CO_RETURN_IF_ERROR(co_await check_rename_keeps_schedules(context, former_name, *new_name));
  }
  co_return co_await restore_from_trash(context, std::move(entry), std::move(new_name));
}

Task<Status> delete_from_trash(Context context, std::vector<std::string> entries) {
  CO_ASSIGN_OR_RETURN(const auto resolved, co_await resolve_entries(context, entries));
  std::vector<std::string> names;
  std::ranges::transform(resolved, std::back_inserter(names),
                         [](const TrashEntry& entry) { return entry.volume.name; });
  proto::ChangeVolumesRequest request;
  request.mutable_remove();
  co_return co_await change_volumes(context, names, request);
}

}  // namespace caldera::management
