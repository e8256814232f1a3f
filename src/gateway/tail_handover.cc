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

// The end of a lease and the start of the next one each increment the map's epoch.
Epoch get_released_epoch(const AttachmentLease& lease) { return lease.epoch + 1; }

// The view of `lease` lacks the commits that were answered after its end. A commit without an
// answer may lack its witnesses, so it must not be read before the next open.
Task<> load_handover_view(AttachmentLease& lease, WaitQueue& view_loaded) {
  const MapReference& head = lease.view->get_reference();
  const auto view = co_await MapView::load_head(lease.view->get_context(), head.shard, head.map);
  if (!view || (*view)->get_epoch() != get_released_epoch(lease) ||
      (*view)->get_tail().get_last_version() != Version(lease.known_version.version())) {
    co_return;
  }
  (*view)->follow_destages();
  (*view)->get_tail().adopt_buffered_items(lease.view->get_tail().take_buffered_items());
  lease.handover.view = *view;
  view_loaded.notify_all();
}

}  // namespace

void record_destage_result(AttachmentLease& lease, const Status& status) {
  TailHandover& handover = lease.handover;
  const ClusterClient& cluster = lease.view->get_context().io.cluster;
  if (lease.is_ended || !has_error(status, ErrorCode::kUnavailable) ||
      lease.view->get_tail().get_base_version() >= lease.requested_destage_version ||
      measure_cluster_space(cluster).get_total_bytes() == 0) {
    handover.first_failure_time.reset();
  } else if (!handover.first_failure_time) {
    handover.first_failure_time = get_time();
  } else if (get_time() - *handover.first_failure_time >= handover.delay) {
    log_warning("tail handed over to the workers", {{"map", lease.view->get_map()}});
    handover.is_started = true;
    lease.end();
  }
}

Task<std::shared_ptr<MapView>> wait_for_handover(AttachmentLease& lease, WaitQueue& view_loaded) {
  const Tail& tail = lease.view->get_tail();
  Version destaged_version = tail.get_base_version();
  Instant deadline = get_time() + kProgressTimeout;
  while (destaged_version < tail.get_last_version() && get_time() < deadline) {
    if (!lease.handover.view) {
      co_await load_handover_view(lease, view_loaded);
    }
    co_await sleep_for(kPollInterval);
    const Result<proto::MapHeader> header = co_await lease.view->load_header();
    if (header && Version(header->destaged_version()) > destaged_version) {
      destaged_version = Version(header->destaged_version());
      deadline = get_time() + kProgressTimeout;
    }
  }
  const std::shared_ptr<MapView> view = lease.handover.view ? lease.handover.view : lease.view;
  view->invalidate_epoch();  // After a detach, no open increments it.
  lease.handover = destaged_version > tail.get_base_version()
                       ? TailHandover()
                       : TailHandover{.delay = std::min(2 * lease.handover.delay, kMaxDelay)};
  co_return view;
}

Task<bool> confirm_handover(const AttachmentLease& lease) {
  const Result<proto::MapHeader> header = co_await lease.view->load_header(lease.attachment);
  co_return header.has_value() && header->has_attachment() && header->is_writable() &&
      Epoch(header->epoch()) == get_released_epoch(lease) &&
      header->version() == lease.known_version.version();
}

}  // namespace caldera
