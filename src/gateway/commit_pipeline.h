#pragma once

#include "gateway/journal_writer.h"

namespace caldera {

// Journals and commits the writes of all threads of a gateway, so that they share messages and
// disk writes (journal/gateway-threads.md).
//
// It runs on the thread that created it. Its methods are called on the threads that own the leases,
// and the writes finish there. It must stop running before those threads destroy their writes.
class CommitPipeline {
 public:
  // `io` and `executor` belong to the calling thread.
  CommitPipeline(ObjectIo& io, Executor executor, JournalOptions options);

  void append_and_commit(std::span<PendingWrite* const> writes) { journal_.submit(writes); }
  void commit_writes(StoredWrites stored);

  // See SegmentList::seal_segments(). Afterwards the lease's view has the segments' last commits.
  Task<> seal_segments(AttachmentLease& lease);

 private:
  Executor executor_;
  Committer committer_;
  JournalWriter journal_;
  TaskScope seals_;
};

// A CommitPipeline with its own connections, for a thread that owns no volumes.
struct SharedPipeline {
  SharedPipeline(Runtime runtime, Executor executor, const GatewayOptions& options)
      : cluster(runtime, {.metadata_addresses = options.metadata_addresses}),
        pipeline(io, std::move(executor), options.journal) {}

  ClusterClient cluster;
  ObjectIo io{cluster};
  CommitPipeline pipeline;
};

}  // namespace caldera
