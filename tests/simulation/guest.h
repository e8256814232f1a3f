#pragma once

#include <memory>
#include <string>
#include <vector>

#include "nbd/client.h"
#include "nbd/connector.h"
#include "runtime/semaphore.h"
#include "simulation/volume_model.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// One instance of the ownership lock: a virtual machine with its relay, or a direct client. It
// replaces its connection at random times, as after a restart of its relay, and resends its
// unanswered requests. Each reply must agree with the model and with the guest's expectations.
// Initially, no write may be applied, and no request may be refused.
class Guest {
 public:
  static constexpr uint32_t kBlockCount = 4;

  struct Identity {
    nbd::Uri uri;
    uint64_t instance_id = 0;  // 0 for a direct client.
    VolumeModel::WriterRank rank = 0;
  };

  // `delayed_requests` runs the requests in transit, which may arrive after the guest has ended.
  Guest(WorkloadContext& context, VolumeModel& model, TaskScope& delayed_requests,
        Identity identity);

  const nbd::Uri& get_uri() const { return identity_.uri; }
  bool is_direct() const { return identity_.instance_id == 0; }
  bool has_written() const { return has_written_; }

  void start_requests();

  // Sends no further request, and waits for the unanswered ones.
  Task<> drain_requests();

  // Abandons the unanswered requests, as the exit of a process does.
  void abort_requests();

  void drop_connection();

  // Aborts the requests. A relay then sends RELEASE until it succeeds, and a direct client one
  // DISC.
  Task<> close();

  // Reads the whole volume.
  Task<> send_read();

  // Resumes once a write that started after this call has been answered.
  Task<> wait_for_write();

  // From now on its writes may be applied, including those that wait.
  void permit_writes();

  // After a handover has returned the lock to this guest, which has no unanswered request.
  void restore_ownership(VolumeModel::WriterRank rank);

  // From now on its writes may get EPERM, or also its reads and handshakes.
  void permit_fencing() { may_be_fenced_ = true; }
  void permit_revocation() { may_be_fenced_ = may_be_revoked_ = true; }

  // From now on no write may be applied, or also no read or handshake may succeed.
  void require_fencing();
  void require_revocation();

 private:
  using ConnectionPointer = std::shared_ptr<nbd::Client>;

  Task<> send_requests(uint32_t first_block, uint32_t block_count);
  Task<> send_write(CellRange range);
  VolumeModel::Outcome classify_reply(const Result<Buffer>& reply, const VolumeModel::Write& write,
                                      bool was_resent);
  bool draw_delay(nbd::Command command);
  Task<> drop_connections_periodically();

  // Repeats the request until it is answered. A refused handshake becomes kPermissionDenied.
  Task<Result<Buffer>> call(nbd::Command command, uint64_t offset, uint32_t length = 0,
                            Buffer data = {}, bool* was_resent = nullptr);
  Task<Result<ConnectionPointer>> ensure_connection();
  Task<Result<ConnectionPointer>> open_connection();
  Task<Result<nbd::Connector::Connection>> open_relay_connection();

  template <typename... Args>
  void record_violation(fmt::format_string<Args...> format, Args&&... arguments) {
    context_.report.record_violation("{}: {}", name_,
                                     fmt::format(format, std::forward<Args>(arguments)...));
  }

  WorkloadContext& context_;
  VolumeModel& model_;
  TaskScope& delayed_requests_;
  Identity identity_;
  std::string name_;
  bool must_acquire_;  // Whether it sends ACQUIRE before its next write.
  bool has_written_ = false;
  bool may_write_ = false;
  bool may_be_fenced_ = false;
  bool may_be_revoked_ = false;
  bool is_revoked_ = false;
  bool is_draining_ = false;
  std::vector<VolumeModel::Write*> unanswered_writes_;
  VolumeModel::Time last_answered_start_time_ = 0;
  WaitQueue write_answered_;
  nbd::Connector connector_;  // For a relay.
  ConnectionPointer connection_;
  Semaphore connect_lock_{1};
  TaskScope requests_;
  TaskScope connection_dropper_;
};

}  // namespace caldera::simulation
