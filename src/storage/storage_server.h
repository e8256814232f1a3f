#pragma once

#include "rpc/server.h"
#include "runtime/semaphore.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Serves the methods of protocol/storage_methods.h from a FragmentStore.
class StorageServer {
 public:
  StorageServer(Runtime runtime, FragmentStore& store);

  Status listen(const Address& address) { return server_.listen(address); }
  Address get_address() const { return server_.get_address(); }
  void set_may_be_old_copy(bool may_be_old_copy) { may_be_old_copy_ = may_be_old_copy; }

 private:
  template <typename Response>
  using ReplyTask = Task<Result<rpc::Reply<Response>>>;

  ReplyTask<proto::WriteResponse> handle_append(rpc::Received<proto::AppendRequest> request);
  ReplyTask<proto::WriteResponse> handle_put(rpc::Received<proto::PutRequest> request);
  ReplyTask<proto::Empty> handle_read(rpc::Received<proto::ReadRequest> request);
  Task<Result<proto::ClaimResponse>> handle_delete(proto::DeleteRequest request);
  Task<Result<proto::ClaimResponse>> handle_claim(proto::ClaimHistoryRequest request);
  Task<Result<proto::VerifyResponse>> handle_verify(proto::VerifyRequest request);
  Task<Result<proto::ListFragmentsResponse>> handle_list(proto::ListFragmentsRequest request);

  Status check_node(uint32_t requested_node) const;
  bool is_for_former_identity(const proto::ReadRequest& request) const;
  rpc::Reply<proto::WriteResponse> make_write_reply() const;

  FragmentStore& store_;
  bool may_be_old_copy_ = !store_.is_new();
  Semaphore foreground_read_bytes_;
  Semaphore background_read_bytes_;
  Semaphore format_lock_{1};  // Lets the claims of many groups share one checkpoint.
  rpc::Server server_;
};

}  // namespace caldera::storage
