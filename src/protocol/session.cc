#include "protocol/session.h"

#include "base/log.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

// The part of a lease that the holder uses. The rest covers a difference in clock rates.
constexpr int kUsableLeasePercent = 90;

// Keeps a session from polling in a tight loop while the shard has something to report.
constexpr Duration kMinRenewalInterval = 20ms;

// For a session without a lease. Every worker has one with every shard.
constexpr Duration kWatermarkCheckInterval = 500ms;
constexpr Duration kIdleRenewalInterval = 2s;
constexpr Duration kIdleHedgeDelay = 750ms;

}  // namespace

Task<Result<std::unique_ptr<Session>>> Session::open(ClusterClient& cluster, ShardId shard,
                                                     std::string owner, Observer observer,
                                                     proto::ProcessIdentity process) {
  proto::OpenSessionRequest request;
  request.set_owner(std::move(owner));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await cluster.call_shard(shard, methods::kOpenSession, request));
  co_return std::make_unique<Session>(cluster, shard, SessionId(response.session()),
                                      std::move(observer), std::move(process));
}

Session::Session(ClusterClient& cluster, ShardId shard, SessionId id, Observer observer,
                 proto::ProcessIdentity process)
    : cluster_(cluster),
      shard_(shard),
      id_(id),
      observer_(std::move(observer)),
      process_(std::move(process)) {
  tasks_.spawn(run_renewal_loop());
}

Task<Result<proto::RenewSessionResponse>> Session::load_revocations() {
  proto::RenewSessionRequest request;
  request.set_is_confirmation(true);
  return call(methods::kRenewSession, std::move(request), {.hedge_delay = kDataPathHedgeDelay});
}

void Session::describe_process(proto::RenewSessionRequest& request) const {
  *request.mutable_process() = process_;
  const std::vector<std::string> unreachable = cluster_.list_unreachable_replicas(shard_);
  request.mutable_unreachable_replicas()->Assign(unreachable.begin(), unreachable.end());
}

Task<Status> Session::close(Instant deadline) {
  is_closed_ = true;
  tasks_.cancel_all();
  CO_RETURN_IF_ERROR(co_await call(methods::kCloseSession, {}, {.deadline = deadline}));
  co_return Status();
}

Task<> Session::run_renewal_loop() {
  proto::RenewSessionRequest request;
  request.set_lists_predecessors(true);
  Duration lease_duration{};
  while (!is_closed_) {
    const Instant send_time = get_time();
    request.set_watermark(get_watermark());
    request.set_skips_delay(send_time + lease_duration / 2 >= lease_expiry_);
    *request.mutable_known_version() = known_version_;
    request.set_omits_lease(!observer_);
    describe_process(request);
    // The leader may hold a renewal for a small part of the lease.
    const Duration hedge_delay =
        observer_ ? lease_duration / 5 + kDataPathHedgeDelay : kIdleHedgeDelay;
    const auto response =
        co_await call(methods::kRenewSession, request, {.hedge_delay = hedge_delay});
    is_closed_ = has_error(response, ErrorCode::kSessionClosed);
    if (!response) {
      log_warning("session not renewed",
                  {{"shard", shard_}, {"session", id_}, {"error", response.error()}});
    }
    if (response && response->has_origin()) {
      *request.mutable_origin() = response->origin();
    }
    if (response && request.lists_predecessors()) {
      request.set_lists_predecessors(false);
      co_await close_predecessors(*response);
    }
    if (observer_ && (response || is_closed_)) {
      observer_(response);
    }
    if (response) {
      lease_duration = std::chrono::milliseconds(response->lease_duration_ms());
      lease_expiry_ = send_time + lease_duration * kUsableLeasePercent / 100;
    }
    if (observer_ || !response) {
      co_await sleep_until(send_time + kMinRenewalInterval);
    } else {
      co_await wait_for_watermark_change(request.watermark(), send_time + kIdleRenewalInterval);
    }
  }
}

Task<> Session::close_predecessors(const proto::RenewSessionResponse& renewal) {
  std::vector<Task<Result<proto::Empty>>> closes;
  for (const uint64_t session : renewal.predecessor_sessions()) {
    proto::CloseSessionRequest request;
    request.set_session(session);
    closes.push_back(cluster_.call_shard(shard_, methods::kCloseSession, request));
  }
  // A session that stays open only delays the opening of its volumes until its read lease expires.
  co_await wait_for_all(std::move(closes));
}

Task<> Session::wait_for_watermark_change(uint64_t watermark, Instant deadline) const {
  do {
    co_await sleep_for(kWatermarkCheckInterval);
  } while (get_watermark() == watermark && get_time() < deadline);
}

}  // namespace caldera
