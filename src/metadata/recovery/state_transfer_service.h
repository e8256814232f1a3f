#pragma once

#include <functional>
#include <map>
#include <memory>

#include "metadata/recovery/recovery.pb.h"
#include "protocol/identifiers.h"
#include "raft/group.h"
#include "rpc/server.h"
#include "runtime/task_scope.h"

namespace caldera {

// Sends the states of a metadata node's groups to a backup, and starts new generations.
class StateTransferService {
 public:
  struct Groups {
    std::function<raft::Group*(ShardId)> find_group;  // Returns nullptr unless the group is open.
    std::function<Status(ShardId)> open_shard;
    std::function<uint64_t(ShardId)> get_position;  // Of the History of an open group.
  };

  // `server` must not dispatch requests after this object is destroyed.
  StateTransferService(rpc::Server& server, Groups groups);

 private:
  struct Transfer {
    ShardId group;
    uint64_t next_page_index = 0;
    std::unique_ptr<raft::Checkpoint> checkpoint;        // For a backup.
    std::unique_ptr<raft::CheckpointRestorer> restorer;  // For a restore.
  };

  Task<Result<proto::ReadGroupStateResponse>> read_state(proto::ReadGroupStateRequest request);
  Task<Result<proto::Empty>> reserve_generation(uint32_t generation);
  Task<Result<proto::Empty>> renew_generation(ShardId id, uint32_t generation);
  Task<Result<proto::Empty>> start_generation(proto::StartGenerationRequest request);

  // Creates the transfer `id` for page 0. Fails with kConflict if the page is out of sequence.
  Result<Transfer*> advance_transfer(uint64_t id, ShardId group, uint64_t page_index);
  Task<> expire_transfer(uint64_t id);
  Task<> drop_checkpoint_after_term(uint64_t id, raft::Group& group);

  Groups groups_;
  std::map<uint64_t, Transfer> transfers_;
  TaskScope tasks_;
};

}  // namespace caldera
