// The commands that copy volumes to and from files: raw images and backups.
#include <boost/algorithm/hex.hpp>
#include <csignal>

#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/images/backup_chain.h"
#include "cli/images/format_detection.h"
#include "cli/images/image_file.h"
#include "cli/nbd_tls.h"
#include "cli/size.h"

namespace caldera::cli {
namespace {

using management::Interruption;

// The Task returns the bytes that it has copied. SIGTERM, SIGINT and SIGHUP set the Interruption.
using TransferFactory =
    std::function<Task<Result<uint64_t>>(management::Context, Network& nbd_network, Interruption)>;

// A transfer can take hours, so it outlasts the reboot of a gateway's host.
constexpr Duration kStepTimeout = 5min;

struct Arguments {
  std::string name;
  std::string path;
  std::optional<std::string> base_path;
  bool is_base_trusted = false;
  bool is_raw = false;
};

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
  interruption.set_value({ErrorCode::kUnavailable, "interrupted by a signal"});
}

Task<Result<uint64_t>> transfer_until_signal(management::Context context, EventLoop& loop,
                                             const TransferFactory& make_task) {
  const Interruption interruption;
  TaskScope scope;
  scope.spawn(report_signal(loop, interruption));
  co_return co_await make_task(context, loop.get_network(), interruption);
}

Result<uint64_t> run_transfer(const GlobalOptions& options, const TransferFactory& make_task) {
  return run_with_cluster(options.get_timeout(kStepTimeout), options,
                          [&](management::Context context, EventLoop& loop) {
                            return transfer_until_signal(context, loop, make_task);
                          });
}

void print_transfer(const GlobalOptions& options, std::string_view verb, const std::string& name,
                    uint64_t size_bytes, uint64_t copied_bytes) {
  if (options.prints_json) {
    print_json({{"name", name}, {"size_bytes", size_bytes}, {"copied_bytes", copied_bytes}});
  } else {
    print_line(fmt::format("{} {}: {} of data in {}", verb, name, format_size(copied_bytes),
                           format_size(size_bytes)));
  }
}

Status import_volume(const GlobalOptions& options, std::string_view verb, const std::string& name,
                     management::ImageSource& image, ProgressBar& progress) {
  ASSIGN_OR_RETURN(const TlsStarter start_tls, load_nbd_tls_starter(options));
  ASSIGN_OR_RETURN(const uint64_t copied_bytes,
                   run_transfer(options, [&](auto context, Network& network, auto interruption) {
                     return management::import_image(context, network, start_tls, image, name,
                                                     interruption);
                   }));
  progress.erase_bar();
  print_transfer(options, verb, name, image.get_size(), copied_bytes);
  return {};
}

// The file is created once signals are handled, so that only SIGKILL leaves a partial file.
template <typename Writer>
Task<Result<uint64_t>> write_image_file(management::Context context, const Arguments& arguments,
                                        management::ExportOptions options, uint64_t& size_bytes,
                                        const auto&... writer_arguments) {
  CO_ASSIGN_OR_RETURN(OutputFile file, OutputFile::create(arguments.path));
  Writer image(file, writer_arguments...);
  ProgressBar progress;
  options.report_progress = std::bind_front(&ProgressBar::show_progress, &progress);
  CO_ASSIGN_OR_RETURN(const uint64_t copied_bytes,
                      co_await management::export_image(context, arguments.name, image, options));
  CO_RETURN_IF_ERROR(image.commit());
  size_bytes = image.get_size();
  co_return copied_bytes;
}

template <typename Writer>
Status export_to_file(const GlobalOptions& options, std::string_view verb,
                      const Arguments& arguments,
                      const std::optional<management::ExportedSnapshot>& base,
                      const auto&... writer_arguments) {
  uint64_t size_bytes = 0;
  ASSIGN_OR_RETURN(
      const uint64_t copied_bytes,
      run_transfer(options, [&](auto context, Network& /*nbd_network*/, auto interruption) {
        return write_image_file<Writer>(context, arguments,
                                        {.base = base, .interruption = interruption}, size_bytes,
                                        writer_arguments...);
      }));
  print_transfer(options, verb, arguments.name, size_bytes, copied_bytes);
  return {};
}

Status run_import(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const InputFile file, InputFile::open(arguments.path));
  if (!arguments.is_raw) {
    RETURN_IF_ERROR(check_image_is_raw(file));
  }
  ProgressBar progress;
  RawImageReader image(file, progress);
  return import_volume(options, "Imported", arguments.name, image, progress);
}

Status run_export(const GlobalOptions& options, const Arguments& arguments) {
  return export_to_file<RawImageWriter>(options, "Exported", arguments, std::nullopt);
}

Status run_create_backup(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(management::parse_snapshot_name(arguments.name));
  std::optional<management::ExportedSnapshot> base_snapshot;
  std::optional<BaseReference> base_reference;
  if (arguments.base_path) {
    ProgressBar progress;
    ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(*arguments.base_path, progress));
    RETURN_IF_ERROR(arguments.is_base_trusted ? Status() : chain.verify_contents());
    base_snapshot = chain.get_backups().front().get_snapshot();
    ASSIGN_OR_RETURN(base_reference, chain.make_reference(arguments.path));
  }
  return export_to_file<BackupWriter>(options, "Backed up", arguments, base_snapshot,
                                      base_reference);
}

std::string format_snapshot_time(const BackupReader& backup) {
  return management::format_time(WallTime(backup.get_snapshot().identity.created_at_ms * 1ms));
}

TableRow make_backup_row(const BackupReader& backup) {
  return {backup.get_file().get_path(), format_snapshot_name(backup.get_snapshot().name),
          format_snapshot_time(backup), backup.get_base() ? "incremental" : "full",
          format_size(backup.get_file().get_size())};
}

Json make_backup_json(const BackupReader& backup) {
  std::string digest;
  boost::algorithm::hex_lower(backup.get_digest(), std::back_inserter(digest));
  return {{"file", backup.get_file().get_path().string()},
          {"snapshot", format_snapshot_name(backup.get_snapshot().name)},
          {"created_at", format_snapshot_time(backup)},
          {"incremental", backup.get_base().has_value()},
          {"size_bytes", backup.get_snapshot().size_bytes},
          {"file_bytes", backup.get_file().get_size()},
          {"sha256", digest}};
}

Status run_verify_backup(const GlobalOptions& options, const Arguments& arguments) {
  ProgressBar progress;
  ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(arguments.path, progress));
  RETURN_IF_ERROR(chain.verify_contents());
  progress.erase_bar();
  print_list(options, chain.get_backups(),
             {"VERIFIED FILE", "SNAPSHOT", "CREATED", "TYPE", "FILE SIZE"}, make_backup_row,
             make_backup_json);
  return {};
}

Status run_restore_backup(const GlobalOptions& options, const Arguments& arguments) {
  ProgressBar progress;
  ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(arguments.path, progress));
  return import_volume(options, "Restored", arguments.name, chain, progress);
}

}  // namespace

void add_volume_transfer_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("import", "Create a volume from a raw image", run_import, arguments)
      .add_text("FILE", arguments.path, "The image file or block device")
      .add_text("NAME", arguments.name, "The new volume")
      .add_flag("--raw", arguments.is_raw, "Accept a disk whose contents look like another format");
  group.add_command("export", "Write a volume or a snapshot to a raw image", run_export, arguments)
      .add_text("SOURCE", arguments.name, "VOLUME or VOLUME@SNAPSHOT")
      .add_text("FILE", arguments.path, "The new file, which is sparse");
}

void add_backup_commands(Command& program) {
  Command group = program.add_group("backup", "Make, verify and restore backups of snapshots");
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("create", "Write a snapshot to a backup file", run_create_backup, arguments)
      .add_text("SOURCE", arguments.name, "The snapshot, as VOLUME@SNAPSHOT")
      .add_text("FILE", arguments.path, "The new file")
      .add_optional_text("--base", arguments.base_path,
                         "Store only the changes since this backup file")
      .add_flag("--trust-base", arguments.is_base_trusted,
                "Check the chain of --base without reading all of its data");
  group
      .add_command("verify", "Check every byte of a backup and its bases", run_verify_backup,
                   arguments)
      .add_text("FILE", arguments.path, "The backup file");
  group.add_command("restore", "Create a volume from a backup", run_restore_backup, arguments)
      .add_text("FILE", arguments.path, "The backup file")
      .add_text("NAME", arguments.name, "The new volume");
}

}  // namespace caldera::cli
