#include <charconv>
#include <random>

#include "bench/benchmark.h"
#include "cli/commands/bench_report.h"
#include "cli/commands/commands.h"
#include "cli/nbd_tls.h"
#include "cli/size.h"
#include "cli/terminal.h"
#include "cli/text_list.h"
#include "nbd/wire.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

using OptionalText = std::optional<std::string>;

constexpr uint32_t kSectorSize = 512;
constexpr double kMaxSeconds = 86'400;

// An option that is absent keeps the value of the preset.
struct Arguments {
  std::vector<std::string> uris;
  OptionalText preset;
  OptionalText write_fraction;
  OptionalText discard_fraction;
  OptionalText sizes;
  OptionalText flush_interval;
  OptionalText volume_skew;
  OptionalText block_skew;
  OptionalText rates;
  OptionalText queue_depth;
  OptionalText burst_size;
  OptionalText transfer_size;
  OptionalText warmup_seconds;
  OptionalText duration_seconds;
  OptionalText reconnect_seconds;
  OptionalText state_path;
  OptionalText history_path;
  uint32_t thread_count = bench::Workload().thread_count;
  bool is_sequential = false;
  bool avoids_overlaps = false;
  bool prefills = false;
  bool reads_back = false;
  bool is_confirmed = false;
};

// Leaves `value` unchanged if `text` is absent.
template <typename Number>
Status parse_number(std::string_view option, const OptionalText& text, double minimum,
                    double maximum, Number& value) {
  if (!text) {
    return {};
  }
  const auto [end, error] = std::from_chars(text->data(), text->data() + text->size(), value);
  if (error != std::errc() || *end != 0 || !(minimum <= value && value <= maximum)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {:?}, expected a number from {} to {}",
                      option, *text, minimum, maximum);
  }
  return {};
}

Status parse_seconds(std::string_view option, const OptionalText& text, double minimum,
                     Duration& duration) {
  double seconds = std::chrono::duration<double>(duration).count();
  RETURN_IF_ERROR(parse_number(option, text, minimum, kMaxSeconds, seconds));
  duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  return {};
}

Result<std::vector<bench::RequestSize>> parse_request_sizes(const std::string& text) {
  std::vector<bench::RequestSize> sizes;
  for (const std::string& item : split_list(text)) {
    const std::vector<std::string> fields = split_list(item, ':');
    ASSIGN_OR_RETURN(const uint64_t bytes, parse_size(fields.front()));
    if (fields.size() > 2 || bytes == 0 || bytes % kSectorSize != 0 ||
        bytes > nbd::kMaxPayloadSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--sizes has {:?}, expected SIZE[:WEIGHT] with a multiple of {} up to {}",
                        item, kSectorSize, format_size(nbd::kMaxPayloadSize));
    }
    sizes.push_back({.bytes = static_cast<uint32_t>(bytes)});
    if (fields.size() == 2) {
      RETURN_IF_ERROR(
          parse_number("a weight of --sizes", fields.back(), 1e-6, 1e6, sizes.back().weight));
    }
  }
  return sizes;
}

Result<bench::Workload> parse_workload(const Arguments& arguments) {
  if (arguments.preset && arguments.preset != "main") {
    return make_error(ErrorCode::kInvalidArgument, "--preset is {:?}, expected \"main\"",
                      *arguments.preset);
  }
  if (arguments.rates && arguments.queue_depth) {
    return make_error(ErrorCode::kInvalidArgument, "--rate and --queue-depth exclude each other");
  }
  bench::Workload load = arguments.preset ? bench::get_main_workload() : bench::Workload();
  RETURN_IF_ERROR(parse_number("--writes", arguments.write_fraction, 0, 1, load.write_fraction));
  RETURN_IF_ERROR(parse_number("--discards", arguments.discard_fraction, 0,
                               1.000001 - load.write_fraction, load.discard_fraction));
  RETURN_IF_ERROR(
      parse_number("--flush-interval", arguments.flush_interval, 0, 1e6, load.flush_interval));
  RETURN_IF_ERROR(parse_number("--volume-skew", arguments.volume_skew, 0, 4, load.volume_skew));
  RETURN_IF_ERROR(parse_number("--block-skew", arguments.block_skew, 0, 4, load.block_skew));
  RETURN_IF_ERROR(parse_number("--queue-depth", arguments.queue_depth, 1, 4096, load.queue_depth));
  RETURN_IF_ERROR(parse_number("--burst", arguments.burst_size, 1, 4096, load.burst_size));
  RETURN_IF_ERROR(parse_seconds("--warmup", arguments.warmup_seconds, 0, load.warmup));
  RETURN_IF_ERROR(parse_seconds("--duration", arguments.duration_seconds, 0.1, load.duration));
  RETURN_IF_ERROR(
      parse_seconds("--reconnect", arguments.reconnect_seconds, 0, load.reconnect_timeout));
  if (arguments.sizes) {
    ASSIGN_OR_RETURN(load.sizes, parse_request_sizes(*arguments.sizes));
  }
  if (arguments.transfer_size) {
    ASSIGN_OR_RETURN(const uint64_t bytes, parse_size(*arguments.transfer_size));
    if (bytes == 0 || bytes % nbd::kPreferredBlockSize != 0 || bytes > nbd::kMaxPayloadSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--transfer-size is {:?}, expected a multiple of {} up to {}",
                        *arguments.transfer_size, nbd::kPreferredBlockSize,
                        format_size(nbd::kMaxPayloadSize));
    }
    load.transfer_size = static_cast<uint32_t>(bytes);
  }
  if (arguments.rates || arguments.queue_depth) {
    load.rates.clear();
  }
  if (arguments.rates) {
    for (const std::string& item : split_list(*arguments.rates)) {
      RETURN_IF_ERROR(parse_number("--rate", item, 1, 1e8, load.rates.emplace_back()));
    }
  }
  load.thread_count = arguments.thread_count;
  load.is_sequential = arguments.is_sequential;
  load.avoids_overlaps = arguments.avoids_overlaps;
  // A state file shows that the exports already hold the data of an earlier run.
  load.prefills &= !(arguments.state_path && is_present(*arguments.state_path));
  load.prefills |= arguments.prefills;
  load.reads_back = arguments.reads_back;
  return load;
}

// Continues from the state file, if it exists.
Result<std::vector<bench::Verifier>> create_verifiers(const Arguments& arguments,
                                                      uint32_t unit_size) {
  std::random_device random;
  std::vector<bench::Verifier> verifiers;
  verifiers.reserve(arguments.uris.size());
  while (verifiers.size() < arguments.uris.size()) {
    verifiers.emplace_back(std::uniform_int_distribution<uint64_t>()(random), unit_size);
  }
  if (!arguments.state_path || !is_present(*arguments.state_path)) {
    return verifiers;
  }
  ASSIGN_OR_RETURN(const std::string state, read_file(*arguments.state_path, SIZE_MAX));
  std::string_view remainder = state;
  for (size_t index = 0; index < verifiers.size(); ++index) {
    if (const Status status = verifiers[index].restore_state(remainder); !status) {
      return make_error(ErrorCode::kInvalidArgument, "--state {:?} does not fit URI {}: {}",
                        *arguments.state_path, index + 1, status.error().message);
    }
  }
  if (!remainder.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--state {:?} is for more than {} exports",
                      *arguments.state_path, verifiers.size());
  }
  return verifiers;
}

Status save_verifiers(const std::string& path, std::span<const bench::Verifier> verifiers) {
  std::string state;
  for (const bench::Verifier& verifier : verifiers) {
    verifier.save_state(state);
  }
  return write_file(path, state);
}

Status save_histories(const std::string& path, std::span<const bench::History> histories) {
  std::string contents;
  for (const bench::History& history : histories) {
    contents += to_string_view(std::as_bytes(std::span(history.records)));
  }
  return write_file(path, contents);
}

Status run_bench(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(bench::Workload workload, parse_workload(arguments));
  std::vector<nbd::Uri> uris;
  for (const std::string& text : arguments.uris) {
    const Result<nbd::Uri> uri = nbd::parse_uri(text);
    if (!uri) {
      return make_error(ErrorCode::kInvalidArgument, "URI {}: {}", uris.size() + 1, uri.error());
    }
    uris.push_back(*uri);
  }
  ASSIGN_OR_RETURN(auto verifiers, create_verifiers(arguments, workload.get_unit_size()));
  if (std::ranges::any_of(uris, &nbd::Uri::uses_tls)) {
    ASSIGN_OR_RETURN(workload.start_tls, load_nbd_tls_starter(options));
  }
  if (workload.prefills || workload.write_fraction + workload.discard_fraction > 0) {
    RETURN_IF_ERROR(confirm_action(fmt::format("overwrite the data of {} exports", uris.size()),
                                   arguments.is_confirmed));
    // If this run is interrupted, the old state no longer describes the exports.
    if (std::error_code error; arguments.state_path) {
      std::filesystem::remove(*arguments.state_path, error);
    }
  }
  std::vector<bench::History> histories;
  while (arguments.history_path && histories.size() < uris.size()) {
    histories.push_back({.export_index = static_cast<uint32_t>(histories.size())});
  }
  ASSIGN_OR_RETURN(
      const auto statistics,
      bench::run_benchmark(
          uris, verifiers, workload,
          [](std::string_view step) { print_notice(fmt::format("step: {}", step)); }, histories));
  if (arguments.history_path) {
    RETURN_IF_ERROR(save_histories(*arguments.history_path, histories));
  }
  if (arguments.state_path) {
    RETURN_IF_ERROR(save_verifiers(*arguments.state_path, verifiers));
  }
  print_bench_report(options, statistics);
  return {};
}

}  // namespace

void add_bench_command(Command& program) {
  auto& arguments = program.make_arguments<Arguments>();
  program.add_command("bench", "Load any NBD exports, and verify every read", run_bench, arguments)
      .add_text_list("URI", arguments.uris, "The exports, most popular first")
      .add_optional_text("--preset", arguments.preset,
                         "main: the mixed, skewed load of a VM host. Other options modify it")
      .add_optional_text("--writes", arguments.write_fraction, "Share of writes, 0 (default) to 1")
      .add_optional_text("--discards", arguments.discard_fraction, "Share of zeroing requests")
      .add_optional_text("--sizes", arguments.sizes, "Request sizes with weights: 4K:95,64K:5")
      .add_optional_text("--flush-interval", arguments.flush_interval, "Flush after every N writes")
      .add_optional_text("--volume-skew", arguments.volume_skew, "Zipf exponent across exports")
      .add_optional_text("--block-skew", arguments.block_skew, "Zipf exponent across blocks")
      .add_flag("--sequential", arguments.is_sequential, "Use ascending offsets")
      .add_flag("--no-overlap", arguments.avoids_overlaps,
                "Draw another offset for a write that overlaps one in flight")
      .add_optional_text("--rate", arguments.rates,
                         "Open loop: total operations per second. A list runs one phase for each")
      .add_optional_text("--burst", arguments.burst_size, "Open loop: requests in each arrival")
      .add_optional_text("--queue-depth", arguments.queue_depth,
                         "Closed loop: requests in flight on each export (default 1)")
      .add_flag("--prefill", arguments.prefills, "Write every block first")
      .add_optional_text("--transfer-size", arguments.transfer_size,
                         "Request size of --prefill and --read-back (default 1M)")
      .add_optional_text("--warmup", arguments.warmup_seconds, "Seconds before each measurement")
      .add_optional_text("--duration", arguments.duration_seconds, "Seconds of each measurement")
      .add_flag("--read-back", arguments.reads_back, "Read and verify every block last")
      .add_optional_text("--reconnect", arguments.reconnect_seconds,
                         "Seconds for which to reconnect and resend after a lost connection")
      .add_optional_text(
          "--state", arguments.state_path,
          "A file through which the next run on the same exports verifies their data")
      .add_optional_text("--history", arguments.history_path,
                         "A file that receives the times of every write")
      .add_count("--threads", arguments.thread_count, "Load generator threads", 1, 256)
      .add_flag("--yes", arguments.is_confirmed, "Overwrite the exports without confirmation");
}

}  // namespace caldera::cli
