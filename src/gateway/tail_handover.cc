#include "gateway/tail_handover.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/attachment_lease.h"
#include "protocol/cluster_space.h"

namespace caldera {
namespace {

// Covers JobOptions::destage_delay, a poll of an idle shard, and one edit.
constexpr Duration kProgressTimeout = 6s;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kMaxDelay = 10min;

}  // namespace

void record_destage_result(AttachmentLease& lease, const Status& status) {
  TailHandover& handover = lease.handover;
  const ClusterClient& cluster = lease.view->get_context().io.cluster;
  if (lease.is_ended || !has_error(status, ErrorCode::kUnavailable) ||
      lease.view->get_tail().get_base_version() >= lease.requested_destage_version ||
      measure_cluster_space(cluster.get_storage_nodes()).get_total_bytes() == 0) {
    handover.first_failure_time.reset();
  } else if (!handover.first_failure_time) {
    handover.first_failure_time = get_time();
  } else if (get_time() - *handover.first_failure_time >= handover.delay) {
    log_warning("tail handed over to the workers", {{"map", lease.view->get_map()}});
    handover.is_started = true;
    lease.end();
  }
}

Task<TailHandover> wait_for_handover(AttachmentLease& lease) {
  const Tail& tail = lease.view->get_tail();
  Version destaged_version = tail.get_base_version();
  Instant deadline = get_time() + kProgressTimeout;
  while (destaged_version < tail.get_last_version() && get_time() < deadline) {
    co_await sleep_for(kPollInterval);
    const Result<proto::MapHeader> header = co_await lease.view->load_header();
    if (header && Version(header->destaged_version()) > destaged_version) {
      destaged_version = Version(header->destaged_version());
      deadline = get_time() + kProgressTimeout;
    }
  }
  co_return destaged_version > tail.get_base_version()
      ? TailHandover()
      : TailHandover{.delay = std::min(2 * lease.handover.delay, kMaxDelay)};
}

}  // namespace caldera
