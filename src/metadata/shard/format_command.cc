#include <algorithm>

#include "metadata/shard/commands.h"

namespace caldera::commands {

Result<proto::Empty> activate_format(ShardState& state,
                                     const proto::ActivateFormatRequest& request) {
  state.format_version = std::max(state.format_version, request.format_version());
  return proto::Empty();
}

}  // namespace caldera::commands
