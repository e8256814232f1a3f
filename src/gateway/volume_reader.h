#pragma once

#include <list>
#include <vector>

#include "blockmap/map_read.h"
#include "blockmap/read_ahead.h"
#include "gateway/busy_poller.h"
#include "gateway/epoch_confirmation.h"
#include "nbd/operation.h"
#include "protocol/export_name.h"

namespace caldera {

class Volume;

// Serves the reads of one connection. The first attempt is a pooled MapRead, concurrent with an
// EpochConfirmation. Volume::read_blocks() takes over if either fails, or if the read must wait for
// a lease. Destruction cancels all reads.
class VolumeReader {
 public:
  class Read;
  using ReadList = std::list<Read>;

  class Read final : public MapRead {
   public:
    VolumeReader* reader = nullptr;
    ReadList::iterator position;
    nbd::Operation operation;
    EpochConfirmation confirmation;

   private:
    void handle_completion(Result<BufferChain> blocks) override;
    Instant get_send_deadline(NodeId node) const override;
  };

  // What the readers of one thread share.
  struct Context {
    explicit Context(MapContext& maps) : read_ahead(maps) {}

    ReadAhead read_ahead;
    ReadList free_reads;  // The most recently used first.
    BusyPoller poller;
    // As of the poller's last event.
    const VolumeReader* last_reader = nullptr;
    uint64_t last_tail_entry_count = 0;
  };

  VolumeReader(Volume& volume, ClientId client, uint64_t block_count)
      : volume_(volume), client_(client), block_count_(block_count) {}

  void set_block_count(uint64_t block_count) { block_count_ = block_count; }

  void start_read(nbd::Operation operation);

 private:
  struct FetchedRead {
    nbd::Operation operation;
    EpochConfirmation confirmation;
    BufferChain blocks;
  };

  void complete_if_confirmed(FetchedRead read);
  Task<> complete_unconfirmed_reads();
  void update_poller();
  Task<> read_from_window(nbd::Operation operation);
  Task<> read_with_retries(nbd::Operation operation);

  Volume& volume_;
  ClientId client_;
  uint64_t block_count_;
  ReadList reads_;
  ScanState scan_;
  TaskScope tasks_;
  std::vector<FetchedRead> unconfirmed_reads_;
  TaskScope completions_;
};

}  // namespace caldera
