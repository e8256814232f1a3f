#include "metadata/cluster/cluster_state_machine.h"

#include <ranges>

#include "base/protobuf.h"
#include "protocol/volume_methods.h"
#include "rpc/revocation_list.h"

namespace caldera {
namespace {

using Piece = proto::ClusterCheckpointPiece;

constexpr size_t kRecordsPerPiece = 1024;
constexpr size_t kMaxChangedNodeCount = 16'384;

// Whether `command` registers a new disk under a new name, or a disk under its current name.
bool registers_one_node(const NodeRegistry& registry, const proto::ClusterCommand& command) {
  const proto::RegisterStorageNodeRequest& request = command.register_storage_node();
  return command.has_register_storage_node() && request.stored_node() == 0 &&
         registry.find_disk(request.disk_uuid()) == registry.find_storage_node(request.name());
}

// The records of a table that are not yet in a piece.
template <typename Table>
using RemainingRecords = std::ranges::subrange<typename Table::const_iterator>;

// Passes up to `limit` records to `add_record`, and returns false if none was left.
template <typename Records, typename Function>
bool take_records(Records& records, size_t limit, Function add_record) {
  const bool has_records = !records.empty();
  for (; !records.empty() && limit > 0; records.advance(1), --limit) {
    add_record(records.front());
  }
  return has_records;
}

class ClusterCheckpoint final : public raft::Checkpoint {
 public:
  explicit ClusterCheckpoint(std::shared_ptr<const ClusterState> state)
      : state_(std::move(state)) {}

  std::optional<std::string> read_piece() override {
    Piece piece;
    if (!std::exchange(is_header_read_, true)) {
      fill_header(*piece.mutable_header());
    } else if (!fill_records(piece)) {
      return std::nullopt;
    }
    return piece.SerializeAsString();
  }

 private:
  void fill_header(Piece::Header& header) const {
    header.set_format_version(state_->format_version);
    header.set_cluster_uuid(state_->cluster_uuid);
    header.mutable_shards()->Add(state_->shards.begin(), state_->shards.end());
    *header.mutable_cluster_group() = state_->cluster_group;
    for (const auto& [name, schedule] : state_->schedules.get_schedules()) {
      *header.add_schedules() = schedule;
    }
    *header.mutable_history() = state_->history.get_record();
    if (state_->format_version >= kFormatVersion2) {
      *header.mutable_revocations() = rpc::encode_revocations(state_->revocations);
    }
    for (const auto& [name, token] : state_->api_tokens.get_tokens()) {
      *header.add_api_tokens() = token;
    }
    header.set_copysets(state_->copysets);
    for (const auto& [name, permits] : state_->nodes.get_metadata_permits()) {
      for (const auto& [permit_id, end_time] : permits) {
        Piece::MetadataMaintenance& maintenance = *header.add_metadata_maintenance();
        maintenance.set_name(name);
        maintenance.set_end_time(end_time);
        maintenance.set_permit_id(permit_id);
      }
    }
    header.set_generation(state_->generation);
    header.set_last_skipped_host(state_->nodes.get_last_skipped_host().value);
    state_->directory.save_header(header);
  }

  bool fill_records(Piece& piece) {
    return take_records(storage_nodes_, kRecordsPerPiece,
                        [&](const auto& entry) { *piece.add_storage_nodes() = entry.second; }) ||
           take_records(services_, kRecordsPerPiece,
                        [&](const auto& entry) { *piece.add_services() = entry.second; }) ||
           take_records(volumes_, kRecordsPerPiece,
                        [&](const auto& entry) {
                          Piece::Volume& volume = *piece.add_volumes();
                          volume.set_name(entry.first);
                          const GroupMembership group = state_->directory.get_group(entry.first);
                          volume.set_group(group.name);
                          volume.set_group_index(group.request_index);
                          volume.set_name_index(entry.second.name_index);
                          volume.set_is_pinned(entry.second.is_pinned);
                          for (const ShardInterval& interval : entry.second.previous_shards) {
                            Piece::ShardInterval& added = *volume.add_previous_shards();
                            added.set_begin_index(interval.begin_index);
                            added.set_end_index(interval.end_index);
                            added.set_shard(interval.shard.value);
                          }
                          *volume.mutable_location() = to_proto(entry.second);
                        }) ||
           take_records(lost_members_, kRecordsPerPiece,
                        [&](const auto& entry) {
                          Piece::Volume& volume = *piece.add_lost_members();
                          volume.mutable_location()->set_volume(entry.first.value);
                          volume.set_group(entry.second.group.name);
                          volume.set_group_index(entry.second.group.request_index);
                          volume.set_is_pinned(entry.second.is_pinned);
                        }) ||
           take_records(trash_ages_, kRecordsPerPiece,
                        [&](const auto& entry) {
                          Piece::TrashAge& age = *piece.add_trash_ages();
                          age.set_name(entry.first);
                          age.set_seconds(entry.second);
                        }) ||
           take_records(operations_, 1,
                        [&](const auto& entry) { *piece.add_operations() = entry.second; }) ||
           take_records(outcomes_, kRecordsPerPiece,
                        [&](const auto& outcome) { *piece.add_outcomes() = outcome; }) ||
           take_records(idempotency_records_, kRecordsPerPiece,
                        [&](const auto& record) { *piece.add_idempotency_records() = record; });
  }

  std::shared_ptr<const ClusterState> state_;
  bool is_header_read_ = false;
  RemainingRecords<std::map<NodeId, proto::StorageNodeRecord>> storage_nodes_{
      state_->nodes.get_storage_nodes()};
  RemainingRecords<std::map<ServiceKey, proto::ServiceHeartbeatRequest>> services_{
      state_->nodes.get_services()};
  RemainingRecords<std::map<std::string, VolumeLocation>> volumes_{state_->directory.get_volumes()};
  RemainingRecords<std::map<VolumeId, LostVolume>> lost_members_{
      state_->directory.get_lost_members()};
  RemainingRecords<std::map<std::string, uint64_t>> trash_ages_{state_->trash_ages};
  RemainingRecords<std::map<std::string, proto::VolumeOperation>> operations_{
      state_->directory.get_operations()};
  RemainingRecords<std::deque<Piece::Outcome>> outcomes_{state_->directory.get_outcomes()};
  RemainingRecords<std::deque<proto::IdempotencyRecord>> idempotency_records_{
      state_->idempotency_keys.get_records()};
};

}  // namespace

class ClusterStateMachine::Restorer final : public raft::CheckpointRestorer {
 public:
  explicit Restorer(ClusterStateMachine& machine) : machine_(machine) {}

  Status add_piece(std::string_view bytes) override {
    Piece piece;
    if (!parse_message(to_bytes(bytes), piece) || piece.has_header() == has_header_) {
      return make_error(ErrorCode::kCorrupt, "a cluster checkpoint piece of {} bytes is malformed",
                        bytes.size());
    }
    if (piece.has_header()) {
      RETURN_IF_ERROR(restore_header(piece.header()));
    }
    for (const proto::StorageNodeRecord& record : piece.storage_nodes()) {
      state_->nodes.restore_storage_node(record);
    }
    for (const proto::ServiceHeartbeatRequest& service : piece.services()) {
      RETURN_IF_ERROR(state_->nodes.register_service(service));
    }
    for (const proto::IdempotencyRecord& record : piece.idempotency_records()) {
      state_->idempotency_keys.add_record(record);
    }
    for (const Piece::TrashAge& age : piece.trash_ages()) {
      state_->trash_ages[age.name()] = age.seconds();
    }
    state_->directory.restore_piece(piece);
    return {};
  }

  Status finish() override {
    if (!has_header_) {
      return make_error(ErrorCode::kCorrupt, "the cluster checkpoint has no header");
    }
    machine_.state_ = std::move(state_);
    machine_.record_membership_change();
    machine_.state_changed_.notify_all();
    return {};
  }

 private:
  Status restore_header(const Piece::Header& header) {
    RETURN_IF_ERROR(check_format_supported(header.format_version(), "the cluster checkpoint"));
    state_->format_version = header.format_version();
    state_->cluster_uuid = header.cluster_uuid();
    state_->shards.assign(header.shards().begin(), header.shards().end());
    state_->history = History(header.history());
    if (!header.has_history()) {
      state_->history.include_until(UINT64_MAX);  // The next command lowers it.
    }
    state_->revocations = rpc::decode_revocations(header.revocations());
    for (const proto::ApiToken& token : header.api_tokens()) {
      state_->api_tokens.restore_token(token);
    }
    state_->set_copysets(header.copysets());
    for (const Piece::MetadataMaintenance& maintenance : header.metadata_maintenance()) {
      state_->nodes.restore_metadata_permit(maintenance.name(), maintenance.permit_id(),
                                            maintenance.end_time());
    }
    state_->generation = header.generation();
    state_->nodes.restore_last_skipped_host(HostId(header.last_skipped_host()));
    state_->cluster_group = header.cluster_group();
    for (const proto::SnapshotSchedule& schedule : header.schedules()) {
      state_->schedules.restore_schedule(schedule);
    }
    has_header_ = true;
    return {};
  }

  ClusterStateMachine& machine_;
  std::shared_ptr<ClusterState> state_ = std::make_shared<ClusterState>();
  bool has_header_ = false;
};

std::string ClusterStateMachine::apply(uint64_t index, std::string_view command) {
  // A replica that skipped a committed command would diverge from the others.
  proto::ClusterCommand message;
  CALDERA_ASSERT(parse_message(to_bytes(command), message));
  if (state_.use_count() > 1) {
    state_ = std::make_shared<ClusterState>(*state_);
  }
  // A checkpoint of release 0.1.0 lacks an activation that release 0.2.0 logged at version 1.
  state_->format_version = std::max(state_->format_version, message.format_version());
  const bool changes_one_node = registers_one_node(state_->nodes, message);
  const Status status = state_->apply_command(index, message);
  if (changes_one_node && status) {
    record_membership_change(
        NodeId(state_->nodes.find_storage_node(message.register_storage_node().name())->id()));
  } else if (message.has_set_substitution_time() || message.has_register_service()) {
    record_membership_change(NodeId(message.set_substitution_time().node()));
  } else if (!message.has_begin_operation() && !message.has_finish_operation() &&
             !message.has_record_attempt() && !message.has_reserve_request_index() &&
             !message.has_age_trash()) {
    record_membership_change();
  }
  state_changed_.notify_all();
  return to_item_status(status).SerializeAsString();
}

void ClusterStateMachine::record_membership_change(std::optional<NodeId> only_node) {
  if (only_node && changed_nodes_.size() < kMaxChangedNodeCount) {
    changed_nodes_.push_back(*only_node);
  } else {
    ++membership_change_count_;
    changed_nodes_.clear();
  }
}

std::unique_ptr<raft::Checkpoint> ClusterStateMachine::capture_checkpoint() {
  return std::make_unique<ClusterCheckpoint>(state_);
}

std::unique_ptr<raft::CheckpointRestorer> ClusterStateMachine::begin_restore() {
  return std::make_unique<Restorer>(*this);
}

FormatVersion ClusterStateMachine::get_command_version(std::string_view command) const {
  proto::ClusterCommand message;
  CALDERA_ASSERT(parse_message(to_bytes(command), message));
  return message.format_version();
}

raft::ConfirmedIndexes ClusterStateMachine::predict_confirmed_indexes(
    std::span<const raft::LoggedCommand> unapplied_commands) const {
  return state_->history.predict_confirmed_indexes(
      unapplied_commands, [](std::string_view command) {
        proto::ClusterCommand message;
        CALDERA_ASSERT(parse_message(to_bytes(command), message));
        return message.has_begin_recovery() ? std::nullopt
                                            : std::optional(message.change_history());
      });
}

std::string encode_cluster_command(proto::ClusterCommand command, FormatVersion version) {
  command.set_format_version(version);
  return command.SerializeAsString();
}

Task<Status> propose_cluster_command(raft::Group& group, proto::ClusterCommand command) {
  // An activation has the new version, so no disk that an older release opens holds one.
  const FormatVersion version =
      std::max(group.get_format_version(), command.activate_format().format_version());
  CO_ASSIGN_OR_RETURN(const std::string result,
                      co_await group.propose(encode_cluster_command(std::move(command), version)));
  proto::ItemStatus status;
  CALDERA_ASSERT(status.ParseFromString(result));
  co_return from_item_status(status);
}

}  // namespace caldera
