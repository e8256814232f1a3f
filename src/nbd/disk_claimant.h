#pragma once

#include "nbd/reconnecting_client.h"

namespace caldera::nbd {

// Makes a client the writer of a gateway's disk, unless another has written since this client's
// first write was issued. Until that write, it polls the disk's version. A version that is
// unchanged at the claim shows without a clock that nobody has written. Otherwise the write's age
// decides.
class DiskClaimant {
 public:
  // `client` must outlive this object.
  explicit DiskClaimant(ReconnectingClient& client);

  // Call when a write is issued, before claim_disk(). Only the first call has an effect.
  void record_write_request();

  // Returns false if the client is displaced, or if another may have written while its first write
  // was delayed. Fails like ReconnectingClient::call().
  Task<Result<bool>> claim_disk();

 private:
  Task<> poll_version();
  Task<Status> attempt_claim();
  // kBusy: the query must be repeated.
  Task<Result<uint64_t>> query_version();

  ReconnectingClient& client_;
  uint64_t version_ = kUnstableVersion;  // The last one received before `request_time_`.
  std::optional<Instant> request_time_;  // Of the first write.
  TaskScope poller_;
};

}  // namespace caldera::nbd
