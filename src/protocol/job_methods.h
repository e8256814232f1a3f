#pragma once

#include "protocol/job.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::PollJobRequest, proto::PollJobResponse> kPollJob{600};

}  // namespace caldera::methods
