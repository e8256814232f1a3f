#pragma once

#include "base/object_pool.h"
#include "rpc/responder.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Serves methods::kRead. A foreground read of one range of a chunk is a direct read: one disk
// request, whose completion sends the reply. Any other read, and any that fails, runs as a
// coroutine.
class ReadHandler {
 public:
  explicit ReadHandler(FragmentStore& store);

  void handle_request(const rpc::IncomingMessage& request, rpc::Responder responder);

  size_t get_direct_read_count() const { return direct_reads_.get_acquired_count(); }

 private:
  struct DirectRead final : DiskCompletion {
    explicit DirectRead(ReadHandler& owner) : handler(owner) {}
    void run() override { handler.finish_direct_read(*this); }

    ReadHandler& handler;
    SingleRangeRead request;
    wal::ExtentList extents;  // Of the chunk, when the read started.
    Instant start_time;
    Buffer data;
    Semaphore::Permit permit;
    rpc::Responder responder;
  };

  // Takes `responder` only if it returns true.
  bool try_start_direct_read(const SingleRangeRead& request, rpc::Responder& responder);
  void finish_direct_read(DirectRead& read);

  Task<> serve_read(ReadMessage message, rpc::Responder responder);
  Task<Result<BufferChain>> read_ranges(const ReadMessage& message);
  bool is_for_former_identity(const ReadHeader& header) const;

  FragmentStore& store_;
  Semaphore foreground_bytes_;
  Semaphore background_bytes_;
  ObjectPool<DirectRead> direct_reads_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
