// A relay's descriptor store is a second process that only holds copies of the relay's file
// descriptors, so that the connections of its guests stay open when the relay is killed.
//
// Each message on the store's socket is one byte with all descriptors. The store sends one when a
// relay connects, and the relay sends one after each change.
#pragma once

#include "relay/relay_files.h"
#include "runtime/task_scope.h"
#include "runtime/uring/ring.h"

namespace caldera::relay {

inline constexpr size_t kMaxStoredDescriptorCount = 252;  // The kernel's limit is 253 in a message.

// Runs the store. Returns when it has neither a relay nor descriptors, or its socket is deleted.
Status run_descriptor_store(const Relay& relay);

// The relay's side. It starts the store, and replaces one that exits.
class DescriptorStoreClient {
 public:
  DescriptorStoreClient(const Relay& relay, uring::Ring& ring) : relay_(relay), ring_(ring) {}

  // Returns the descriptors that the previous relay has stored. Call it first.
  std::vector<FileDescriptor> recover_descriptors();

  // Replaces the stored descriptors with the first kMaxStoredDescriptorCount of `descriptors`,
  // which must stay open until the next call.
  void store_descriptors(std::vector<int> descriptors);

  // Resumes once a store is connected, or an attempt to start one has failed.
  Task<> start_store();

 private:
  Result<std::vector<FileDescriptor>> connect_to_store();
  Task<Status> spawn_store();
  Task<> supervise_store();

  const Relay& relay_;
  uring::Ring& ring_;
  std::shared_ptr<FileDescriptor> connection_;
  std::vector<int> descriptors_;
  pid_t store_pid_ = 0;  // Of the last child process.
  WaitQueue attempt_finished_;
  TaskScope supervisor_;
};

}  // namespace caldera::relay
