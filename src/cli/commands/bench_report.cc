#include "cli/commands/bench_report.h"

#include "base/units.h"
#include "cli/terminal.h"

namespace caldera::cli {
namespace {

Json make_latencies_json(const Histogram& latencies) {
  const auto get_milliseconds = [&](double fraction) {
    const uint64_t microseconds = latencies.get_quantile(fraction) / 1000;
    return static_cast<double>(microseconds) / 1000;
  };
  return {{"count", latencies.get_count()},
          {"p50_ms", get_milliseconds(0.5)},
          {"p99_ms", get_milliseconds(0.99)},
          {"p999_ms", get_milliseconds(0.999)},
          {"max_ms", get_milliseconds(1)}};
}

Json make_phase_json(const bench::PhaseStatistics& phase) {
  const bench::Latencies total = phase.get_total();
  const double seconds = std::chrono::duration<double>(phase.elapsed).count();
  const auto operation_count =
      static_cast<double>(total.reads.get_count() + total.writes.get_count());
  Json timeline = Json::array();
  for (const bench::Latencies& interval : phase.timeline) {
    const std::chrono::duration<double> start = bench::kTimelineInterval * timeline.size();
    timeline.push_back({{"start_seconds", start.count()},
                        {"reads", make_latencies_json(interval.reads)},
                        {"writes", make_latencies_json(interval.writes)}});
  }
  return {{"target_rate", phase.target_rate ? Json(*phase.target_rate) : Json()},
          {"seconds", seconds},
          {"operations_per_second", std::round(operation_count / seconds)},
          {"read_bytes", phase.read_bytes},
          {"written_bytes", phase.written_bytes},
          {"flush_count", phase.flush_count},
          {"unverified_read_count", phase.unverified_read_count},
          {"reads", make_latencies_json(total.reads)},
          {"writes", make_latencies_json(total.writes)},
          {"small_writes", make_latencies_json(phase.small_writes)},
          {"timeline", std::move(timeline)}};
}

void print_phases(const Json& phases) {
  std::vector<TableRow> rows = {
      {"OPS/S", "MIB/S", "WRITE P50/P99/MAX MS", "READ P50/P99/MAX MS", "UNVERIFIED READS"}};
  const auto format_latencies = [](const Json& latencies) {
    return fmt::format("{} / {} / {}", latencies["p50_ms"].dump(), latencies["p99_ms"].dump(),
                       latencies["max_ms"].dump());
  };
  for (const Json& phase : phases) {
    const double bytes = phase["read_bytes"].get<double>() + phase["written_bytes"].get<double>();
    rows.push_back({fmt::format("{:.0f}", phase["operations_per_second"].get<double>()),
                    fmt::format("{:.1f}", bytes / kMiB / phase["seconds"].get<double>()),
                    format_latencies(phase["writes"]), format_latencies(phase["reads"]),
                    phase["unverified_read_count"].dump()});
  }
  print_table(rows);
}

}  // namespace

void print_bench_report(const GlobalOptions& options,
                        const std::vector<bench::PhaseStatistics>& statistics) {
  const Json phases = make_json_array(statistics, make_phase_json);
  if (options.prints_json) {
    print_json(phases);
  } else {
    print_phases(phases);
  }
}

}  // namespace caldera::cli
