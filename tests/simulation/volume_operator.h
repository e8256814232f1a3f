#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "management/check.h"
#include "simulation/attachment_load.h"

namespace caldera::simulation {

// Performs the management operations on one volume, one at a time, while its clients send requests.
// No operation has a deadline, so each must succeed: any error is a violation.
class VolumeOperator {
 public:
  // The volume `name` must exist, be detached, and hold `content`.
  VolumeOperator(WorkloadContext& context, std::string name, const CellValues& content);

  const std::string& get_name() const { return name_; }

  // Attaches the volume if necessary, and starts its clients.
  Task<Status> start_load();
  void stop_load();

  // Creates, verifies, compares or deletes snapshots, rolls back, reconfigures the volume,
  // reattaches, takes over, or replaces the client.
  Task<Status> run_random_operation();

  // Creates the volume `name` from a random snapshot or the volume itself, and returns its content.
  Task<Result<CellValues>> create_clone(std::string name);

  // Returns once a write has been acknowledged, and a requested flattening is complete.
  Task<Status> verify_progress();

  // Reads the whole volume and all its snapshots.
  Task<Status> verify_content();

  // Like verify_content(), after the faults have destroyed rows.
  Task<Status> verify_surviving_content(const management::CheckReport& check);

  Task<Status> detach_volume();
  Task<Status> delete_volume();

 private:
  Task<Result<CellValues>> clone_current_content(std::string name);
  Task<Status> ensure_attachment();
  Task<Status> attach_volume(bool is_forced);
  Task<Status> replace_client();
  void start_client(nbd::Uri uri, bool is_shared);
  void retire_load();
  Task<Status> create_snapshot();
  Task<Result<nbd::Uri>> attach_snapshot(std::string snapshot);
  Task<Result<CellValues>> read_snapshot(std::string snapshot, uint32_t cell_count);
  Task<Status> verify_snapshot(std::string snapshot);
  Task<Status> verify_differences();
  Task<Status> delete_snapshot(std::string snapshot);
  Task<Status> roll_back_volume(std::string snapshot);
  Task<Status> reconfigure_volume();
  Task<Status> resize_volume();
  Task<Status> limit_volume();
  Task<Status> verify_iops_limit(uint32_t iops);
  Task<Status> rename_volume();
  Task<Status> flatten_volume();
  Task<Status> move_volume();
  std::string draw_gateway();
  void record_operation(std::string_view operation, std::string_view argument = {});

  WorkloadContext& context_;
  std::string name_;
  std::shared_ptr<VolumeModel> model_;
  std::map<std::string, CellValues> snapshots_;
  uint32_t created_snapshot_count_ = 0;
  uint32_t client_count_ = 0;
  std::string gateway_;                           // Of the last attachment.
  bool is_flattening_requested_ = false;          // Since the last rollback.
  std::unique_ptr<AttachmentLoad> load_;          // Null while the volume is detached.
  std::unique_ptr<AttachmentLoad> revoked_load_;  // Keeps using the previous URI.
};

}  // namespace caldera::simulation
