// Counts the requests of each open volume, for `caldera top`. Like Counters, the counts are
// write-only for the gateway.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/result.h"
#include "nbd/disk_state.h"
#include "protocol/activity.pb.h"
#include "runtime/task.h"

namespace caldera {

// get_volume_activity() lists it from set_name() until its destruction.
class VolumeActivity {
 public:
  ~VolumeActivity();

  void set_name(const std::string& name);

  const std::shared_ptr<nbd::DiskState> disk = std::make_shared<nbd::DiskState>();
  std::atomic<uint64_t> volume;
  std::atomic<bool> has_writer;
  std::atomic<uint32_t> direct_connection_count;  // Of the connections without a relay.
};

// Returns the counts of all threads of this process.
Task<Result<proto::VolumeActivity>> get_volume_activity(Instant process_start_time,
                                                        proto::GetVolumeActivityRequest request);

}  // namespace caldera
