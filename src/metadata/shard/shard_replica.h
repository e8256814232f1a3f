#pragma once

#include <memory>

#include "metadata/shard/shard_state_machine.h"
#include "raft/host.h"

namespace caldera {

// A shard's state machine and its Raft group, with typed proposals.
class ShardReplica {
 public:
  explicit ShardReplica(ShardId shard) : machine_(shard, get_time) {}

  // Must succeed before any other method is called.
  Status open_group(raft::Host& host, std::vector<Address> members) {
    ASSIGN_OR_RETURN(group_,
                     host.open_group(get_state().shard.value, machine_, std::move(members)));
    return {};
  }

  const ShardState& get_state() const { return machine_.get_state(); }
  Instant get_last_commit_time(const MapState& map) const {
    return machine_.get_last_commit_time(map);
  }
  raft::Group& get_group() const { return *group_; }
  void set_observer(ShardObserver* observer) { machine_.set_observer(observer); }

  // Returns the term in which this replica leads, or 0.
  uint64_t get_leader_term() const { return group_->is_leader() ? group_->get_term() : 0; }

  // Behaves as raft::Group::propose(). `request` is not used after this call returns.
  template <typename Request, typename Response>
  Task<Result<Response>> propose(commands::Command<Request, Response> command,
                                 const Request& request) {
    return propose_encoded<Response>(
        encode_command(command.type, request, get_state().format_version),
        command.required_version);
  }

  // Raises the shard to `version`, which the cluster group must have activated.
  Task<Result<proto::Empty>> activate_format(FormatVersion version) {
    if (version <= get_state().format_version) {
      co_return proto::Empty();
    }
    proto::ActivateFormatRequest request;
    request.set_format_version(version);
    co_return co_await propose_encoded<proto::Empty>(
        encode_command(commands::kActivateFormat.type, request, version), kFormatVersion1);
  }

 private:
  template <typename Response>
  Task<Result<Response>> propose_encoded(std::string command, FormatVersion required_version) {
    if (group_->is_leader()) {
      CO_RETURN_IF_ERROR(
          require_format_version(get_state().format_version, required_version, "this operation"));
    }
    CO_ASSIGN_OR_RETURN(const std::string result, co_await group_->propose(std::move(command)));
    Response response;
    CO_RETURN_IF_ERROR(decode_result(result, response));
    co_return response;
  }

  ShardStateMachine machine_;
  std::unique_ptr<raft::Group> group_;
};

}  // namespace caldera
