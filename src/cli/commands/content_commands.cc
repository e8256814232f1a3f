// The commands that read or write the contents of volumes and snapshots.
#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/image_file.h"
#include "cli/nbd_tls.h"
#include "cli/size.h"
#include "management/changes.h"

namespace caldera::cli {
namespace {

using management::ChangedRange;
using management::Usage;

struct Arguments {
  std::string name;
  std::string base;
  std::string path;
};

void print_transfer(const GlobalOptions& options, std::string_view verb, const std::string& name,
                    const ImageFile& image, uint64_t byte_count) {
  if (options.prints_json) {
    print_json({{"name", name}, {"size_bytes", image.get_size()}, {"copied_bytes", byte_count}});
  } else {
    print_line(fmt::format("{} {}: {} of data in {}", verb, name, format_size(byte_count),
                           format_size(image.get_size())));
  }
}

Status run_import(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(ImageFile image, ImageFile::open(arguments.path));
  ASSIGN_OR_RETURN(const TlsStarter start_tls, load_nbd_tls_starter(options));
  const Result<uint64_t> byte_count = run_with_cluster(
      options.get_timeout(), options, [&](management::Context context, EventLoop& loop) {
        return management::import_image(context, loop.get_network(), start_tls, image,
                                        arguments.name);
      });
  image.end_progress();
  RETURN_IF_ERROR(byte_count);
  print_transfer(options, "Imported", arguments.name, image, *byte_count);
  return {};
}

Status run_export(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.path == "-") {
    return make_error(ErrorCode::kInvalidArgument, "FILE is \"-\": cannot export to stdout");
  }
  ASSIGN_OR_RETURN(ImageFile image, ImageFile::create_partial(arguments.path));
  const Result<uint64_t> byte_count =
      run_operation(options, management::export_image, arguments.name, image);
  image.end_progress();
  if (Status status = byte_count ? image.commit_partial() : std::unexpected(byte_count.error());
      !status) {
    image.remove_partial();
    return status;
  }
  print_transfer(options, "Exported", arguments.name, image, *byte_count);
  return {};
}

TableRow make_usage_row(const Usage& usage) {
  return {usage.name, format_size(usage.size_bytes), format_size(usage.allocated_bytes),
          format_size(usage.used_bytes)};
}

Json make_usage_json(const Usage& usage) {
  return {{"name", usage.name},
          {"size_bytes", usage.size_bytes},
          {"allocated_bytes", usage.allocated_bytes},
          {"used_bytes", usage.used_bytes}};
}

Status run_usage(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto usage,
                   run_operation(options, management::list_usage, arguments.name));
  print_list(options, usage, {"NAME", "SIZE", "ALLOCATED", "USED"}, make_usage_row,
             make_usage_json);
  return {};
}

TableRow make_range_row(const ChangedRange& range) {
  return {std::to_string(range.offset), std::to_string(range.length),
          range.is_zero ? "zero" : "data"};
}

Json make_range_json(const ChangedRange& range) {
  return {{"offset", range.offset}, {"length", range.length}, {"zero", range.is_zero}};
}

Status run_diff(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto base, management::parse_snapshot_name(arguments.base));
  ASSIGN_OR_RETURN(const auto target, management::parse_snapshot_name(arguments.name));
  ASSIGN_OR_RETURN(const auto ranges,
                   run_operation(options, management::list_changed_ranges, base, target));
  print_list(options, ranges, {"OFFSET", "LENGTH", "TYPE"}, make_range_row, make_range_json);
  return {};
}

}  // namespace

void add_volume_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("import", "Create a volume from a raw image", run_import, arguments)
      .add_text("FILE", arguments.path, "The image file or block device")
      .add_text("NAME", arguments.name, "The new volume");
  group.add_command("export", "Write a volume or a snapshot to a raw image", run_export, arguments)
      .add_text("SOURCE", arguments.name, "VOLUME or VOLUME@SNAPSHOT")
      .add_text("FILE", arguments.path, "The new file, which is sparse");
  group.add_command("usage", "Measure the data of a volume and its snapshots", run_usage, arguments)
      .add_text("NAME", arguments.name, "The volume");
}

void add_snapshot_content_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("diff", "List the ranges in which two snapshots differ", run_diff, arguments)
      .add_text("BASE", arguments.base, "The snapshot to compare with, as VOLUME@SNAPSHOT")
      .add_text("TARGET", arguments.name, "The snapshot whose ranges are listed");
}

}  // namespace caldera::cli
