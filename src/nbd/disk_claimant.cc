#include "nbd/disk_claimant.h"

namespace caldera::nbd {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kClaimRetryDelay = 20ms;

Task<Result<Buffer>> call_once(ReconnectingClient& client, Command command, uint64_t offset,
                               uint32_t length) {
  if (auto result = co_await client.attempt_call(command, offset, length)) {
    co_return *std::move(result);
  }
  co_return make_error(ErrorCode::kBusy, "the connection failed before the reply");
}

}  // namespace

DiskClaimant::DiskClaimant(ReconnectingClient& client) : client_(client) {
  poller_.spawn(poll_version());
}

void DiskClaimant::record_write_request() {
  if (!request_time_) {
    request_time_ = get_time();
    poller_.cancel_all();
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

Task<> DiskClaimant::poll_version() {
  while (true) {
    const Result<uint64_t> version = co_await query_version();
    if (!version && !has_error(version, ErrorCode::kBusy)) {
      co_return;
    }
    version_ = version.value_or(version_);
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
