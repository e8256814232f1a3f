#include "simulation/seed_pool.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "base/counters.h"
#include "base/file_descriptor.h"
#include "simulation/run.h"

namespace caldera::simulation {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;

struct Job {
  uint64_t seed;
  FileDescriptor output;  // A pipe, whose buffer holds the child's whole output.
};

// Writes the violation as the first line of `output`, and then one line for each counter.
[[noreturn]] void run_child(uint64_t seed, const FileDescriptor& output) {
  alarm(kSeedTimeoutSeconds);
  RunResult result = run_seed(seed);
  for (const auto& [name, value] : read_counters()) {
    if (value != 0 && !name.starts_with("stage_")) {
      result.counters["process." + name] = value;
    }
  }
  std::string text = fmt::format("{:.1000}\n", result.violation.value_or(""));
  for (const auto& [name, value] : result.counters) {
    text += fmt::format("{} {}\n", name, value);
  }
  const bool is_written = write(output.get_value(), text.data(), text.size()) == std::ssize(text);
  // Runs the exit handlers, which include the leak check of AddressSanitizer.
  std::exit(is_written && !result.violation ? EXIT_SUCCESS : EXIT_FAILURE);
}

Status start_job(uint64_t seed, std::map<pid_t, Job>& jobs) {
  std::array<int, 2> descriptors;
  if (pipe(descriptors.data()) != 0) {
    return make_system_error(errno, "pipe");
  }
  Job job{seed, FileDescriptor(descriptors[0])};
  const FileDescriptor child_output(descriptors[1]);
  std::fflush(stdout);
  const pid_t child = fork();
  if (child < 0) {
    return make_system_error(errno, "fork");
  }
  if (child == 0) {
    run_child(seed, child_output);
  }
  jobs.emplace(child, std::move(job));
  return {};
}

// Adds the counters in the output of `job` to `counters`, and returns its violation.
std::string parse_output(const Job& job, CounterMap& counters) {
  std::string text(64 * kKiB, '\0');
  text.resize(std::max<ssize_t>(read(job.output.get_value(), text.data(), text.size()), 0));
  std::istringstream lines(text);
  std::string violation;
  std::getline(lines, violation);
  std::string name;
  for (uint64_t value = 0; lines >> name >> value;) {
    counters[name] += value;
  }
  return violation;
}

std::string format_exit_status(int status) {
  return WIFSIGNALED(status) ? fmt::format("terminated by signal: {}", strsignal(WTERMSIG(status)))
                             : fmt::format("exited with status {}", WEXITSTATUS(status));
}

}  // namespace

Result<PoolResult> run_seeds(std::string_view program, uint64_t first_seed, uint64_t last_seed,
                             size_t job_count) {
  PoolResult result;
  std::map<pid_t, Job> jobs;
  for (uint64_t seed = first_seed; seed <= last_seed || !jobs.empty();) {
    if (seed <= last_seed && jobs.size() < job_count) {
      RETURN_IF_ERROR(start_job(seed++, jobs));
      continue;
    }
    int status = 0;
    const pid_t child = wait(&status);
    if (child < 0) {
      return make_system_error(errno, "wait");
    }
    const Job job = std::move(jobs.extract(child).mapped());
    const std::string violation = parse_output(job, result.counters);
    if (status != 0) {
      result.failed_seeds.push_back(job.seed);
      fmt::print("seed {} failed: {}\n  replay: CALDERA_TEST_LOG=info {} --seed {}\n", job.seed,
                 violation.empty() ? format_exit_status(status) : violation, program, job.seed);
    }
  }
  return result;
}

}  // namespace caldera::simulation
