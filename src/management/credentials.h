// Lists and revokes the credentials of a running cluster.
#pragma once

#include "management/nodes.h"

namespace caldera::management {

inline constexpr size_t kSerialNumberLength = 16;

inline std::string format_serial_number(uint64_t serial_number) {
  return fmt::format("{:0{}x}", serial_number, kSerialNumberLength);
}

// Fails with kInvalidArgument.
Result<uint64_t> parse_serial_number(std::string_view text);

struct NodeCredential {
  NodeInfo node;
  std::optional<Identity> identity;  // Absent if the node is down or does not answer.
  bool lacks_revocations = false;    // Whether it or its disk lacks one that the caller has.
};

Task<Result<std::vector<NodeCredential>>> list_node_credentials(Context context);

// Returns once every node that answers refuses `revocations`, and has them on its disk if it has
// one. kConflict: a node uses one of them or does not answer, and `is_forced` is not set.
Task<Status> revoke_credentials(Context context, Revocations revocations, bool is_forced);

}  // namespace caldera::management
