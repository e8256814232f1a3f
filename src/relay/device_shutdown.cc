#include "relay/device_shutdown.h"

#include <fcntl.h>
#include <sys/swap.h>

#include <future>
#include <sstream>
#include <thread>

#include "base/log.h"
#include "os/files.h"
#include "relay/host.h"
#include "relay/mapped_device.h"

namespace caldera::relay {
namespace {

constexpr std::string_view kUnitName = "caldera-devices.service";
constexpr Duration kPollInterval = 200ms;

// Returns one line for each job: its number, unit, type and state.
Result<std::string> list_jobs() {
  return run_program({"systemctl", "list-jobs", "--no-legend", "--full", "--plain"});
}

// Returns the units whose jobs are not waiting for other jobs.
std::vector<std::string> parse_running_units(const std::string& jobs) {
  std::vector<std::string> units;
  std::istringstream fields(jobs);
  for (std::string number, unit, type, state; fields >> number >> unit >> type >> state;) {
    if (state == "running") {
      units.push_back(unit);
    }
  }
  return units;
}

// A service may write to a device until its end, without keeping a file open. Two equal lists
// exclude the instant between the end of one job and the start of the next.
void wait_for_other_jobs() {
  for (std::string previous_jobs;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string jobs = list_jobs().value_or("");
    if (std::exchange(previous_jobs, jobs) == jobs && parse_running_units(jobs).size() <= 1) {
      return;
    }
  }
}

// Unmounts the block device `name`, and first dismantles its partitions and the devices on top of
// it. Continues after errors, which the programs print, and then still flushes.
void release_block_device(const std::string& name) {
  const std::filesystem::path directory = std::filesystem::path("/sys/class/block") / name;
  std::vector<std::string> upper_names;
  std::error_code error;
  for (const auto& parent : {directory / "holders", directory}) {
    for (const auto& entry : std::filesystem::directory_iterator(parent, error)) {
      if (parent != directory || is_present(entry.path() / "partition")) {
        upper_names.push_back(entry.path().filename());
      }
    }
  }
  std::ranges::for_each(upper_names, release_block_device);

  const std::string path = "/dev/" + name;
  swapoff(path.c_str());
  if (!run_program({"umount", "--all-targets", "--quiet", "--recursive", path})) {
    // A busy file system becomes read-only instead.
    std::ignore = run_program({"umount", "--all-targets", "--quiet", "--read-only", path});
  }
  if (const Result<FileDescriptor> device = open_file(path, O_RDONLY)) {
    fsync(device->get_value());
  }
  if (const Result<std::string> text = read_file(directory / "dm/name")) {
    std::ignore = run_program({"dmsetup", "remove", "--retry", text->substr(0, text->find('\n'))});
  } else if (is_present(directory / "md")) {
    std::ignore = run_program({"mdadm", "--stop", path});
  }
}

Status remove_devices(const std::vector<KernelDevice>& devices) {
  wait_for_other_jobs();
  for (const KernelDevice& device : devices) {
    release_block_device(device.get_path().filename());
  }
  Status first_failure;
  for (const KernelDevice& device : devices) {
    if (const Status status = device.remove_if_unused(kLastCloseTimeout); !status) {
      // Its later requests would wait for good, because the relay stops next.
      log_warning("mapped device flushed and disconnected", {{"error", status.error()}});
      sync();
      if (Status result = device.disconnect(); first_failure) {
        first_failure = std::move(result);
      }
    }
  }
  return first_failure;
}

// Disconnects a device whose requests wait, so that the processes that wait for them can exit.
class StallMonitor {
 public:
  explicit StallMonitor(KernelDevice device) : device_(std::move(device)) {}

  void check_progress(Duration stall_timeout) {
    const auto now = std::chrono::steady_clock::now();
    const std::optional<std::string> state = device_.read_pending_request_state();
    if (std::exchange(state_, state) != state || !state) {
      progress_time_ = now;
    } else if (now - progress_time_ >= stall_timeout && device_.is_present()) {
      log_warning("stalled mapped device disconnected", {{"path", device_.get_path().string()}});
      std::ignore = device_.disconnect();
      progress_time_ = now;
    }
  }

 private:
  KernelDevice device_;
  std::optional<std::string> state_;
  std::chrono::steady_clock::time_point progress_time_;
};

}  // namespace

Status shut_down_devices(Duration stall_timeout) {
  ASSIGN_OR_RETURN(const std::string jobs, list_jobs());
  if (std::ranges::count(parse_running_units(jobs), kUnitName) == 0) {
    return make_error(ErrorCode::kConflict, "{} is not stopping: use 'caldera device remove'",
                      kUnitName);
  }
  const std::vector<KernelDevice> devices = list_kernel_devices();
  if (devices.empty()) {
    return {};
  }
  std::vector<StallMonitor> monitors(devices.begin(), devices.end());
  std::future<Status> removal = std::async(std::launch::async, remove_devices, devices);
  while (removal.wait_for(kPollInterval) != std::future_status::ready) {
    for (StallMonitor& monitor : monitors) {
      monitor.check_progress(stall_timeout);
    }
  }
  return removal.get();
}

}  // namespace caldera::relay
