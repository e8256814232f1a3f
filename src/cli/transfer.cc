#include "cli/transfer.h"

#include <csignal>

#include "cli/cluster_operation.h"
#include "cli/images/byte_streams.h"
#include "cli/nbd_tls.h"
#include "cli/size.h"
#include "cli/terminal.h"

namespace caldera::cli {
namespace {

using management::Interruption;

// A transfer can take hours, so it outlasts the reboot of a gateway's host.
constexpr Duration kStepTimeout = 5min;

// Both the kernel and the shell send SIGHUP when a terminal closes, so only the first one counts.
void handle_hangup(int /*signal_number*/) {
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
    std::raise(SIGTERM);
  }
}

Task<> report_signal(EventLoop& loop, Interruption interruption) {
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {  // It stays ignored under nohup.
    std::signal(SIGHUP, handle_hangup);
  }
  co_await loop.wait_for_termination_signal();
  std::signal(SIGHUP, SIG_IGN);
  // The cleanup needs the cluster. A second signal ends the process without it.
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  interruption.set_value(make_interruption_error().error());
}

Task<Result<TransferResult>> transfer_until_signal(management::Context context, EventLoop& loop,
                                                   const TransferFactory& make_task) {
  const Interruption interruption;
  TaskScope scope;
  scope.spawn(report_signal(loop, interruption));
  co_return co_await make_task(context, loop, interruption);
}

}  // namespace

void limit_standard_stream_waits(const GlobalOptions& options) {
  set_standard_stream_timeout(options.get_timeout(kStepTimeout));
}

Status run_transfer(const GlobalOptions& options, const TransferReport& report,
                    const TransferFactory& make_task) {
  ASSIGN_OR_RETURN(const TransferResult result,
                   run_with_cluster(options.get_timeout(kStepTimeout), options,
                                    [&](management::Context context, EventLoop& loop) {
                                      return transfer_until_signal(context, loop, make_task);
                                    }));
  const std::string name = result.stored_name.value_or(report.name);
  const std::string text =
      fmt::format("{} {}: {} of data in {}", report.verb, name, format_size(result.copied_bytes),
                  format_size(result.size_bytes));
  if (report.uses_standard_output) {
    print_notice(text);
  } else if (options.prints_json) {
    print_json(
        {{"name", name}, {"size_bytes", result.size_bytes}, {"copied_bytes", result.copied_bytes}});
  } else {
    print_line(text);
  }
  return {};
}

Task<Result<TransferResult>> import_volume(management::Context context, EventLoop& loop,
                                           Interruption interruption, const GlobalOptions& options,
                                           std::string name, management::ImageSource& image,
                                           ProgressBar& progress) {
  CO_ASSIGN_OR_RETURN(const TlsStarter start_tls, load_nbd_tls_starter(options));
  CO_ASSIGN_OR_RETURN(const uint64_t copied_bytes,
                      co_await management::import_image(context, loop.get_network(), start_tls,
                                                        image, name, interruption));
  progress.erase_bar();
  co_return TransferResult{image.get_size(), copied_bytes};
}

}  // namespace caldera::cli
