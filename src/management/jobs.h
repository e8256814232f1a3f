// The progress of the operations that continue after their requests have returned. A job has no
// record of its own: it is a view of the replicated state, so it survives whatever that does.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

struct JobInfo {
  std::string name;  // KIND or KIND:TARGET, such as "flatten:vm1".
  bool is_running = false;
  uint64_t remaining_count = 0;
  std::string unit;  // Of `remaining_count`.
};

// Returns the running jobs, sorted by name.
Task<Result<std::vector<JobInfo>>> list_jobs(Context context);

// Also for a job that is not running. kNotFound: its kind or its target does not exist, or the node
// is neither draining nor retired.
Task<Result<JobInfo>> get_job(Context context, std::string name);

}  // namespace caldera::management
