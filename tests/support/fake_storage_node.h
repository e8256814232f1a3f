#pragma once

#include <map>

#include "protocol/storage_methods.h"
#include "rpc/server.h"
#include "support/simulator.h"

namespace caldera {

// Serves the storage methods from memory. Its public state survives crashes of its process, and
// tests may change it at any time.
class FakeStorageNode {
 public:
  FakeStorageNode(Process& host_process, NodeId node_id, uint64_t capacity);

  proto::NodeSpace get_space() const;

  Process& process;
  const NodeId id;
  uint64_t capacity_bytes;
  std::map<FragmentId, std::string> fragments;
  Duration delay{};              // Added to each read, put and append.
  Duration read_service_time{};  // Reads wait for each other, and each takes this long.
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  std::vector<FragmentId> verified_fragments;  // Every fragment that a Verify has named.

 private:
  using RawReplyTask = Task<Result<rpc::Reply<std::string>>>;
  using RawHandler = RawReplyTask (FakeStorageNode::*)(rpc::Received<std::string>);

  std::unique_ptr<rpc::Server> create_server(Runtime runtime);
  Status check_space(uint64_t length) const;

  Task<> run_raw_handler(RawHandler handler, rpc::Received<std::string> request,
                         rpc::Responder responder);
  RawReplyTask handle_append(rpc::Received<std::string> request);
  Task<Result<rpc::Reply<proto::WriteResponse>>> handle_put(
      rpc::Received<proto::PutRequest> request);
  RawReplyTask handle_read(rpc::Received<std::string> request);
  Task<Result<proto::VerifyResponse>> handle_verify(proto::VerifyRequest request);

  Instant last_read_end_time_ = Instant::min();
  std::map<FragmentId, uint32_t> fragment_seeds_;  // Of the chunk fragments.
};

}  // namespace caldera
