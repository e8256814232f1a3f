// Counts the requests of each open volume, for `caldera top`. Like Counters, the counts are
// write-only for the gateway.
#pragma once

#include <atomic>
#include <string>

#include "base/result.h"
#include "protocol/activity.pb.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace caldera {

// One thread adds, without a lock or an atomic read-modify-write. Any thread may read.
class RequestStatistics {
 public:
  // A request is in flight for the lifetime of this object, so cancellation also ends it.
  class InFlightRequest {
   public:
    explicit InFlightRequest(RequestStatistics& statistics);
    InFlightRequest(const InFlightRequest&) = delete;
    InFlightRequest& operator=(const InFlightRequest&) = delete;
    ~InFlightRequest();

    // Returns the duration of the request.
    Duration record_completion(uint64_t byte_count);

   private:
    RequestStatistics& statistics_;
    Instant start_time_ = get_time();
  };

  proto::VolumeActivity::Requests to_proto() const;

 private:
  std::atomic<uint64_t> count_;
  std::atomic<uint64_t> byte_count_;
  std::atomic<uint64_t> nanoseconds_;
  uint64_t in_flight_count_ = 0;
  // The last completion, or the end of the last idle period. The maximum while idle.
  std::atomic<Instant> progress_time_{Instant::max()};
};

// get_volume_activity() lists it from set_name() until its destruction.
class VolumeActivity {
 public:
  ~VolumeActivity();

  void set_name(const std::string& name);

  RequestStatistics reads;
  RequestStatistics writes;
  RequestStatistics discards;
  std::atomic<uint64_t> volume;
  std::atomic<bool> has_writer;
};

// Returns the counts of all threads of this process.
Task<Result<proto::VolumeActivity>> get_volume_activity(proto::GetVolumeActivityRequest request);

}  // namespace caldera
