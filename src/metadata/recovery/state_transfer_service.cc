#include "metadata/recovery/state_transfer_service.h"

#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/shard_state_machine.h"

namespace caldera {
namespace {

constexpr size_t kMaxTransferCount = 8;
constexpr Duration kTransferTimeout = 20s;

// Commits wait while a page is serialized.
constexpr size_t kPageSize = 256 * kKiB;

std::string encode_first_command(const proto::StartGenerationRequest& request) {
  proto::BeginRecoveryRequest recovery = request.recovery();
  if (request.group() != 0) {
    recovery.clear_groups();
    recovery.set_is_restore(request.is_restore());
    return encode_command(commands::kStartGeneration.type, recovery);
  }
  proto::ClusterCommand command;
  *command.mutable_begin_recovery() = std::move(recovery);
  return encode_cluster_command(std::move(command));
}

std::unexpected<Error> make_sequence_error(uint64_t id, uint64_t page_index) {
  return make_error(ErrorCode::kConflict, "page {} of transfer {:x} is out of sequence", page_index,
                    id);
}

}  // namespace

StateTransferService::StateTransferService(rpc::Server& server, Groups groups)
    : groups_(std::move(groups)) {
  server.handle(methods::kReadGroupState, std::bind_front(&StateTransferService::read_state, this));
  server.handle(methods::kReserveGeneration, [this](proto::ReserveGenerationRequest request) {
    return reserve_generation(request.generation());
  });
  server.handle(methods::kRenewGeneration, [this](proto::RenewGenerationRequest request) {
    return renew_generation(ShardId(request.group()), request.generation());
  });
  server.handle(methods::kStartGeneration,
                std::bind_front(&StateTransferService::start_generation, this));
}

Task<Result<proto::ReadGroupStateResponse>> StateTransferService::read_state(
    proto::ReadGroupStateRequest request) {
  const ShardId id(request.shard());
  raft::Group* const group = groups_.find_group(id);
  if (group == nullptr) {
    co_return make_error(ErrorCode::kNotLeader, "shard {} is not open", id);
  }
  const uint64_t term = group->get_term();
  CO_RETURN_IF_ERROR(co_await group->read_barrier());
  CO_ASSIGN_OR_RETURN(Transfer* const transfer,
                      advance_transfer(request.transfer_id(), id, request.page_index()));
  if (request.page_index() == 0) {
    transfer->checkpoint = group->get_state_machine().capture_checkpoint();
  } else if (transfer->checkpoint == nullptr) {
    co_return make_sequence_error(request.transfer_id(), request.page_index());
  }
  proto::ReadGroupStateResponse response;
  // After a read barrier, a leader has applied an entry of its own term.
  if (request.page_index() == 0 && group->get_term() == term &&
      group->get_format_version() >= kFormatVersion5) {
    response.mutable_last_entry()->set_index(group->get_applied_index());
    response.mutable_last_entry()->set_term(term);
  }
  while (response.ByteSizeLong() < kPageSize) {
    std::optional<std::string> piece = transfer->checkpoint->read_piece();
    if (!piece) {
      break;
    }
    response.add_pieces(*std::move(piece));
  }
  if (response.pieces().empty()) {
    transfers_.erase(request.transfer_id());
  }
  co_return response;
}

Task<Result<proto::Empty>> StateTransferService::reserve_generation(uint32_t generation) {
  CO_RETURN_IF_ERROR(co_await groups_.find_group(ShardId())->reserve_generation(generation));
  co_return proto::Empty();
}

Task<Result<proto::Empty>> StateTransferService::renew_generation(ShardId id, uint32_t generation) {
  raft::Group* const group = groups_.find_group(id);
  if (group == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "shard {} is not open", id);
  }
  CO_RETURN_IF_ERROR(group->renew_generation(generation));
  co_return proto::Empty();
}

Task<Result<proto::Empty>> StateTransferService::start_generation(
    proto::StartGenerationRequest request) {
  // Release 0.2.0 takes the replicas that refuse it for lost, and a blank node knows no format.
  if (request.newest_format_version() < kFormatVersion3) {
    co_return make_error(ErrorCode::kUnsupported,
                         "a recovery needs a command that supports format version {}: install a "
                         "newer release",
                         kFormatVersion3);
  }
  const ShardId id(request.group());
  const uint32_t generation = request.recovery().generation();
  const uint32_t reserved_generation = groups_.find_group(ShardId())->get_reserved_generation();
  if (request.has_recovery() && generation < reserved_generation) {
    co_return make_error(ErrorCode::kConflict, "generation {} is superseded by generation {}",
                         generation, reserved_generation);
  }
  if (id != ShardId()) {
    CO_RETURN_IF_ERROR(validate_shard_count(id.value));
    CO_RETURN_IF_ERROR(groups_.open_shard(id));
  }
  raft::Group& group = *groups_.find_group(id);
  raft::GenerationStart start{.generation = generation,
                              .get_position = std::bind_front(groups_.get_position, id)};
  if (request.has_position_limit()) {
    start.position_limit = request.position_limit();
  }
  if (request.is_restore()) {
    CO_ASSIGN_OR_RETURN(Transfer* const transfer,
                        advance_transfer(request.transfer_id(), id, request.page_index()));
    start.restorer = request.page_index() == 0 ? group.get_state_machine().begin_restore()
                                               : std::move(transfer->restorer);
    if (start.restorer == nullptr || (request.page_index() == 0 && request.pieces().empty())) {
      co_return make_sequence_error(request.transfer_id(), request.page_index());
    }
    for (const std::string& piece : request.pieces()) {
      CO_RETURN_IF_ERROR(start.restorer->add_piece(piece));
    }
    if (!request.pieces().empty()) {
      transfer->restorer = std::move(start.restorer);
      co_return proto::Empty();
    }
    transfers_.erase(request.transfer_id());
  }
  start.command = encode_first_command(request);
  CO_RETURN_IF_ERROR(co_await group.start_generation(std::move(start)));
  if (id == ShardId()) {
    group.set_recorded_generation(generation);  // By its first command.
  }
  co_return proto::Empty();
}

Result<StateTransferService::Transfer*> StateTransferService::advance_transfer(
    uint64_t id, ShardId group, uint64_t page_index) {
  if (page_index == 0 && !transfers_.contains(id)) {
    if (transfers_.size() >= kMaxTransferCount) {
      return make_error(ErrorCode::kOverloaded, "{} transfers are running", transfers_.size());
    }
    transfers_[id].group = group;
    tasks_.spawn(expire_transfer(id));
  }
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end() || entry->second.group != group ||
      entry->second.next_page_index != page_index) {
    return make_sequence_error(id, page_index);
  }
  ++entry->second.next_page_index;
  return &entry->second;
}

Task<> StateTransferService::expire_transfer(uint64_t id) {
  TaskScope tasks;
  tasks.spawn(drop_checkpoint_after_term(id, *groups_.find_group(transfers_.at(id).group)));
  uint64_t page_index = 0;
  do {
    page_index = transfers_.at(id).next_page_index;
    co_await sleep_for(kTransferTimeout);
  } while (transfers_.contains(id) && transfers_.at(id).next_page_index != page_index);
  transfers_.erase(id);
}

// A follower's state may be replaced, which no Checkpoint may outlive.
Task<> StateTransferService::drop_checkpoint_after_term(uint64_t id, raft::Group& group) {
  co_await group.wait_for_leadership_change();
  if (const auto entry = transfers_.find(id); entry != transfers_.end()) {
    entry->second.checkpoint.reset();
  }
}

}  // namespace caldera
