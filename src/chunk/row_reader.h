// Foreground reads of blocks from the data fragments that hold them. While a node answers in time
// with intact rows, a read costs no coroutine, allocation or timer. Otherwise BlockReader takes
// over.
#pragma once

#include <memory>
#include <optional>

#include "chunk/block_reader.h"
#include "runtime/lazy_timer.h"

namespace caldera {

class RowReader;
struct NodeReadQueue;

// A read of blocks that are in one fragment of a chunk. The caller derives from it, and may reuse
// it after its completion. Destruction cancels it.
class RowRead : public ListHook, private rpc::Call {
 public:
  ~RowRead() override { release_slot(); }

  // With `separates_blocks`, no block of the result is a slice of a larger allocation.
  void reset_request(ShardId shard, std::shared_ptr<const Chunk> chunk, bool separates_blocks);

  // Blocks are added in ascending order. Returns false if `block` needs another read, which the
  // first one never does.
  bool try_add_block(uint32_t block);

  NodeId get_node() const { return request_.get_node(fragment_index_); }

 private:
  friend class RowReader;

  // Receives one verified Buffer for each block, or the error of BlockReader::read_chunk(). It may
  // run inside RowReader::start_read(), and must not destroy or restart this object.
  virtual void handle_blocks(Result<std::span<Buffer>> blocks) = 0;

  Buffer allocate_payload(size_t size) override;
  void handle_reply(const Result<rpc::IncomingMessage>& reply) override;
  Task<> run_fallback(bool is_hedge);
  void finish_read(Result<std::span<Buffer>> blocks);
  void release_slot();

  RowReader* reader_ = nullptr;
  NodeReadQueue* active_queue_ = nullptr;  // Set from the end of its wait to its completion.
  std::shared_ptr<const Chunk> chunk_;
  StripeRequest request_;
  uint32_t fragment_index_ = 0;
  bool is_inside_chunk_ = true;
  bool separates_blocks_ = false;
  Instant send_time_;
  Instant wait_start_time_;  // A hedge that is refused restarts the wait.
  TaskScope fallback_;
};

// The reads of the blocks on one node.
struct NodeReadQueue {
  explicit NodeReadQueue(RowReader& reader);

  std::optional<rpc::Channel> channel;  // Absent while the node is unknown.
  std::optional<uint64_t> view_count;   // From which `channel` has its address.
  size_t active_count = 0;
  IntrusiveList<RowRead> waiting_reads;
  Scheduler& scheduler = Scheduler::get_current();
  Callback start_callback;
};

class RowReader {
 public:
  // Includes reconstructions. Further reads wait here, where they are not hedged: in an overloaded
  // disk's queue, latencies vary so much that healthy nodes would appear late.
  static constexpr size_t kMaxReadsPerNode = 32;

  RowReader(ClusterClient& cluster, BlockReader& blocks)
      : cluster_(cluster), blocks_(blocks), stripes_(blocks.get_stripe_reader()) {}

  // See rpc::OutgoingMessage::send_deadline.
  void start_read(RowRead& read, Instant send_deadline);

 private:
  friend class RowRead;
  friend struct NodeReadQueue;

  NodeReadQueue& get_queue(NodeId node);
  void start_waiting_reads(NodeReadQueue& queue);
  void send_request(RowRead& read, NodeReadQueue& queue, Instant send_deadline);
  Instant get_hedge_time(const RowRead& read);
  void hedge_late_reads();

  ClusterClient& cluster_;
  BlockReader& blocks_;
  StripeReader& stripes_;
  HashMap<NodeId, std::unique_ptr<NodeReadQueue>> queues_;
  IntrusiveList<RowRead> unhedged_reads_;
  LazyTimer hedge_timer_{[this] { hedge_late_reads(); }};
};

}  // namespace caldera
