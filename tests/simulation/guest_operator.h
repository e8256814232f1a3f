#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "management/volumes.h"
#include "simulation/guest.h"

namespace caldera::simulation {

// Checks the ownership lock on a volume of its own. One guest is the owner and keeps sending
// requests, while other guests start, wait, and replace it. The operator tells each Guest which
// replies the lock permits:
//
// - A guest's write is not applied before the owner's close, handover or revocation has begun,
//   however long the owner is silent.
// - Neither the owner nor its successor gets an error, unless an operator's command fences it.
// - A former owner's write is not applied after its successor's first acknowledged write.
// - A revoked client can neither connect, read nor write, and a fenced one can still read.
class GuestOperator {
 public:
  GuestOperator(WorkloadContext& context, std::string volume);

  // Creates the volume, and performs random operations until request_stop().
  void start();
  void request_stop() { is_stopping_ = true; }

  // Waits for the operation in progress, which needs a cluster that accepts writes.
  Task<> wait_until_stopped() { return operations_.join(); }

  // Cancels the operation in progress.
  Task<Status> delete_volume();

 private:
  using GuestPointer = std::unique_ptr<Guest>;

  Task<Status> run_operations();
  Task<Status> run_random_operation();
  Task<Status> run_legacy_operation();
  Task<Status> start_duplicate();
  Task<Status> cancel_migration();
  Task<Status> migrate_owner();
  Task<Status> kill_owner();
  Task<Status> restart_direct_owner();
  Task<Status> hand_over_ownership();
  Task<Status> reverse_handover(GuestPointer former_owner);
  Task<Status> revoke_owner();
  Task<> move_volume_periodically();

  Task<Result<nbd::Uri>> attach_client();
  GuestPointer create_guest(nbd::Uri uri, bool is_direct);

  // Returns a guest that has connected before the owner's last write. If `may_share_client`, it may
  // use the owner's relay.
  Task<Result<GuestPointer>> connect_guest(bool may_share_client);

  // Waits for a write of `successor`, whose requests have started, and returns the former owner.
  Task<GuestPointer> replace_owner(GuestPointer successor);

  // The gateway may miss the close of a direct owner. Returns whether a handover was necessary.
  Task<Result<bool>> hand_over_after_timeout(Guest& successor);

  Task<> close_guest(GuestPointer guest);
  Task<Status> hand_over_volume(const Guest& guest);
  Task<Status> revoke_client(const Guest& guest, bool is_forced);
  Task<Result<management::VolumeInfo>> load_volume_info();
  Task<> sleep_for_random_duration(Duration max_duration);
  void record_operation(std::string_view operation);

  WorkloadContext& context_;
  std::string volume_;
  std::string gateway_;
  VolumeModel model_;
  bool has_client_list_ = false;  // The shard has format version 4.
  // Before that, a restarted gateway assumes a direct owner, which the relay's guest then fences.
  ClientId first_direct_client_;
  bool is_stopping_ = false;
  VolumeModel::WriterRank guest_count_ = 0;
  std::vector<nbd::Uri> unused_uris_;  // Their guests have closed, and left no record in the lock.
  GuestPointer owner_;
  Semaphore attach_lock_{
      1};  // A cancelled creation or attach could take effect after the deletion.
  TaskScope delayed_requests_;
  TaskScope operations_;
};

}  // namespace caldera::simulation
