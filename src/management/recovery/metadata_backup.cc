#include "management/recovery/metadata_backup.h"

#include "base/checksum.h"
#include "base/protobuf.h"
#include "management/recovery/history_status.h"
#include "management/shard_moves.h"
#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/shard_state_machine.h"

namespace caldera::management {
namespace {

using Manifest = proto::MetadataBackupManifest;

constexpr std::array<char, 8> kMagic{'C', 'A', 'L', 'D', 'M', 'E', 'T', 'A'};

struct Trailer {
  uint64_t manifest_size = 0;
  uint32_t manifest_checksum = 0;
  FormatVersion format_version = kFormatVersion2;
  std::array<char, 8> magic = kMagic;
};

struct GroupState {
  std::vector<std::string> pieces;
  std::optional<proto::LogEntryId> last_entry;
};

Task<Result<GroupState>> transfer_state(Context context, ShardId group) {
  GroupState state;
  proto::ReadGroupStateRequest request;
  request.set_transfer_id(context.cluster.get_runtime().random());
  while (true) {
    CO_ASSIGN_OR_RETURN(
        auto page, co_await context.cluster.call_group(group, methods::kReadGroupState, request,
                                                       context.get_retry_options()));
    if (page.pieces().empty()) {
      co_return state;
    }
    if (page.has_last_entry()) {
      state.last_entry = page.last_entry();
    }
    std::ranges::move(*page.mutable_pieces(), std::back_inserter(state.pieces));
    request.set_page_index(request.page_index() + 1);
  }
}

// A scheduled backup must not replace a good one with the state that a disaster has left.
Task<Status> check_group_intact(Context context, proto::GroupLayout layout) {
  CO_ASSIGN_OR_RETURN(const auto history, co_await load_history_status(context, layout));
  if (history.state() != proto::HistoryStatus::STATE_CURRENT ||
      history.phase() == proto::RECOVERY_PHASE_RECONCILING) {
    co_return make_error(ErrorCode::kUnavailable,
                         "metadata group {} is not known to be current: see 'caldera status'",
                         layout.id());
  }
  co_return Status();
}

Task<Result<GroupState>> read_group_state(Context context, proto::GroupLayout layout) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await check_group_intact(context, layout));
    auto state = co_await transfer_state(context, ShardId(layout.id()));
    if (!has_error(state, ErrorCode::kConflict)) {
      co_return state;
    }
  }
}

// The result lacks the sizes and the checksums.
Result<Manifest::Group> verify_group(ShardId id, const std::vector<std::string_view>& pieces,
                                     size_t shard_count) {
  Manifest::Group group;
  if (id != ShardId()) {
    ShardStateMachine machine(id);
    RETURN_IF_ERROR(load_group_state(machine, pieces));
    group.set_position(machine.get_state().history.get_position());
    group.set_volume_count(machine.get_state().volumes.size());
    return group;
  }
  ClusterStateMachine machine;
  RETURN_IF_ERROR(load_group_state(machine, pieces));
  const ClusterState& state = machine.get_state();
  if (state.shards.size() != shard_count) {
    return make_error(ErrorCode::kCorrupt, "the backup has {} shards, but its cluster group has {}",
                      shard_count, state.shards.size());
  }
  group.set_position(state.history.get_position());
  group.set_volume_count(state.directory.get_volumes().size());
  return group;
}

Task<Status> copy_groups(Context context, const BackupSink& sink, Manifest& manifest) {
  const std::vector<proto::GroupLayout> layouts = context.cluster.get_group_layouts();
  for (const proto::GroupLayout& layout : layouts) {
    CO_ASSIGN_OR_RETURN(const GroupState state, co_await read_group_state(context, layout));
    const std::vector<std::string>& pieces = state.pieces;
    Manifest::Group& group = *manifest.add_groups();
    CO_ASSIGN_OR_RETURN(group, verify_group(ShardId(layout.id()), {pieces.begin(), pieces.end()},
                                            layouts.size() - 1));
    if (state.last_entry) {
      *group.mutable_last_entry() = *state.last_entry;
    }
    for (const std::string& piece : pieces) {
      group.add_piece_sizes(piece.size());
      group.add_piece_checksums(compute_checksum(to_bytes(piece)));
      CO_RETURN_IF_ERROR(sink(piece));
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> back_up_metadata(Context context, BackupSink sink) {
  Manifest manifest;
  manifest.set_start_time_ms(get_wall_time().time_since_epoch() / 1ms);
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(get_time() + context.query_timeout));
  manifest.set_cluster_uuid(context.cluster.get_cluster_uuid());
  CO_RETURN_IF_ERROR(co_await run_with_moves_held(context, copy_groups(context, sink, manifest),
                                                  "repeat the backup"));
  std::string end = manifest.SerializeAsString();
  append_record(end, Trailer{end.size(), compute_checksum(to_bytes(end))});
  co_return sink(end);
}

bool has_metadata_backup_trailer(std::string_view file) {
  return file.size() >= sizeof(Trailer) && file.ends_with(std::string_view(kMagic));
}

Result<MetadataBackup> parse_metadata_backup(std::string_view file) {
  if (!has_metadata_backup_trailer(file)) {
    return make_error(ErrorCode::kCorrupt, "the file is no metadata backup, or is truncated");
  }
  const auto trailer = load_record<Trailer>(to_bytes(file).last(sizeof(Trailer)));
  file.remove_suffix(sizeof(Trailer));
  RETURN_IF_ERROR(check_format_supported(trailer.format_version, "the metadata backup"));
  const ByteSpan manifest = to_bytes(file).last(std::min(trailer.manifest_size, file.size()));
  if (compute_checksum(manifest) != trailer.manifest_checksum) {
    return make_error(ErrorCode::kCorrupt, "the manifest of the metadata backup is damaged");
  }
  file.remove_suffix(manifest.size());
  MetadataBackup backup;
  RETURN_IF_ERROR(parse_message(manifest, backup.manifest));
  for (const Manifest::Group& group : backup.manifest.groups()) {
    std::vector<std::string_view>& pieces = backup.pieces.emplace_back();
    for (int index = 0; index < group.piece_sizes_size(); ++index) {
      const std::string_view piece = pieces.emplace_back(file.substr(0, group.piece_sizes(index)));
      file.remove_prefix(piece.size());
      if (index >= group.piece_checksums_size() ||
          compute_checksum(to_bytes(piece)) != group.piece_checksums(index)) {
        return make_error(ErrorCode::kCorrupt, "the metadata backup is damaged: group={} piece={}",
                          backup.pieces.size() - 1, index);
      }
    }
  }
  if (!file.empty() || backup.pieces.empty()) {
    return make_error(ErrorCode::kCorrupt, "the metadata backup does not match its manifest");
  }
  return backup;
}

Status verify_metadata_backup(const MetadataBackup& backup) {
  for (uint32_t group = 0; group < backup.pieces.size(); ++group) {
    RETURN_IF_ERROR(verify_group(ShardId(group), backup.pieces[group], backup.pieces.size() - 1));
  }
  return {};
}

Status load_group_state(raft::StateMachine& machine, const std::vector<std::string_view>& pieces) {
  return raft::restore_state_machine(machine, {pieces.begin(), pieces.end()});
}

}  // namespace caldera::management
