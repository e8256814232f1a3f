#include <fcntl.h>
#include <sys/file.h>

#include "cli/commands/commands.h"
#include "cli/terminal.h"
#include "os/files.h"
#include "runtime/uring/event_loop.h"
#include "storage/records.h"
#include "wal/blank_disk.h"
#include "wal/log.h"

namespace caldera::cli {
namespace {

struct Arguments {
  std::string path;
  bool is_confirmed = false;
};

// `disk` is not blank, so opening its log writes nothing.
Task<std::string> describe_contents(Disk& disk, Random& random) {
  const auto metadata_log = co_await wal::Log::open(disk, random, {wal::Owner::kMetadataServer});
  if (metadata_log) {
    co_return "every Raft replica of a metadata node";
  }
  const auto log = co_await wal::Log::open(disk, random, {wal::Owner::kStorageNode});
  const Result<storage::NodeIdentity> identity =
      log ? storage::parse_identity((*log)->get_checkpoint().header) : std::unexpected(log.error());
  if (!identity) {
    co_return fmt::format(
        "any fragments, metadata replicas or other data on it ({})",
        has_error(metadata_log, ErrorCode::kCorrupt) ? metadata_log.error() : identity.error());
  }
  co_return fmt::format("every fragment of storage node {} of cluster {:02x}", identity->node,
                        fmt::join(to_bytes(identity->cluster_uuid), ""));
}

// A loop device and its backing file have separate locks. Fails if `path` backs a loop device. If
// it is a loop device, the result locks the backing file.
Result<FileDescriptor> exclude_loop_aliases(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::weakly_canonical(path, error);
  FileDescriptor locked_file;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", error)) {
    const Result<std::string> line = read_file(entry.path() / "loop/backing_file");
    if (!line || line->empty()) {
      continue;
    }
    const std::filesystem::path backing_path = line->substr(0, line->size() - 1);
    const std::filesystem::path device_path = "/dev" / entry.path().filename();
    if (backing_path == target || std::filesystem::equivalent(backing_path, target, error)) {
      return make_error(ErrorCode::kConflict, "disk {} is already in use by the loop device {}",
                        path.string(), device_path.string());
    }
    if (device_path == target && is_present(backing_path)) {
      ASSIGN_OR_RETURN(locked_file, open_file(backing_path, O_RDONLY));
      if (flock(locked_file.get_value(), LOCK_EX | LOCK_NB) != 0) {
        return make_error(ErrorCode::kConflict, "disk {} is already in use as the file {}",
                          path.string(), backing_path.string());
      }
    }
  }
  return locked_file;
}

Status run_erase(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk, loop->open_disk(arguments.path, 0));
  ASSIGN_OR_RETURN(const FileDescriptor backing_file, exclude_loop_aliases(arguments.path));
  const bool is_blank = loop->run(wal::check_disk_is_blank(*disk)).has_value();
  if (!is_blank) {
    const std::string contents = loop->run(describe_contents(*disk, loop->get_random()));
    const std::string action = fmt::format("erase {}, and lose {}", arguments.path, contents);
    RETURN_IF_ERROR(confirm_action(action, arguments.is_confirmed));
    RETURN_IF_ERROR(loop->run(wal::erase_disk(*disk)));
    print_notice("Erased " + contents);
  }
  if (options.prints_json) {
    print_json({{"path", arguments.path}, {"erased", !is_blank}});
  } else {
    print_line(fmt::format("{} is blank", arguments.path));
  }
  return {};
}

}  // namespace

void add_disk_commands(Command& program) {
  Command group = program.add_group("disk", "Manage the local disk of a stopped node");
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("erase", "Make a disk blank, so that a node formats it", run_erase, arguments)
      .add_text("PATH", arguments.path, "A device, or the file 'disk' in a node's data_dir")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
}

}  // namespace caldera::cli
