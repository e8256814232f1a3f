#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/run.h"
#include "simulation/scenario.h"
#include "simulation/seed_pool.h"

namespace caldera::simulation {
namespace {

void print_counters(const CounterMap& counters) {
  for (const auto& [name, value] : counters) {
    fmt::print("{:>14} {}\n", value, name);
  }
}

int replay_seed(uint64_t seed, bool prints_counters) {
  fmt::print("seed {}: {}\n", seed, format_scenario(draw_scenario(seed)));
  std::fflush(stdout);
  const RunResult result = run_seed(seed);
  if (prints_counters) {
    print_counters(result.counters);
  }
  fmt::print("seed {} {}: trace_checksum={:08x}\n", seed,
             result.violation ? "failed " + *result.violation : "passed", result.trace_checksum);
  return result.violation ? EXIT_FAILURE : EXIT_SUCCESS;
}

int run_program(int argument_count, char** arguments) {
  std::optional<uint64_t> seed;
  std::pair<uint64_t, uint64_t> seeds;
  size_t job_count = std::max(std::thread::hardware_concurrency(), 1U);
  bool prints_counters = false;
  std::vector<std::string> required_counters;

  CLI::App app("Simulates a whole cluster under faults, and checks its promises.");
  CLI::Option_group& selection = *app.add_option_group("Seeds");
  selection.require_option(1);
  selection.add_option("--seed", seed, "Run one seed in this process");
  selection.add_option("--seeds", seeds, "Run the seeds FIRST-LAST, each in a child process")
      ->delimiter('-');
  app.add_option("--jobs", job_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_flag("--counters", prints_counters, "Print how often each path was reached");
  app.add_option("--require", required_counters, "With --seeds: fail if these counters stay 0");
  CLI11_PARSE(app, argument_count, arguments);
  if (seed) {
    return replay_seed(*seed, prints_counters);
  }

  const auto result = run_seeds(arguments[0], seeds.first, seeds.second, job_count);
  if (!result) {
    fmt::print(stderr, "{}\n", result.error());
    return EXIT_FAILURE;
  }
  if (prints_counters) {
    print_counters(result->counters);
  }
  std::erase_if(required_counters, [&](auto& name) { return result->counters.contains(name); });
  for (const std::string& name : required_counters) {
    fmt::print("no seed reached {}\n", name);
  }
  fmt::print("seeds {}-{}: {} failed\n", seeds.first, seeds.second, result->failed_seeds.size());
  return result->failed_seeds.empty() && required_counters.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace caldera::simulation

int main(int argument_count, char** arguments) {
  return caldera::simulation::run_program(argument_count, arguments);
}
