// Counts the requests of each open volume, for `caldera top`. Like Counters, the counts are
// write-only for the gateway.
#pragma once

#include <atomic>
#include <string>

#include "base/result.h"
#include "protocol/activity.pb.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace caldera {

// One thread adds, without a lock or an atomic read-modify-write. Any thread may read.
class RequestTally {
 public:
  void add_request(Duration duration, uint64_t byte_count);
  proto::VolumeActivity::Requests to_proto() const;

 private:
  std::atomic<uint64_t> count_;
  std::atomic<uint64_t> byte_count_;
  std::atomic<uint64_t> nanoseconds_;
};

// get_volume_activity() lists it from set_name() until its destruction.
class VolumeActivity {
 public:
  ~VolumeActivity();

  void set_name(const std::string& name);

  RequestTally reads;
  RequestTally writes;
  std::atomic<uint64_t> volume;
  std::atomic<bool> has_writer;
};

// Returns the counts of all threads of this process.
Task<Result<proto::VolumeActivity>> get_volume_activity(proto::GetVolumeActivityRequest request);

}  // namespace caldera
