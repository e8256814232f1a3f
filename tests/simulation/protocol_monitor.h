#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>

#include "base/hash_map.h"
#include "protocol/incarnation.h"
#include "protocol/map_types.h"
#include "protocol/shard.pb.h"
#include "protocol/storage.pb.h"
#include "simulation/monitored_network.h"
#include "simulation/report.h"

namespace caldera::simulation {

// Checks invariants on the RPC traffic between nodes, independently of the nodes' own state:
// - I1 and P5: a request to reference a stripe is sent only after 11 distinct hosts have reported
//   its 11 fragments as durable.
// - I3: a fragment name is sent to one node only.
// - I4 and P3: a commit that is sent after a later epoch of its map was opened does not apply.
// - A holder commits nothing to a segment that its destage releases.
// - No edit references a new chunk that lost a fragment long before the edit was sent.
// - An edit references a new fragment of a replaced incarnation only after reading it again.
// It also counts the calls of the storage and shard methods, by result.
class ProtocolMonitor {
 public:
  ProtocolMonitor(Report& report, const Simulator& simulator)
      : report_(report), simulator_(simulator) {}

  // Returns the function to call with the response, or an empty one.
  ResponseObserver observe_request(const Request& request);

  // Records that `host` has lost every fragment that it has reported as durable.
  void record_erasure(std::string_view host);

  // Records that `host` has a disk image of `image_time`, with the fragments that were erased
  // since. If `is_substitute`, they count as erased again from record_disk_return() on.
  void record_old_image(std::string_view host, Instant image_time, bool is_substitute);
  void record_disk_return(std::string_view host);

  // Returns the last host that answered a commit, which probably leads a shard, or "".
  const std::string& get_last_commit_host() const { return last_commit_host_; }

  // `observer` gets the host that has answered a destage or a compaction of the map of the last
  // applied commit. It runs in the process that sent the edit.
  using EditObserver = std::function<void(const std::string& host)>;
  void set_edit_observer(EditObserver observer) { edit_observer_ = std::move(observer); }

  uint64_t get_commit_response_count() const { return commit_response_count_; }

 private:
  struct Fragment {
    NodeId node;
    std::string host;
    uint64_t durable_length = 0;
    Instant erasure_time = Instant::max();
    Instant reference_time = Instant::max();  // When the first request to reference it was sent.
    Incarnation incarnation = 0;              // Of its put.
    Instant put_time = Instant::max();
    bool is_referenced = false;  // By a request.
    bool needs_verification = false;
    bool is_only_on_substitute = false;
  };

  struct FragmentEnd {
    FragmentId fragment;
    uint64_t length;
  };

  // Returns the function to call with a successful response, or an empty one.
  std::function<void(std::string_view body)> create_response_check(const Request& request);

  // Returns the lengths that the fragments have if the request succeeds.
  std::vector<FragmentEnd> check_request(const Request& request);
  void record_target(const FragmentId& id, NodeId node, std::string_view host);
  void check_segment_retained(const proto::CommitRequest& request, const proto::MapCommit& commit);
  void check_commit_response(const proto::CommitResponse& response,
                             const std::vector<int>& fenced_indexes);
  std::vector<int> find_fenced_commits(const proto::CommitRequest& request);
  void record_epoch(uint32_t shard, const proto::OpenAttachmentResponse& response);
  void check_stripe(ShardId shard, const Chunk& stripe, uint64_t length);

  // Returns a fragment of the edit `request` that was erased long before its first reference.
  std::optional<FragmentId> find_erased_fragment(const Request& request);
  // Returns the fragments of the edit `request` that need a verification.
  std::vector<FragmentId> list_unverified_fragments(const Request& request);
  std::function<void(std::string_view body)> observe_announcement(const Request& request);

  Report& report_;
  const Simulator& simulator_;
  std::string last_commit_host_;
  std::pair<uint32_t, uint64_t> last_written_map_;  // The shard and the map.
  EditObserver edit_observer_;
  uint64_t commit_response_count_ = 0;
  HashMap<FragmentId, Fragment> fragments_;
  // The last accepted announcement, and when it was sent.
  std::map<std::pair<ShardId, NodeId>, std::pair<Incarnation, Instant>> announcements_;
  // By shard and map.
  std::map<std::tuple<uint32_t, uint64_t>, uint64_t> opened_epochs_;
  // By shard, session, map and epoch. A worker may destage in the epoch of a revoked holder.
  std::map<std::tuple<uint32_t, uint64_t, uint64_t, uint64_t>, uint64_t> destaged_versions_;
  // By shard, session and sequence.
  std::map<std::tuple<uint32_t, uint64_t, uint64_t>, uint64_t> segment_last_versions_;
};

}  // namespace caldera::simulation
