#include "nbd/disk_claimant.h"

namespace caldera::nbd {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kClaimRetryDelay = 20ms;
constexpr Duration kPollRetryDelay = 100ms;
constexpr Duration kUnsupportedPollInterval = 1s;
constexpr Duration kStoreInterval = 200ms;
constexpr Duration kVersionQueryTimeout = 3s;  // For the renewal of a gateway's read lease.

Task<Result<Buffer>> call_once(ReconnectingClient& client, Command command, uint64_t offset,
                               uint32_t length) {
  if (auto result = co_await client.attempt_call(command, offset, length)) {
    co_return *std::move(result);
  }
  co_return make_error(ErrorCode::kBusy, "the connection failed before the reply");
}

}  // namespace

Task<uint64_t> query_current_version(ReconnectingClient& client) {
  const Instant deadline = get_time() + kVersionQueryTimeout;
  while (true) {
    const std::optional<Result<Buffer>> reply = co_await client.attempt_call(
        Command::kQueryVersion, kUnstableVersion, sizeof(VersionReply));
    if (reply && *reply) {
      co_return load_record<VersionReply>((*reply)->get_bytes()).version.value();
    }
    if (!reply || !has_error(*reply, ErrorCode::kBusy) || get_time() >= deadline) {
      co_return kUnstableVersion;
    }
    co_await sleep_for(kPollRetryDelay);
  }
}

DiskClaimant::DiskClaimant(ReconnectingClient& client, uint64_t stored_version,
                           std::optional<Instant> idle_time, VersionStore store_version)
    : client_(client),
      store_version_(std::move(store_version)),
      version_(stored_version),
      clock_(std::in_place, idle_time) {
  tasks_.spawn(poll_version());
  tasks_.spawn(store_versions());
}

bool DiskClaimant::record_write_request() {
  if (request_time_) {
    return false;
  }
  request_time_ = get_earliest_request_time();
  clock_.reset();
  return true;
}

void DiskClaimant::record_request(size_t pending_count) {
  if (clock_) {
    clock_->record_request(pending_count);
  }
}

void DiskClaimant::record_reply() {
  if (clock_) {
    clock_->record_reply();
  }
}

Task<Result<bool>> DiskClaimant::claim_disk(bool is_writer) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await client_.ensure_connection());
    if (client_.is_displaced()) {
      co_return false;
    }
    const Status status = co_await attempt_claim(is_writer);
    // A gateway of release 0.2.0 replies EINVAL, and takes the first write as the claim.
    if (status || has_error(status, ErrorCode::kInvalidArgument)) {
      co_return true;
    }
    if (has_error(status, ErrorCode::kPermissionDenied)) {
      co_return false;
    }
    if (!has_error(status, ErrorCode::kBusy)) {
      co_return std::unexpected(status.error());
    }
    co_await sleep_for(kClaimRetryDelay);
  }
}

Instant DiskClaimant::get_earliest_request_time() const {
  return request_time_ ? *request_time_ : clock_.value().get_earliest_request_time();
}

// No poll is sent after the first write's arrival, since the gateway would take it for the claim's.
// The open one may still report a write that has preceded it.
Task<> DiskClaimant::poll_version() {
  while (co_await client_.ensure_connection() && !client_.is_displaced() && !request_time_) {
    const Result<VersionReply> reply = co_await query_version(version_);
    if (has_error(reply, ErrorCode::kPermissionDenied)) {
      co_return;
    }
    if (!reply) {
      is_poll_unsupported_ |= has_error(reply, ErrorCode::kInvalidArgument);
      co_await sleep_for(has_error(reply, ErrorCode::kBusy) ? kPollRetryDelay
                                                            : kUnsupportedPollInterval);
      continue;
    }
    const std::chrono::microseconds write_age(reply->write_age_us.value());
    if (reply->version != kUnstableVersion &&
        get_time() - write_age <= get_earliest_request_time()) {
      version_ = reply->version;
      is_poll_unsupported_ = false;
    }
    co_await sleep_for(kMinPollInterval);
  }
}

Task<> DiskClaimant::store_versions() {
  for (uint64_t stored_version = version_; !request_time_;) {
    co_await sleep_for(kStoreInterval);
    if (std::exchange(stored_version, version_) != version_) {
      store_version_(version_);
    }
  }
}

// The claim directly follows the reply to a query, so the gateway can bound its time in transit.
Task<Status> DiskClaimant::attempt_claim(bool is_writer) {
  CO_ASSIGN_OR_RETURN(const VersionReply reply, co_await query_version(kUnstableVersion));
  const bool is_unchanged = reply.version == version_ && version_ != kUnstableVersion;
  // The write was issued for a gateway of release 0.2.0, which would have accepted it, and no
  // process can tell whether another one has followed.
  const bool is_unordered = is_poll_unsupported_ && reply.is_write_age_unknown != 0;
  const Duration request_age =
      is_unchanged || is_unordered || is_writer ? Duration() : get_time() - request_time_.value();
  CO_RETURN_IF_ERROR(co_await call_once(client_, Command::kClaim, request_age / 1us, 0));
  co_return Status();
}

Task<Result<VersionReply>> DiskClaimant::query_version(uint64_t known_version) {
  CO_ASSIGN_OR_RETURN(const Buffer reply, co_await call_once(client_, Command::kQueryVersion,
                                                             known_version, sizeof(VersionReply)));
  co_return load_record<VersionReply>(reply.get_bytes());
}

}  // namespace caldera::nbd
