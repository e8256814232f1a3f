// The part of bench/map-entries and bench/chunk-table that speaks the shard's protocol. It leaves
// unreadable chunks in the maps that it fills, so it is only for disposable clusters.
#include <fmt/ranges.h>

#include "cli/cluster_operation.h"
#include "protocol/geometry.h"
#include "shard_operations.h"
#include "synthetic_map.h"

namespace caldera::shard_driver {
namespace {

using cli::GlobalOptions;

constexpr Duration kTimeout = 1h;
constexpr ShardId kShard(1);

struct Arguments {
  std::string volume;
  std::string snapshot;
  std::vector<std::string> volumes;
  uint32_t chunk_block_count = kMaxChunkBlockCount;
  uint32_t node_count = 1;
  uint64_t size_bytes = 0;
};

Status print_result(const Status& status) { return status; }

// A number and a list of numbers are formatted as JSON.
template <typename T>
Status print_result(const Result<T>& result) {
  RETURN_IF_ERROR(result);
  fmt::print("{}\n", *result);
  return {};
}

// `values` are references to the parsed arguments of `operation`.
template <typename Operation, typename... Values>
cli::Command::Action make_action(Operation operation, const Values&... values) {
  return [operation, &values...](const GlobalOptions& options) {
    return print_result(cli::run_operation_for(kTimeout, options, operation, values...));
  };
}

void add_commands(cli::Command& program) {
  auto& arguments = program.make_arguments<Arguments>();
  program
      .add_command("write-entries", "Map each block of an empty volume with its own entry",
                   make_action(write_entries, arguments.volume))
      .add_text("VOLUME", arguments.volume, "The volume");
  program
      .add_command("write-chunk-tables", "Fill the chunk tables of empty volumes of one shard",
                   make_action(write_chunk_tables, arguments.volumes, arguments.chunk_block_count))
      .add_text_list("VOLUME", arguments.volumes, "The volumes")
      .add_count("--chunk-blocks", arguments.chunk_block_count, "The blocks of each chunk", 1,
                 kMaxChunkBlockCount);
  program
      .add_command("merge-runs", "Merge the runs of each range of a volume",
                   make_action(merge_runs, arguments.volume))
      .add_text("VOLUME", arguments.volume, "The volume");
  program
      .add_command("time-operations", "Print the seconds of a snapshot, a clone and an attach",
                   make_action(time_operations, arguments.volume, arguments.snapshot))
      .add_text("VOLUME", arguments.volume, "The volume")
      .add_text("SNAPSHOT", arguments.snapshot, "The name of the new snapshot");
  program
      .add_command("fill-log", "Append commands without an effect to the log of shard 1",
                   make_action(fill_log, kShard, arguments.size_bytes))
      .add_size("--size", arguments.size_bytes, "Their total size", cli::Presence::kRequired);
  program
      .add_command("count-references", "List the references of shard 1 to synthetic nodes",
                   make_action(count_references, kShard, arguments.node_count))
      .add_count("--nodes", arguments.node_count, "The nodes that ask concurrently", 1,
                 kSyntheticHostCount * kDisksPerSyntheticHost);
  program.add_command("count-chunks", "Print the number of chunks in shard 1",
                      make_action(count_chunks, kShard));
}

}  // namespace
}  // namespace caldera::shard_driver

int main(int argc, char** argv) {
  return caldera::cli::Command::run_program(caldera::shard_driver::add_commands,
                                            {argv + 1, argv + argc});
}
