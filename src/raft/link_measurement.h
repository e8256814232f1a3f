#pragma once

#include "raft/raft.pb.h"
#include "rpc/client.h"

namespace caldera::raft {

inline constexpr Duration kLinkMeasurementDuration = 800ms;
inline constexpr int kMaxMeasuredLinkCount = 6;

// Pings each address of `request`, with one ping in flight, so that a lost packet costs a whole
// retransmission timeout. Fails with kUnavailable if no address answers.
Task<Result<proto::LinkMeasurement>> measure_links(rpc::Client& rpc,
                                                   proto::MeasureLinksRequest request);

}  // namespace caldera::raft
