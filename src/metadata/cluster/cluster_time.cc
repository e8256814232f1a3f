#include "metadata/cluster/cluster_time.h"

#include "protocol/group_layout.h"

namespace caldera {
namespace {

constexpr Duration kQueryTimeout = 500ms;

// Once a majority of the clocks is this close together, the others cannot move the medians further.
constexpr Duration kAgreementTolerance = 1s;

// Each element is a replica's wall time minus the local monotonic time, in ascending order.
using ClockOffsets = std::vector<Duration>;

Task<> add_clock_offset(const ClusterContext& context, Address replica, ClockOffsets& offsets) {
  if (const auto reply = co_await context.cluster.get_rpc().call(replica, methods::kGetWallTime, {},
                                                                 {}, {.timeout = kQueryTimeout})) {
    const Duration offset = reply->body.time_us() * 1us - get_time().time_since_epoch();
    offsets.insert(std::ranges::upper_bound(offsets, offset), offset);
  }
}

bool has_agreeing_majority(const ClockOffsets& offsets, size_t replica_count) {
  return offsets.size() > replica_count / 2 &&
         offsets.back() - offsets.front() <= kAgreementTolerance;
}

}  // namespace

Task<Result<proto::GetWallTimeResponse>> report_wall_time(proto::Empty /*request*/) {
  proto::GetWallTimeResponse response;
  response.set_time_us(get_wall_time().time_since_epoch() / 1us);
  co_return response;
}

Task<Result<ClusterTime>> read_cluster_time(ClusterContext context) {
  CO_ASSIGN_OR_RETURN(const std::vector<Address> replicas,
                      parse_addresses(context.get_state().cluster_group.replica_addresses()));
  ClockOffsets offsets;
  TaskScope queries;
  for (const Address& replica : replicas) {
    queries.spawn(add_clock_offset(context, replica, offsets));
  }
  while (!queries.empty() && !has_agreeing_majority(offsets, replicas.size())) {
    co_await queries.wait_for_next();
  }
  // Replicas of release 0.3.0 do not answer, so the first upgraded one has only its own clock.
  const size_t min_clock_count =
      context.get_state().format_version < kFormatVersion4 || replicas.size() == 1 ? 1 : 2;
  if (offsets.size() < min_clock_count) {
    co_return make_error(ErrorCode::kBusy,
                         "{} of {} metadata nodes reported their time, expected {}", offsets.size(),
                         replicas.size(), min_clock_count);
  }
  const Duration now = get_time().time_since_epoch();
  co_return ClusterTime{.earliest = WallTime(now + offsets[(offsets.size() - 1) / 2]),
                        .latest = WallTime(now + offsets[offsets.size() / 2])};
}

}  // namespace caldera
