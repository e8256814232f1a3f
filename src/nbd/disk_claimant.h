#pragma once

#include "nbd/reconnecting_client.h"
#include "nbd/request_clock.h"

namespace caldera::nbd {

// Returns kUnstableVersion if the disk has no stable version, or if the query fails.
Task<uint64_t> query_current_version(ReconnectingClient& client);

// Makes a client the writer of a gateway's disk, unless another has written since this client's
// first write was issued. Until that write, it keeps a query for the disk's next version open. A
// version that is unchanged at the claim shows without a clock that nobody has written. Otherwise
// the write's age decides.
class DiskClaimant {
 public:
  using VersionStore = std::function<void(uint64_t version)>;

  // `client` must outlive this object. The writes of `stored_version` precede the guest's first
  // write. `idle_time` is that of RequestClock.
  DiskClaimant(ReconnectingClient& client, uint64_t stored_version,
               std::optional<Instant> idle_time, VersionStore store_version);

  // Call when a write's header arrives, before claim_disk(). Returns whether it is the first.
  bool record_write_request();

  // See RequestClock.
  void record_request(size_t pending_count);
  void record_reply();

  // Returns false if the client is displaced, or if another may have written while its first write
  // was delayed. Fails like ReconnectingClient::call(). If the guest `is_writer` through another
  // connection, its own writes do not make the first one late.
  Task<Result<bool>> claim_disk(bool is_writer);

 private:
  Instant get_earliest_request_time() const;
  Task<> poll_version();
  Task<> store_versions();
  Task<Status> attempt_claim(bool is_writer);
  // kBusy: the query must be repeated.
  Task<Result<VersionReply>> query_version(uint64_t known_version);

  ReconnectingClient& client_;
  VersionStore store_version_;
  uint64_t version_;                     // The last one whose writes precede the first write.
  std::optional<RequestClock> clock_;    // Absent once `request_time_` is set.
  std::optional<Instant> request_time_;  // A lower bound for that of the first write.
  bool is_poll_unsupported_ = false;     // Since the last update of `version_`.
  TaskScope tasks_;
};

}  // namespace caldera::nbd
