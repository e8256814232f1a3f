#pragma once

#include "raft/raft.pb.h"
#include "raft/replica_report.pb.h"
#include "rpc/message.h"
#include "rpc/method.h"

namespace caldera::raft {

// The payload holds the entries of all messages, in order.
inline constexpr rpc::RawMethod kDeliverMessages{400};

// The reply to the last piece waits until the checkpoint is durable.
inline constexpr rpc::Method<proto::CheckpointPiece, proto::Empty> kSendCheckpointPiece{401};

// A long poll whose only purpose is to fail when the peer's process ends.
inline constexpr rpc::Method<proto::Empty, proto::Empty> kWatchPeer{402};

// For operators, and for replicas that may have been removed. It needs no quorum.
inline constexpr rpc::Method<proto::HostReportRequest, proto::HostReport> kGetHostReport{403};

// For operators. See Replica::declare_lost().
inline constexpr rpc::Method<proto::LostReplicas, proto::Empty> kDeclareLost{404};

// Measures the round trips from the server to other nodes. See LinkMonitor.
inline constexpr rpc::Method<proto::MeasureLinksRequest, proto::LinkMeasurement> kMeasureLinks{405};

// Release 0.4.0 lacks these two.
inline constexpr rpc::Method<proto::ForwardedVote, void> kForwardVote{406};
inline constexpr rpc::Method<proto::SilenceReport, void> kReportSilence{407};

}  // namespace caldera::raft
