// The counters of other processes, and their increases.
#pragma once

#include "base/counters.h"
#include "rpc/rpc.pb.h"

namespace caldera {

CounterValues to_counter_values(const rpc::proto::GetCountersResponse& response);

// Returns false if a counter has decreased, because its process has restarted.
bool subtract_counters(CounterValues& values, const CounterValues& earlier_values);

}  // namespace caldera
