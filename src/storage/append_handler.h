#pragma once

#include <vector>

#include "protocol/incarnation.h"
#include "rpc/responder.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Serves methods::kAppend: copies a request into the log, and replies once the log is durable.
class AppendHandler final : private Runnable {
 public:
  AppendHandler(FragmentStore& store, Incarnation incarnation)
      : store_(store), reply_payload_(Buffer::copy_from(get_record_bytes(incarnation))) {}

  void handle_request(const rpc::IncomingMessage& request, rpc::Responder responder);

  size_t get_pending_count() const { return pending_.size(); }

 private:
  struct PendingAppend {
    wal::LogPosition end = 0;
    Instant start_time;
    rpc::Responder responder;
  };

  Result<wal::LogPosition> accept_request(const rpc::IncomingMessage& request);

  // Replies to the appends that have become durable, or to all if the log has failed.
  void run() override;

  FragmentStore& store_;
  Buffer reply_payload_;
  AppendMessage message_;               // Reused by accept_request().
  std::vector<PendingAppend> pending_;  // In log order.
};

}  // namespace caldera::storage
