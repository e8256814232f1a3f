#include "cli/dev/local_cluster.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <set>

#include "cli/config/node_config.h"
#include "cli/dev/node_control.h"
#include "os/files.h"
#include "os/pid_file.h"
#include "unit/cli/directory_fixture.h"

namespace caldera::cli {
namespace {

using LocalClusterTest = DirectoryFixture;

// Forks a process that holds the pid file of `node` until it is killed.
pid_t start_pid_file_holder(const LocalNode& node) {
  EXPECT_TRUE(ensure_directory(node.pid_path.parent_path()));
  const pid_t pid = fork();
  if (pid == 0) {
    const Result<FileDescriptor> pid_file = acquire_pid_file(node.pid_path);
    raise(SIGSTOP);
    pause();
    _exit(0);
  }
  waitpid(pid, nullptr, WUNTRACED);
  return pid;
}

TEST_F(LocalClusterTest, EveryNodeOfTheLargestClusterHasItsOwnAddress) {
  const LocalClusterOptions options{.storage_node_count = kMaxLocalStorageNodeCount,
                                    .gateway_count = kHostsPerRow,
                                    .worker_count = kHostsPerRow};
  std::set<std::string> hosts;
  for (const uint32_t subnet_index : {0U, 1U, Subnet::kCount - 1}) {
    const LocalCluster cluster(directory, options, {subnet_index});
    for (const LocalNode& node : cluster.get_nodes()) {
      EXPECT_TRUE(hosts.insert(node.host).second) << node.host;
    }
  }
  EXPECT_TRUE(hosts.contains("127.16.0.1") && hosts.contains("127.254.255.250"));
}

TEST_F(LocalClusterTest, GeneratedFilesLoadAfterTheDirectoryMoves) {
  const LocalClusterOptions options{
      .rack_count = 5, .gateway_thread_count = 3, .write_buffer_size = 8 * kMiB};
  ASSERT_TRUE(LocalCluster(directory / "old", options, {33}).create_files());
  std::filesystem::rename(directory / "old", directory / "new");

  const LocalCluster cluster = LocalCluster::load(directory / "new").value();
  EXPECT_EQ(cluster.get_options(), options);
  EXPECT_EQ(cluster.get_api_url(), "https://127.17.13.1:7480");
  const auto load_config = [&](std::string_view name, auto read_config) {
    return load_toml_file(cluster.find_node(name).value().config_path, read_config).value();
  };
  const StorageConfig storage = load_config("storage-7", read_storage_config);
  EXPECT_EQ(storage.options.rack, "rack-2");
  EXPECT_EQ(storage.node.source_host, "127.17.8.8");
  EXPECT_EQ(storage.disk.path.lexically_normal(), directory / "new/storage-7/disk");
  EXPECT_EQ(load_config("metadata-6", read_metadata_config).options.initial_shard_count, 2);
  EXPECT_EQ(load_config("gateway-1", read_gateway_config).options.thread_count, 3);
  EXPECT_EQ(load_config("worker-0", read_worker_config).options.metadata_addresses.size(), 7);
  EXPECT_TRUE(load_toml_file(cluster.get_client_config_path(), read_cluster_access));
  EXPECT_TRUE(has_error(cluster.find_node("storage-14"), ErrorCode::kNotFound));
}

TEST_F(LocalClusterTest, CreationDoesNotReplaceAnExistingFile) {
  const LocalCluster cluster(directory, {}, {});
  ASSERT_TRUE(write_file(cluster.get_client_config_path(), "production"));
  EXPECT_TRUE(has_error(cluster.create_files(), ErrorCode::kAlreadyExists));
  EXPECT_EQ(read_file(cluster.get_client_config_path()).value(), "production");
  EXPECT_FALSE(is_present(directory / "credentials"));
}

TEST_F(LocalClusterTest, ZombieAndReusedPidAreNotRunning) {
  const LocalNode node = LocalCluster(directory, {}, {}).get_nodes().front();
  const pid_t pid = start_pid_file_holder(node);
  EXPECT_EQ(find_node_pid(node), pid);
  EXPECT_TRUE(has_error(acquire_pid_file(node.pid_path), ErrorCode::kConflict));

  kill(pid, SIGKILL);
  EXPECT_EQ(find_node_pid(node), std::nullopt);
  waitpid(pid, nullptr, 0);
  ASSERT_TRUE(write_file(node.pid_path, std::to_string(getpid())));
  EXPECT_EQ(find_node_pid(node), std::nullopt);
}

TEST_F(LocalClusterTest, StoppedProcessesAreTerminated) {
  const LocalCluster cluster(directory, {}, {});
  const pid_t pid = start_pid_file_holder(cluster.get_nodes().front());
  EXPECT_EQ(stop_nodes(cluster).value(), 1);
  int status = 0;
  ASSERT_EQ(waitpid(pid, &status, WNOHANG), pid);
  EXPECT_EQ(WTERMSIG(status), SIGTERM);
  EXPECT_EQ(stop_nodes(cluster).value(), 0);
}

TEST_F(LocalClusterTest, ExitedNodeIsReportedWithTheEndOfItsLog) {
  const FileDescriptor inheritable(fcntl(STDOUT_FILENO, F_DUPFD, 100));
  const LocalNode node{.name = "storage-0", .log_path = directory / "log"};
  const std::vector<std::string> command = {"/bin/sh", "-c", "seq 10 30; ls /proc/$$/fd; exit 1"};
  const std::array started = {
      StartedNode{node, ProcessHandle::spawn(command, node.log_path).value()}};
  ASSERT_TRUE(started[0].process.wait_for_exit(1min));
  const std::string message = check_nodes_running(started).error().message;
  EXPECT_THAT(message, testing::StartsWith("storage-0 exited"));
  EXPECT_THAT(message, testing::EndsWith("ends with:\n24\n25\n26\n27\n28\n29\n30\n0\n1\n2"));
}

}  // namespace
}  // namespace caldera::cli
