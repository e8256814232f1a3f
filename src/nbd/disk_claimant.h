#pragma once

#include "nbd/reconnecting_client.h"

namespace caldera::nbd {

// Makes a client the writer of a gateway's disk, unless another has written since this client's
// first write was issued. Until that write, it polls the disk's version. A version that is
// unchanged at the claim shows without a clock that nobody has written. Otherwise the write's age
// decides.
class DiskClaimant {
 public:
  using VersionStore = std::function<void(uint64_t version)>;

  // `client` must outlive this object. `stored_version` is the last argument of `store_version` in
  // an earlier process, if the guest may resend a first write that it has issued since then.
  DiskClaimant(ReconnectingClient& client, std::optional<uint64_t> stored_version,
               VersionStore store_version);

  // Call when a write is issued, before claim_disk(). Only the first call has an effect.
  void record_write_request();

  // Returns false if the client is displaced, or if another may have written while its first write
  // was delayed. Fails like ReconnectingClient::call().
  Task<Result<bool>> claim_disk();

 private:
  // Returns whether this process has recently not run, so that a write may precede its arrival.
  bool detect_recent_pause();
  Task<> detect_pauses();
  Task<> poll_version();
  Task<Status> attempt_claim();
  // kBusy: the query must be repeated.
  Task<Result<uint64_t>> query_version();

  ReconnectingClient& client_;
  VersionStore store_version_;
  uint64_t version_;                     // The last one received before `request_time_`.
  std::optional<Instant> request_time_;  // A lower bound for that of the first write.
  Instant last_run_time_;
  Instant pause_start_time_;
  Instant arrival_deadline_;  // For the writes that were issued during the last pause.
  TaskScope tasks_;
};

}  // namespace caldera::nbd
