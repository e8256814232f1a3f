#pragma once

#include <functional>
#include <string>

#include "base/hash_map.h"
#include "protocol/map_types.h"
#include "protocol/shard.pb.h"
#include "protocol/storage.pb.h"
#include "simulation/report.h"

namespace caldera::simulation {

// Checks invariants on the RPC traffic between nodes, independently of the nodes' own state:
// - I1 and P5: a request to reference a stripe is sent only after 11 distinct hosts have reported
//   its 11 fragments as durable.
// - I3: a fragment name is sent to one node only.
// It also counts the calls of the storage and shard methods, by result.
class ProtocolMonitor {
 public:
  struct Request {
    std::string_view host;  // Of the server.
    uint16_t method_id;
    std::string_view body;
    uint32_t payload_size;
  };

  using ResponseObserver = std::function<void(const Result<std::string_view>& body)>;

  explicit ProtocolMonitor(Report& report) : report_(report) {}

  // Returns the function to call with the response, or an empty one.
  ResponseObserver observe_request(const Request& request);

 private:
  struct Fragment {
    NodeId node;
    std::string host;
    uint64_t durable_length = 0;
  };

  struct FragmentEnd {
    FragmentId fragment;
    uint64_t length;
  };

  // Returns the lengths that the fragments have if the request succeeds.
  std::vector<FragmentEnd> check_request(const Request& request);
  void record_target(const FragmentId& id, NodeId node, std::string_view host);
  void check_commit(const proto::CommitRequest& request);
  void check_chunk(ShardId shard, const proto::Chunk& message);
  void check_stripe(ShardId shard, const Chunk& stripe, uint64_t length);

  Report& report_;
  HashMap<FragmentId, Fragment> fragments_;
};

}  // namespace caldera::simulation
