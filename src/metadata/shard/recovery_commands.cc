#include "metadata/shard/commands.h"

namespace caldera::commands {

Result<proto::Empty> change_history(ShardState& state, const proto::ChangeHistoryRequest& request) {
  state.history.apply_change(request);
  return proto::Empty();
}

}  // namespace caldera::commands
