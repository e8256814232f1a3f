#pragma once

#include "protocol/disk_state.h"
#include "rpc/server.h"
#include "runtime/semaphore.h"
#include "storage/append_handler.h"
#include "storage/fragment_store.h"
#include "storage/read_handler.h"

namespace caldera::storage {

// Serves the methods of protocol/storage_methods.h from a FragmentStore.
class StorageServer {
 public:
  StorageServer(Runtime runtime, FragmentStore& store);

  Incarnation get_incarnation() const { return incarnation_; }

  Status listen(const Address& address) { return server_.listen(address); }
  Address get_address() const { return server_.get_address(); }
  void set_may_be_old_copy(bool may_be_old_copy) { may_be_old_copy_ = may_be_old_copy; }

 private:
  void handle_append(const rpc::IncomingMessage& request, rpc::Responder responder);
  void coalesce_wakeups() const;
  Task<Result<rpc::Reply<proto::WriteResponse>>> handle_put(
      rpc::Received<proto::PutRequest> request);
  Task<Result<proto::ClaimResponse>> handle_delete(proto::DeleteRequest request);
  Task<Result<rpc::Reply<proto::ClaimResponse>>> handle_claim(
      rpc::Received<proto::ClaimHistoryRequest> message);
  Task<Result<proto::VerifyResponse>> handle_verify(proto::VerifyRequest request);
  Task<Result<proto::ListFragmentsResponse>> handle_list(proto::ListFragmentsRequest request);
  Task<Result<proto::DiskState>> handle_get_state(proto::GetDiskStateRequest request);

  FragmentStore& store_;
  Incarnation incarnation_;
  bool may_be_old_copy_ = !store_.is_new();
  AppendHandler appends_;
  ReadHandler reads_;
  Callback wakeup_coalescer_{[this] { coalesce_wakeups(); }};
  Semaphore format_lock_{1};  // Lets the claims of many groups share one checkpoint.
  rpc::Server server_;
};

}  // namespace caldera::storage
