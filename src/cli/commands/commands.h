#pragma once

#include "cli/command.h"

namespace caldera::cli {

void add_volume_commands(Command& program);
void add_volume_group_commands(Command& program);
void add_snapshot_commands(Command& program);
void add_schedule_commands(Command& program);
void add_trash_commands(Command& program);
void add_volume_content_commands(Command& group);
void add_snapshot_content_commands(Command& group);
void add_volume_attachment_commands(Command& group);
void add_snapshot_attachment_commands(Command& group);
void add_volume_transfer_commands(Command& group);
void add_backup_commands(Command& program);
void add_guest_commands(Command& program);
void add_device_commands(Command& program);
void add_volume_device_commands(Command& group);
void add_health_commands(Command& program);
void add_top_command(Command& program);
void add_node_commands(Command& program);
void add_cluster_commands(Command& program);
void add_restart_command(Command& group);
void add_metadata_commands(Command& program);
void add_disk_commands(Command& program);
void add_recovery_commands(Command& group);
void add_bench_command(Command& program);
void add_dev_commands(Command& program);
void add_run_commands(Command& program);
void add_credentials_commands(Command& program);
void add_token_commands(Command& program);
void add_job_commands(Command& program);

// In the order of --help.
inline void add_all_commands(Command& program) {
  add_volume_commands(program);
  add_volume_group_commands(program);
  add_snapshot_commands(program);
  add_schedule_commands(program);
  add_trash_commands(program);
  add_backup_commands(program);
  add_guest_commands(program);
  add_device_commands(program);
  add_health_commands(program);
  add_top_command(program);
  add_job_commands(program);
  add_node_commands(program);
  add_cluster_commands(program);
  add_metadata_commands(program);
  add_disk_commands(program);
  add_bench_command(program);
  add_dev_commands(program);
  add_run_commands(program);
  add_credentials_commands(program);
  add_token_commands(program);
}

}  // namespace caldera::cli
