// The methods that every Server answers.
#pragma once

#include "rpc/method.h"
#include "rpc/rpc.pb.h"

namespace caldera::rpc {

// Returns read_counters() of the server's process.
inline constexpr Method<proto::GetCountersRequest, proto::GetCountersResponse> kGetCounters{1};

// Only opens a connection, or prevents its idle timeout.
inline constexpr Method<proto::KeepAliveRequest, void> kKeepAlive{2};

// Returns the credentials that the server refuses.
inline constexpr Method<proto::GetRevocationsRequest, proto::RevocationList> kGetRevocations{3};

// Only measures a round trip.
inline constexpr Method<proto::Ping, proto::Ping> kPing{4};

}  // namespace caldera::rpc
