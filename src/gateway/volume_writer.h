#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "gateway/block_locks.h"
#include "gateway/volume.h"
#include "nbd/operation.h"
#include "runtime/future.h"

namespace caldera {

// Applies byte-granular modifications from a volume's connections. A modification continues when
// its connection ends, and is ordered before whatever a later connection writes.
class VolumeWriter {
 public:
  explicit VolumeWriter(Volume& volume) : volume_(volume) {}

  // Writes `data`, or zeros if it is empty. `writer_term` is the current WriterArbiter::get_term().
  void start_write(uint64_t writer_term, nbd::Operation operation, Buffer data) {
    modifications_.spawn(run_write(writer_term, std::move(operation), std::move(data)));
  }

  bool is_idle() const { return modifications_.empty(); }
  Task<> wait_until_idle() { return modifications_.join(); }

 private:
  // A modification of part of a block.
  struct Patch {
    uint32_t offset;
    uint32_t length;
    Buffer data;  // Empty for zeros.
  };

  // The patches of one block that share a read-modify-write.
  struct PatchGroup {
    std::vector<Patch> patches;
    Future<Status> result;
  };

  Task<> run_write(uint64_t writer_term, nbd::Operation operation, Buffer data);
  Future<Status> start_patch(uint64_t block, Patch patch);
  Task<> run_patches(uint64_t block, std::shared_ptr<PatchGroup> group);
  Task<> run_block_write(uint64_t first_block, uint64_t end_block, Buffer data,
                         Future<Status> result);

  Volume& volume_;
  uint64_t writer_term_ = 0;
  BlockLocks locks_;
  HashMap<uint64_t, std::shared_ptr<PatchGroup>> open_patch_groups_;
  TaskScope modifications_;
};

}  // namespace caldera
