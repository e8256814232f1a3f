#include "blockmap/background_fetcher.h"

#include "base/counters.h"

namespace caldera {
namespace {

const Counter kBackgroundFetches("background_fetches");

// It copies the blocks, because their Buffers must stay on the thread of `io`.
Task<Status> fetch_into(ObjectIo& io, std::span<const Location> locations, ReadPriority priority,
                        MutableByteSpan output) {
  BlockFetcher fetcher(io.reader);
  CO_ASSIGN_OR_RETURN(const BufferChain blocks, co_await fetcher.fetch_blocks(locations, priority));
  CALDERA_ASSERT(blocks.size() * kBlockSize == output.size());
  for (const Buffer& block : blocks) {
    copy_bytes(block.get_bytes(), output);
    output = output.subspan(kBlockSize);
  }
  co_return Status();
}

}  // namespace

Task<Result<BufferChain>> BackgroundFetcher::fetch_blocks(std::span<const Location> locations,
                                                          ReadPriority priority) {
  const Future<Result<BufferChain>> result;
  fetches_.spawn(run_fetch(locations, priority, result));
  return result.wait();
}

// `locations` are valid only until the first suspension.
Task<> BackgroundFetcher::run_fetch(std::span<const Location> locations, ReadPriority priority,
                                    Future<Result<BufferChain>> result) {
  BufferChain blocks;
  std::vector<Location> stored_locations;  // None of them holds a Buffer.
  size_t stored_block_count = 0;
  for (const Location& location : locations) {
    const Buffer& resident_block = local_.get_resident_block(location);
    blocks.insert(blocks.end(), location.entry.block_count, resident_block);
    if (resident_block.empty()) {
      stored_locations.push_back(location);
      stored_block_count += location.entry.block_count;
    }
  }
  const Buffer data = Buffer::allocate(stored_block_count * kBlockSize);
  if (!data.empty()) {
    kBackgroundFetches.add();
    const IoJob job = [&](ObjectIo& io) {
      return fetch_into(io, stored_locations, priority, data.get_bytes());
    };
    if (Status status = co_await run_job_(job); !status) {
      result.set_value(std::unexpected(std::move(status).error()));
      co_return;
    }
  }
  for (size_t index = 0; Buffer & block : blocks) {
    if (block.empty()) {
      block = data.get_slice(index++ * kBlockSize, kBlockSize);
    }
  }
  result.set_value(std::move(blocks));
}

}  // namespace caldera
