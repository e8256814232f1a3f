// The commands that copy volumes to and from raw images and backups.
#include <boost/algorithm/hex.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/commands/repository_commands.h"
#include "cli/config/s3_config.h"
#include "cli/images/backup_chain.h"
#include "cli/images/format_detection.h"
#include "cli/images/image_file.h"
#include "cli/images/s3_image.h"
#include "cli/size.h"
#include "cli/transfer.h"

namespace caldera::cli {
namespace {

using management::Context;
using management::ExportOptions;
using management::Interruption;

struct Arguments : RepositoryArguments {
  std::optional<std::string> base_path;
  bool is_base_trusted = false;
  bool is_raw = false;
  std::optional<uint64_t> size_bytes;
};

Status import_from_source(const GlobalOptions& options, std::string_view verb,
                          const std::string& name, management::ImageSource& image,
                          ProgressBar& progress) {
  return run_transfer(options, {verb, name}, [&](auto context, EventLoop& loop, auto interruption) {
    return import_volume(context, loop, interruption, options, name, image, progress);
  });
}

template <typename Writer>
Task<Result<TransferResult>> write_image(Context context, std::string source, Writer image,
                                         ExportOptions options) {
  ProgressBar progress;
  options.report_progress = std::bind_front(&ProgressBar::show_progress, &progress);
  CO_ASSIGN_OR_RETURN(const uint64_t copied_bytes,
                      co_await management::export_image(context, source, image, options));
  CO_RETURN_IF_ERROR(image.commit());
  co_return TransferResult{image.get_size(), copied_bytes};
}

// The file is created once signals are handled, so that only SIGKILL leaves a partial file.
template <typename Writer>
Task<Result<TransferResult>> write_image_file(Context context, const Arguments& arguments,
                                              ExportOptions options,
                                              const auto&... writer_arguments) {
  CO_ASSIGN_OR_RETURN(OutputFile file, OutputFile::create(arguments.path));
  co_return co_await write_image(context, arguments.name, Writer(file, writer_arguments...),
                                 options);
}

Result<backup::S3Options> load_s3_options(const GlobalOptions& options,
                                          const Arguments& arguments) {
  ASSIGN_OR_RETURN(S3Config config, load_s3_config(arguments.s3_config_path, KeyUse::kUnused));
  config.options.timeout = options.get_timeout(config.options.timeout);
  return config.options;
}

Status run_import(const GlobalOptions& options, const Arguments& arguments) {
  limit_standard_stream_waits(options);
  if (arguments.size_bytes.has_value() != (arguments.path == kStandardStreamName)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--size is required if FILE is \"-\", and invalid otherwise");
  }
  ProgressBar progress;
  if (arguments.size_bytes) {
    RETURN_IF_ERROR(check_standard_input());
    StreamImageReader image(
        "the standard input",
        [](uint64_t /*offset*/, MutableByteSpan bytes) { return read_standard_input(bytes); },
        *arguments.size_bytes, arguments.is_raw, progress);
    return import_from_source(options, "Imported", arguments.name, image, progress);
  }
  if (is_s3_address(arguments.path)) {
    ASSIGN_OR_RETURN(const S3Address address, parse_s3_address(arguments.path));
    ASSIGN_OR_RETURN(const auto s3_options, load_s3_options(options, arguments));
    ASSIGN_OR_RETURN(const S3Image object, open_s3_image(s3_options, address));
    StreamImageReader image(arguments.path, object.read, object.size_bytes, arguments.is_raw,
                            progress);
    return import_from_source(options, "Imported", arguments.name, image, progress);
  }
  ASSIGN_OR_RETURN(const InputFile file, InputFile::open(arguments.path));
  if (!arguments.is_raw) {
    RETURN_IF_ERROR(check_image_is_raw(file));
  }
  RawImageReader image(file, progress);
  return import_from_source(options, "Imported", arguments.name, image, progress);
}

Status run_export(const GlobalOptions& options, const Arguments& arguments) {
  limit_standard_stream_waits(options);
  const TransferReport report{"Exported", arguments.name, arguments.path == kStandardStreamName};
  StreamImageWriter::StreamFactory open_stream;
  if (report.uses_standard_output) {
    open_stream = [](uint64_t /*size_bytes*/) { return open_standard_output(); };
  } else if (is_s3_address(arguments.path)) {
    ASSIGN_OR_RETURN(const S3Address address, parse_s3_address(arguments.path));
    ASSIGN_OR_RETURN(const auto s3_options, load_s3_options(options, arguments));
    open_stream = std::bind_front(create_s3_image, s3_options, address);
  }
  return run_transfer(options, report, [&](Context context, EventLoop&, Interruption interruption) {
    const ExportOptions export_options{.interruption = std::move(interruption)};
    return open_stream ? write_image(context, arguments.name, StreamImageWriter(open_stream),
                                     export_options)
                       : write_image_file<RawImageWriter>(context, arguments, export_options);
  });
}

Status run_create_backup(const GlobalOptions& options, const Arguments& arguments) {
  limit_standard_stream_waits(options);
  RETURN_IF_ERROR(management::parse_snapshot_name(arguments.name));
  if (is_s3_address(arguments.path)) {
    if (arguments.base_path || arguments.is_base_trusted) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--base and --trust-base are for files: in a repository, the base is the "
                        "volume's newest backup");
    }
    return create_repository_backup(options, arguments);
  }
  if (arguments.keep_count || arguments.is_full) {
    return make_error(ErrorCode::kInvalidArgument, "--keep and --full need an s3:// address");
  }
  if (arguments.base_path == kStandardStreamName) {
    return make_error(ErrorCode::kInvalidArgument, "--base is \"-\", expected a file");
  }
  std::optional<management::ExportedSnapshot> base_snapshot;
  std::optional<BaseReference> base_reference;
  if (arguments.base_path) {
    ProgressBar progress;
    ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(*arguments.base_path, progress));
    RETURN_IF_ERROR(arguments.is_base_trusted ? Status() : chain.verify_contents());
    base_snapshot = chain.get_backups().front().get_snapshot();
    ASSIGN_OR_RETURN(base_reference, chain.make_reference(arguments.path));
  }
  std::unique_ptr<OutputStream> stream;
  if (arguments.path == kStandardStreamName) {
    ASSIGN_OR_RETURN(stream, open_standard_output());
  }
  const TransferReport report{"Backed up", arguments.name, stream != nullptr};
  return run_transfer(options, report, [&](Context context, EventLoop&, Interruption interruption) {
    const ExportOptions export_options{.base = base_snapshot,
                                       .interruption = std::move(interruption)};
    return stream
               ? write_image(context, arguments.name, BackupWriter(*stream, base_reference),
                             export_options)
               : write_image_file<BackupWriter>(context, arguments, export_options, base_reference);
  });
}

std::string format_snapshot_time(const BackupReader& backup) {
  return management::format_time(WallTime(backup.get_snapshot().identity.created_at_ms * 1ms));
}

TableRow make_backup_row(const BackupReader& backup) {
  return {backup.get_path(), format_snapshot_name(backup.get_snapshot().name),
          format_snapshot_time(backup), backup.get_base() ? "incremental" : "full",
          format_size(backup.get_file_size())};
}

Json make_backup_json(const BackupReader& backup) {
  std::string digest;
  boost::algorithm::hex_lower(backup.get_digest(), std::back_inserter(digest));
  return {{"file", backup.get_path().string()},
          {"snapshot", format_snapshot_name(backup.get_snapshot().name)},
          {"created_at", format_snapshot_time(backup)},
          {"incremental", backup.get_base().has_value()},
          {"size_bytes", backup.get_snapshot().size_bytes},
          {"file_bytes", backup.get_file_size()},
          {"sha256", digest}};
}

Status run_verify_backup(const GlobalOptions& options, const Arguments& arguments) {
  limit_standard_stream_waits(options);
  if (is_s3_address(arguments.path)) {
    return verify_repository_backups(options, arguments);
  }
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
  limit_standard_stream_waits(options);
  if (is_s3_address(arguments.path)) {
    return restore_repository_backup(options, arguments);
  }
  ProgressBar progress;
  ASSIGN_OR_RETURN(BackupChain chain, BackupChain::open(arguments.path, progress));
  return import_from_source(options, "Restored", arguments.name, chain, progress);
}

}  // namespace

void add_volume_transfer_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  add_s3_config_option(
      group.add_command("import", "Create a volume from a raw image", run_import, arguments)
          .add_text("FILE", arguments.path,
                    "The image file, a block device, s3://BUCKET/OBJECT or -")
          .add_text("NAME", arguments.name, "The new volume")
          .add_flag("--raw", arguments.is_raw,
                    "Accept a disk whose contents look like another format")
          .add_optional_size("--size", arguments.size_bytes, "The exact size of the image, for -"),
      arguments);
  add_s3_config_option(group
                           .add_command("export", "Write a volume or a snapshot to a raw image",
                                        run_export, arguments)
                           .add_text("SOURCE", arguments.name, "VOLUME or VOLUME@SNAPSHOT")
                           .add_text("FILE", arguments.path,
                                     "The new file, which is sparse, s3://BUCKET/OBJECT or -"),
                       arguments);
}

void add_backup_commands(Command& program) {
  Command group = program.add_group("backup", "Make, verify and restore backups of snapshots");
  Arguments& arguments = group.make_arguments<Arguments>();
  add_s3_config_option(
      group
          .add_command("create", "Write a snapshot to a backup file or a repository",
                       run_create_backup, arguments)
          .add_text("SOURCE", arguments.name, "The snapshot, as VOLUME@SNAPSHOT")
          .add_text("FILE", arguments.path, "The new file, s3://BUCKET/PREFIX or -")
          .add_optional_text("--base", arguments.base_path,
                             "Store only the changes since this backup file")
          .add_flag("--trust-base", arguments.is_base_trusted,
                    "Check the chain of --base without reading all of its data")
          .add_optional_count(
              "--keep", arguments.keep_count,
              "Then delete all but this many of the volume's backups in the repository", 1,
              management::kMaxKeepCount)
          .add_flag("--full", arguments.is_full,
                    "Share no data with the repository's other backups"),
      arguments);
  add_s3_config_option(
      group
          .add_command("verify", "Check every byte of a backup and its bases, or of a repository",
                       run_verify_backup, arguments)
          .add_text("FILE", arguments.path,
                    "The backup file, s3://BUCKET/PREFIX[/VOLUME@SNAPSHOT] or -"),
      arguments);
  add_s3_config_option(
      group.add_command("restore", "Create a volume from a backup", run_restore_backup, arguments)
          .add_text("FILE", arguments.path,
                    "The backup file, s3://BUCKET/PREFIX/VOLUME@SNAPSHOT or -")
          .add_text("NAME", arguments.name, "The new volume"),
      arguments);
  add_repository_commands(group);
}

}  // namespace caldera::cli
