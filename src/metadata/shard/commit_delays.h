#pragma once

#include <algorithm>
#include <map>

#include "protocol/commit_message.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// The maps whose commits wait for the confirmation of a prepared snapshot. No result depends on it.
class CommitDelays {
 public:
  bool empty() const { return deadlines_.empty(); }

  void start_delay(MapId map, Instant deadline) { deadlines_[map] = deadline; }

  void end_delay(MapId map) {
    deadlines_.erase(map);
    delay_ended_.notify_all();
  }

  // Resumes once no map of `request` is delayed.
  Task<> wait_until_allowed(const CommitView& request) {
    std::erase_if(deadlines_, [](const auto& entry) { return entry.second <= get_time(); });
    for (Instant deadline; (deadline = find_deadline(request)) > get_time();) {
      co_await delay_ended_.wait_until(deadline);
    }
  }

 private:
  Instant find_deadline(const CommitView& request) const {
    Instant deadline = Instant::min();
    request.visit_maps([&](const MapCommit& commit) {
      if (const auto position = deadlines_.find(commit.map); position != deadlines_.end()) {
        deadline = std::max(deadline, position->second);
      }
    });
    return deadline;
  }

  std::map<MapId, Instant> deadlines_;
  WaitQueue delay_ended_;
};

}  // namespace caldera
