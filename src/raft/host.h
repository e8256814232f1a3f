#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "raft/group.h"
#include "raft/options.h"
#include "raft/state_machine.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace caldera::rpc {
class Client;
class Server;
}  // namespace caldera::rpc

namespace caldera::raft {

struct HostOptions {
  // Where the other members reach this process's rpc::Server, spelled as in the member lists.
  Address address;

  ReplicaOptions replica;

  StoreOptions store;

  // Returns the CPU time of the calling thread. Simulated processes use none.
  Duration (*get_cpu_time)() = [] { return Duration(); };

  // Called when the disk is damaged. Until it resumes, the disk is read-only, and its replicas only
  // answer candidates and operators. It must resume only once their groups work without this
  // process, because the disk is then rewritten. If it is absent, open() fails.
  std::function<Task<>()> wait_until_replicated;
};

// Runs all Raft groups of one process, on one thread, with one log on one Disk.
class Host {
 public:
  // Recovers the groups on `disk`, and registers the Raft methods with `server`. A blank disk is
  // formatted. `disk` and `server` must outlive the Host, and `server` must not dispatch requests
  // after it.
  static Task<Result<std::unique_ptr<Host>>> open(Runtime runtime, Disk& disk, rpc::Server& server,
                                                  HostOptions options);

  virtual ~Host() = default;

  // Starts this process's replica of group `id`, once. `state_machine` must be in its initial
  // state; the stored checkpoint, if any, is restored into it before this returns. It and the Host
  // must outlive the Group, which is destroyed only when the process stops. This may be called
  // from another group's StateMachine::apply().
  //
  // `initial_members` must be the same in every process, and matters only while this replica is
  // empty. The group forms when all of them are running and empty. Otherwise an empty replica
  // waits for the leader, which replaces the previous member at its address with it.
  virtual Result<std::unique_ptr<Group>> open_group(GroupId id, StateMachine& state_machine,
                                                    std::vector<Address> initial_members) = 0;

  // The groups that have a term on the disk and are not open yet. Opening them at once, with no
  // `initial_members`, lets them recover without waiting for the cluster group.
  virtual std::vector<GroupId> list_stored_groups() const = 0;

  // Soon raises the disk to `version`, which a process without replicas learns from no group.
  virtual void raise_format_version(FormatVersion version) = 0;

  // Soon replaces the serialized revocations on the disk, if they differ. A blank disk has none.
  virtual void store_revocations(std::string revocations) = 0;
  virtual const std::string& get_stored_revocations() const = 0;

  // Returns the client whose foreground connections carry the Raft messages.
  virtual rpc::Client& get_rpc() = 0;

  // Resumes when the disk has failed or is full. The Host then acknowledges nothing more, and the
  // process must exit with this error.
  virtual Task<Error> wait_for_failure() = 0;
};

}  // namespace caldera::raft
