// The backup commands for s3:// addresses.
#pragma once

#include "cli/command.h"

namespace caldera::cli {

struct RepositoryArguments {
  std::string name;  // Of the volume or the snapshot in the cluster.
  std::string path;
  std::optional<std::string> s3_config_path;
  std::optional<uint32_t> keep_count;
  bool is_full = false;
};

void add_s3_config_option(Command& command, RepositoryArguments& arguments);

Status create_repository_backup(const GlobalOptions& options, const RepositoryArguments& arguments);
Status verify_repository_backups(const GlobalOptions& options,
                                 const RepositoryArguments& arguments);
Status restore_repository_backup(const GlobalOptions& options,
                                 const RepositoryArguments& arguments);

// Adds the commands that have no equivalent for files.
void add_repository_commands(Command& group);

}  // namespace caldera::cli
