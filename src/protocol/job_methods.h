#pragma once

#include "protocol/job.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::PollJobRequest, proto::PollJobResponse> kPollJob{600};
inline constexpr rpc::Method<proto::ListFlattenJobsRequest, proto::ListFlattenJobsResponse>
    kListFlattenJobs{601};

}  // namespace caldera::methods
