#include "management/jobs.h"

#include <algorithm>
#include <array>
#include <optional>

#include "management/drain.h"
#include "management/metadata_groups.h"
#include "management/rebalance.h"
#include "management/volumes.h"

namespace caldera::management {
namespace {

using Jobs = std::vector<JobInfo>;

// Returns the jobs of one kind, running or not. It may omit those of other targets than `target`.
using JobLoader = Task<Result<Jobs>>(Context context, std::optional<std::string> target);

Task<Result<Jobs>> load_drains(Context context, std::optional<std::string> /*target*/) {
  CO_ASSIGN_OR_RETURN(const auto drains, co_await list_drains(context));
  Jobs jobs;
  for (const DrainProgress& drain : drains) {
    jobs.push_back({"drain:" + drain.name, drain.state == NodeState::kDraining,
                    drain.fragment_count, "fragments"});
  }
  co_return jobs;
}

Task<Result<Jobs>> load_flattenings(Context context, std::optional<std::string> target) {
  std::vector<VolumeInfo> volumes;
  if (target) {
    CO_ASSIGN_OR_RETURN(volumes.emplace_back(), co_await get_volume_info(context, *target));
  } else {
    CO_ASSIGN_OR_RETURN(volumes, co_await list_volumes(context));
  }
  Jobs jobs;
  for (const VolumeInfo& volume : volumes) {
    jobs.push_back(
        {"flatten:" + volume.name, volume.is_flattening, volume.unflattened_bytes, "bytes"});
  }
  co_return jobs;
}

Task<Result<Jobs>> load_metadata_change(Context context, std::optional<std::string> /*target*/) {
  CO_ASSIGN_OR_RETURN(const auto groups, co_await list_metadata_groups(context));
  const uint64_t group_count = std::ranges::count(groups, false, &GroupInfo::is_converged);
  co_return Jobs{{"metadata", group_count != 0, group_count, "groups"}};
}

Task<Result<Jobs>> load_rebalance(Context context, std::optional<std::string> /*target*/) {
  CO_ASSIGN_OR_RETURN(const RebalanceStatus status, co_await get_rebalance_status(context));
  co_return Jobs{
      {"rebalance", status.is_running, status.is_running ? status.imbalance_bytes : 0, "bytes"}};
}

constexpr auto kLoadersByKind = std::to_array<std::pair<std::string_view, JobLoader*>>({
    {"drain", load_drains},
    {"flatten", load_flattenings},
    {"metadata", load_metadata_change},
    {"rebalance", load_rebalance},
});

}  // namespace

Task<Result<std::vector<JobInfo>>> list_jobs(Context context) {
  Jobs running_jobs;
  for (const auto& [kind, load_jobs] : kLoadersByKind) {
    CO_ASSIGN_OR_RETURN(const Jobs jobs, co_await load_jobs(context, std::nullopt));
    std::ranges::copy_if(jobs, std::back_inserter(running_jobs), &JobInfo::is_running);
  }
  std::ranges::sort(running_jobs, {}, &JobInfo::name);
  co_return running_jobs;
}

Task<Result<JobInfo>> get_job(Context context, std::string name) {
  const size_t separator = name.find(':');
  const std::optional<std::string> target =
      separator == std::string::npos ? std::nullopt : std::optional(name.substr(separator + 1));
  for (const auto& [kind, load_jobs] : kLoadersByKind) {
    if (kind == name.substr(0, separator)) {
      CO_ASSIGN_OR_RETURN(const Jobs jobs, co_await load_jobs(context, target));
      if (const auto job = std::ranges::find(jobs, name, &JobInfo::name); job != jobs.end()) {
        co_return *job;
      }
    }
  }
  co_return make_error(ErrorCode::kNotFound, "job {:?} does not exist", name);
}

}  // namespace caldera::management
