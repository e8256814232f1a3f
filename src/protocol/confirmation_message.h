// Asks one replica of a shard for its part of a session's confirmation. See raft::TermReport.
#pragma once

#include "protocol/identifiers.h"
#include "rpc/message.h"

namespace caldera {
namespace methods {

// Any replica answers at once. The leader fails unless the session is open and has no revoked
// lease.
inline constexpr rpc::RawMethod kConfirmSession{219};

}  // namespace methods

struct ConfirmSessionRequest {
  uint32_t shard = 0;
  uint32_t reserved = 0;
  SessionId session;
};
static_assert(sizeof(ConfirmSessionRequest) == 16);

// Starts the response. A leader appends the boot nonces of the followers that count in its quorums.
struct ConfirmSessionHeader {
  uint64_t term = 0;
  uint64_t boot_nonce = 0;
  uint32_t is_leader = 0;
  uint32_t required_follower_count = 0;
};
static_assert(sizeof(ConfirmSessionHeader) == 24);

}  // namespace caldera
