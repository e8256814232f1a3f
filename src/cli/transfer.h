// What the commands that copy volumes have in common.
#pragma once

#include "cli/command.h"
#include "cli/images/progress_bar.h"
#include "management/image_import.h"
#include "runtime/uring/event_loop.h"

namespace caldera::cli {

struct TransferResult {
  uint64_t size_bytes = 0;
  uint64_t copied_bytes = 0;
  std::optional<std::string> stored_name;  // Replaces the `name` of the TransferReport.
};

// SIGTERM, SIGINT and SIGHUP set the Interruption.
using TransferFactory = std::function<Task<Result<TransferResult>>(management::Context, EventLoop&,
                                                                   management::Interruption)>;

struct TransferReport {
  std::string_view verb;
  std::string name;
  bool uses_standard_output = false;  // The report then goes to stderr, as text.
};

// Connects to the cluster, runs the Task of `make_task`, and prints its result.
Status run_transfer(const GlobalOptions& options, const TransferReport& report,
                    const TransferFactory& make_task);

// Applies the timeout of a transfer to its waits for the standard input and output.
void limit_standard_stream_waits(const GlobalOptions& options);

// Creates the volume `name` from `image`, and erases `progress`.
Task<Result<TransferResult>> import_volume(management::Context context, EventLoop& loop,
                                           management::Interruption interruption,
                                           const GlobalOptions& options, std::string name,
                                           management::ImageSource& image, ProgressBar& progress);

}  // namespace caldera::cli
