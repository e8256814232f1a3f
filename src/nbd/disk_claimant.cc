#include "nbd/disk_claimant.h"

namespace caldera::nbd {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kClaimRetryDelay = 20ms;
constexpr Duration kPauseCheckInterval = 500ms;
// A shorter time between two checks can result from load, and must not fail a migration.
constexpr Duration kMinPauseDuration = 2s;
constexpr Duration kMaxArrivalDelay = 2s;

Task<Result<Buffer>> call_once(ReconnectingClient& client, Command command, uint64_t offset,
                               uint32_t length) {
  if (auto result = co_await client.attempt_call(command, offset, length)) {
    co_return *std::move(result);
  }
  co_return make_error(ErrorCode::kBusy, "the connection failed before the reply");
}

}  // namespace

DiskClaimant::DiskClaimant(ReconnectingClient& client, std::optional<uint64_t> stored_version,
                           VersionStore store_version)
    : client_(client),
      store_version_(std::move(store_version)),
      version_(stored_version.value_or(kUnstableVersion)),
      last_run_time_(stored_version ? Instant() : get_time()) {
  tasks_.spawn(detect_pauses());
  tasks_.spawn(poll_version());
}

void DiskClaimant::record_write_request() {
  if (!request_time_) {
    request_time_ = detect_recent_pause() ? pause_start_time_ : get_time();
    tasks_.cancel_all();
  }
}

Task<Result<bool>> DiskClaimant::claim_disk() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await client_.ensure_connection());
    if (client_.is_displaced()) {
      co_return false;
    }
    const Status status = co_await attempt_claim();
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

bool DiskClaimant::detect_recent_pause() {
  const Instant previous_run_time = std::exchange(last_run_time_, get_time());
  if (last_run_time_ - previous_run_time >= kMinPauseDuration) {
    if (previous_run_time >= arrival_deadline_) {
      pause_start_time_ = previous_run_time;
    }
    arrival_deadline_ = last_run_time_ + kMaxArrivalDelay;
  }
  return last_run_time_ < arrival_deadline_;
}

Task<> DiskClaimant::detect_pauses() {
  while (true) {
    detect_recent_pause();
    co_await sleep_for(kPauseCheckInterval);
  }
}

Task<> DiskClaimant::poll_version() {
  while (!client_.is_displaced()) {
    const Result<uint64_t> version = co_await query_version();
    if (has_error(version, ErrorCode::kPermissionDenied)) {
      co_return;
    }
    if (version && *version != kUnstableVersion && *version != version_ && !detect_recent_pause()) {
      version_ = *version;
      store_version_(version_);
    }
    co_await sleep_for(kPollInterval);
  }
}

// The claim directly follows the reply to a query, so the gateway can bound its time in transit.
Task<Status> DiskClaimant::attempt_claim() {
  CO_ASSIGN_OR_RETURN(const uint64_t version, co_await query_version());
  const bool is_unchanged = version == version_ && version != kUnstableVersion;
  const Duration request_age = is_unchanged ? Duration() : get_time() - request_time_.value();
  CO_RETURN_IF_ERROR(co_await call_once(client_, Command::kClaim, request_age / 1us, 0));
  co_return Status();
}

Task<Result<uint64_t>> DiskClaimant::query_version() {
  CO_ASSIGN_OR_RETURN(const Buffer reply,
                      co_await call_once(client_, Command::kQueryVersion, 0, sizeof(BigUint64)));
  co_return load_record<BigUint64>(reply.get_bytes()).value();
}

}  // namespace caldera::nbd
