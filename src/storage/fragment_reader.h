#pragma once

#include <functional>
#include <span>

#include "storage/store_state.h"

namespace caldera::storage {

// Checks `ranges` against `fragment_length`, which is 0 for an absent fragment. Fails with
// kInvalidArgument or kNotFound.
Status validate_ranges(const FragmentId& id, uint32_t fragment_length,
                       std::span<const ByteRange> ranges);

// Checks the concatenated `data` of segment extents. Fails with kCorrupt.
Status verify_extents(std::span<const LocatedExtent> extents, ByteSpan data);

// Checks whole rows of a chunk fragment. Fails with kCorrupt.
Status verify_rows(const FragmentId& id, ByteSpan rows, uint32_t seed, uint32_t first_row_index);

// Reads fragments, coalescing ranges that lie close together on the disk.
class FragmentReader {
 public:
  explicit FragmentReader(StoreState& state) : state_(state) {}

  // Returns the concatenation of `ranges`, whose offsets must not decrease. Verifies a segment's
  // data, but not a chunk's. Fails with kInvalidArgument, kNotFound, kCorrupt or kIo.
  Task<Result<BufferChain>> read_fragment(FragmentId id, std::span<const ByteRange> ranges,
                                          IoPriority priority);

  // As read_fragment(), for a fragment that may be damaged. Verifies nothing, and returns zeros for
  // unreadable sectors and for everything from the first byte past the fragment's end.
  Task<Result<BufferChain>> salvage_fragment(FragmentId id, std::span<const ByteRange> ranges,
                                             IoPriority priority);

  // Checks every checksum of a fragment. Fails with kNotFound, kCorrupt or kIo.
  Task<Status> verify_fragment(FragmentId id);

  // Returns the concatenated, unverified data of `extents`. Fails with kNotFound if one of their
  // zones has been released.
  Task<Result<Buffer>> read_log_extents(std::span<const LocatedExtent> extents,
                                        IoPriority priority);

 private:
  struct Range {
    uint64_t offset = 0;
    uint32_t length = 0;
  };

  // Consecutive Ranges that are read together.
  struct Transfer {
    Range range;
    std::span<const Range> members;
  };

  using ReadFunction = std::function<Task<Result<Buffer>>(Range)>;
  using ConsumeFunction = std::function<void(Buffer)>;

  Task<Result<BufferChain>> read_chunk(FragmentId id, ChunkFragment chunk,
                                       std::span<const ByteRange> ranges, IoPriority priority);
  Task<Result<BufferChain>> read_segment(FragmentId id, std::span<const ByteRange> ranges,
                                         IoPriority priority);

  std::vector<Range> split_ranges(std::span<const ByteRange> ranges) const;

  // Passes the data of each of `ranges` to `consume`, in order.
  Task<Status> read_ranges(std::span<const Range> ranges, IoPriority priority, ReadFunction read,
                           ConsumeFunction consume);
  Transfer plan_transfer(std::span<const Range> ranges) const;
  Task<Result<Buffer>> run_transfer(Range range, IoPriority priority, const ReadFunction& read);
  wal::ReadExtentsFunction get_read_function() const;

  StoreState& state_;
  bool is_salvaging_ = false;
};

}  // namespace caldera::storage
