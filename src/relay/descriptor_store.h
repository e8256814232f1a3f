// A relay's descriptor store is a second process that only holds copies of the relay's file
// descriptors, so that the connections of its guests stay open when the relay is killed.
//
// The store sends the list of all descriptors when a relay connects, and the relay sends it after
// each change. Each message is one byte of flags, with a part of the list.
#pragma once

#include "relay/relay_files.h"
#include "runtime/task_scope.h"
#include "runtime/uring/ring.h"

namespace caldera::relay {

// Runs the store. Returns when it has neither a relay nor descriptors, when a relay serves without
// it, or when its socket is deleted.
Status run_descriptor_store(const Relay& relay);

// The relay's side. It starts the store, and replaces one that exits.
class DescriptorStoreClient {
 public:
  DescriptorStoreClient(const Relay& relay, uring::Ring& ring) : relay_(relay), ring_(ring) {}

  // Returns the descriptors that the previous relay has stored. Call it first. It waits for a
  // paused store without a timeout, because nothing else can serve or close those connections.
  std::vector<FileDescriptor> recover_descriptors();

  // Replaces the stored descriptors with `descriptors`, which must stay open until the next call.
  // A store of release 0.4.0 gets only the first 252.
  void store_descriptors(std::vector<int> descriptors);

  // Resumes once a store is connected, or an attempt to start one has failed.
  Task<> start_store();

 private:
  Result<std::vector<FileDescriptor>> connect_to_store(Duration timeout);
  Task<Status> spawn_store();
  Task<> supervise_store();

  const Relay& relay_;
  uring::Ring& ring_;
  std::shared_ptr<FileDescriptor> connection_;
  bool accepts_parts_ = false;  // The connected store does.
  std::vector<int> descriptors_;
  pid_t store_pid_ = 0;  // Of the last child process.
  WaitQueue attempt_finished_;
  TaskScope supervisor_;
};

}  // namespace caldera::relay
