#include "gateway/shard_session.h"

#include <charconv>

#include "base/counters.h"
#include "base/duration_histogram.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

constexpr Duration kReleaseRetryInterval = 100ms;
constexpr Duration kConfirmationRetryInterval = 20ms;

// A confirmation for this many requests is sent at once, and so before the thread codes a batch. A
// lone read sends its fetch first, which takes longer. See journal/read-confirmation.md.
constexpr uint64_t kMinFlushedRequestCount = 8;

const StageHistogram kConfirmationStage("read_confirmation");
const Counter kBarrierConfirmations("read_confirmations_by_barrier");

}  // namespace

Task<Result<std::shared_ptr<ShardSession>>> ShardSession::open(ClusterClient& cluster,
                                                               ShardId shard,
                                                               const GatewayOptions& options) {
  proto::ProcessIdentity process;
  process.set_lock_id(options.process_lock_id);
  process.set_nonce(options.process_nonce);
  auto result = std::make_shared<ShardSession>(cluster, shard);
  CO_ASSIGN_OR_RETURN(
      result->session_,
      co_await Session::open(cluster, shard, options.name,
                             std::bind_front(&ShardSession::handle_renewal, result.get()),
                             std::move(process)));
  co_await result->wait_for_renewal();
  co_return result;
}

Task<Result<ShardSession::OpenedAttachment>> ShardSession::open_attachment(
    proto::OpenAttachmentRequest request, std::shared_ptr<WaitQueue> state_changed) {
  const AttachmentId attachment(request.attachment());
  const auto opening = opening_attachments_.insert(attachment);
  const ScopeExit end_opening([&] { opening_attachments_.erase(opening); });
  // An open that overtook a release could return the lease that the release then ends.
  while (is_releasing(attachment)) {
    co_await lease_released_.wait();
  }
  auto response = co_await session_->call(methods::kOpenAttachment, request);
  if (has_error(response, ErrorCode::kBusy) && !response.error().detail.empty()) {
    const std::string_view detail = response.error().detail;
    uint64_t last_epoch = 0;
    std::from_chars(detail.begin(), detail.end(), last_epoch);
    request.set_last_epoch(last_epoch);
    response = co_await session_->call(methods::kOpenAttachment, request);
  }
  CO_ASSIGN_OR_RETURN(auto description, std::move(response));
  auto lease = std::make_shared<AttachmentLease>();
  lease->session = shared_from_this();
  lease->attachment = attachment;
  lease->epoch = Epoch(description.epoch());
  lease->state_changed = std::move(state_changed);
  // The revocation may have overtaken the response.
  lease->is_ended = session_->is_closed() || revoked_leases_.contains({attachment, lease->epoch});
  leases_.push_back(*lease);
  co_return OpenedAttachment{std::move(description), std::move(lease)};
}

Task<> ShardSession::release_lease(AttachmentId attachment, Epoch epoch) {
  releasing_leases_.emplace(attachment, epoch);
  proto::ReleaseLeaseRequest request;
  request.mutable_lease()->set_attachment(attachment.value);
  request.mutable_lease()->set_epoch(epoch.value);
  // After any other error, an earlier attempt may still be in transit.
  while (!session_->is_closed()) {
    const auto result = co_await session_->call(methods::kReleaseLease, request);
    if (result || has_error(result, ErrorCode::kSessionClosed)) {
      break;
    }
    log_debug("lease not released",
              {{"attachment", attachment}, {"epoch", epoch}, {"error", result.error()}});
    co_await sleep_for(kReleaseRetryInterval);
  }
  releasing_leases_.erase({attachment, epoch});
  lease_released_.notify_all();
}

bool ShardSession::is_releasing(AttachmentId attachment) const {
  const auto lease = releasing_leases_.lower_bound({attachment, Epoch()});
  return lease != releasing_leases_.end() && lease->first == attachment;
}

Task<Status> ShardSession::close(Instant deadline) {
  handle_renewal(
      make_error(ErrorCode::kSessionClosed, "session {} is closing", session_->get_id()));
  return session_->close(deadline);
}

std::set<ShardSession::LeaseId> ShardSession::parse_leases(
    const google::protobuf::RepeatedPtrField<proto::AttachmentLease>& messages) {
  std::set<LeaseId> leases;
  for (const proto::AttachmentLease& message : messages) {
    leases.emplace(message.attachment(), message.epoch());
  }
  return leases;
}

void ShardSession::handle_renewal(const Result<proto::RenewSessionResponse>& renewal) {
  renewed_.notify_all();
  if (!renewal) {
    for (AttachmentLease& lease : leases_) {
      lease.end();
    }
    confirmations_.cancel_all();
    finished_confirmation_count_ = UINT64_MAX;
    confirmation_finished_.notify_all();
    return;
  }
  revoked_leases_ = parse_leases(renewal->revoked_leases());
  end_revoked_leases(revoked_leases_);
  const std::set<LeaseId> leases_to_destage = parse_leases(renewal->leases_to_destage());
  if (revoked_leases_.empty() && leases_to_destage.empty()) {
    return;
  }
  // A delayed duplicate of an open can create an attachment lease after its volume has closed.
  std::set<LeaseId> unserved_leases = leases_to_destage;
  for (AttachmentLease& lease : leases_) {
    const LeaseId id{lease.attachment, lease.epoch};
    if (leases_to_destage.contains(id)) {
      lease.request_destage();
    }
    unserved_leases.erase(id);
  }
  unserved_leases.insert(revoked_leases_.begin(), revoked_leases_.end());
  // An attachment lease whose open is still unanswered stays unreleased, so that the shard keeps
  // listing it.
  for (const auto& [attachment, epoch] : unserved_leases) {
    if (!opening_attachments_.contains(attachment) &&
        !releasing_leases_.contains({attachment, epoch})) {
      start_release(attachment, epoch);
    }
  }
}

void ShardSession::end_revoked_leases(const std::set<LeaseId>& revoked_leases) {
  if (revoked_leases.empty()) {
    return;
  }
  for (AttachmentLease& lease : leases_) {
    if (revoked_leases.contains({lease.attachment, lease.epoch})) {
      lease.end();
    }
  }
}

uint64_t ShardSession::request_confirmation() {
  ++waiting_request_count_;
  requested_confirmation_count_ = started_confirmation_count_ + 1;
  if (confirmations_.empty() && !session_->is_closed()) {
    confirmations_.spawn(send_confirmations());
  }
  return requested_confirmation_count_;
}

// An error says nothing about a lease. The renewals report the end of the session.
Task<> ShardSession::send_confirmations() {
  while (finished_confirmation_count_ < requested_confirmation_count_) {
    co_await yield_to_ready_tasks();  // Requests that arrive together share a confirmation.
    const uint64_t number = ++started_confirmation_count_;
    const Instant start_time = get_cached_time();
    const bool flushes = std::exchange(waiting_request_count_, 0) >= kMinFlushedRequestCount;
    bool is_confirmed = co_await quorum_.confirm_session(session_->get_id(), flushes);
    if (!is_confirmed) {
      is_confirmed = (co_await load_revocations()).has_value();
    }
    if (is_confirmed) {
      kConfirmationStage.add(get_cached_time() - start_time);
      finished_confirmation_count_ = number;
      confirmation_finished_.notify_all();
    } else {
      co_await sleep_for(kConfirmationRetryInterval);
    }
  }
}

Task<Status> ShardSession::load_revocations() {
  kBarrierConfirmations.add();
  CO_ASSIGN_OR_RETURN(const auto response, co_await session_->load_revocations());
  end_revoked_leases(parse_leases(response.revoked_leases()));
  co_return Status();
}

Task<Result<std::shared_ptr<ShardSession>>> SessionTable::get_session(ShardId shard) {
  while (opening_shards_.contains(shard)) {
    co_await open_finished_.wait();
  }
  if (const auto position = sessions_.find(shard);
      position != sessions_.end() && !position->second->get_session().is_closed()) {
    co_return position->second;
  }
  CO_RETURN_IF_ERROR(check_running());
  opening_shards_.insert(shard);
  const ScopeExit end_opening([&] {
    opening_shards_.erase(shard);
    open_finished_.notify_all();
  });
  CO_ASSIGN_OR_RETURN(auto session, co_await ShardSession::open(cluster_, shard, options_));
  CO_RETURN_IF_ERROR(check_running());
  co_return sessions_[shard] = std::move(session);
}

Status SessionTable::check_running() const {
  if (is_shut_down_) {
    return make_error(ErrorCode::kUnavailable, "gateway '{}' is stopping", options_.name);
  }
  return {};
}

Task<> SessionTable::close_sessions(Instant deadline) {
  const auto sessions = std::exchange(sessions_, {});
  std::vector<Task<Status>> closes;
  closes.reserve(sessions.size());
  for (const auto& [shard, session] : sessions) {
    closes.push_back(session->close(deadline));
  }
  for (const Status& status : co_await wait_for_all(std::move(closes))) {
    if (!status) {
      log_warning("session not closed", {{"error", status.error()}});
    }
  }
}

}  // namespace caldera
