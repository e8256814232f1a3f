#pragma once

#include <optional>
#include <span>
#include <vector>

#include "blockmap/run_page.h"
#include "chunk/chunk_writer.h"

namespace caldera {

struct WrittenRun {
  Run run;
  std::vector<WrittenChunk> page_chunks;
};

// Builds a run from a stream of kZero and kChunk entries, in bounded memory.
//
// Entries arrive in run order: by first block, then by descending version. Any two entries cover
// either the same blocks, with different versions, or disjoint blocks.
class RunWriter {
 public:
  static constexpr uint32_t kDefaultPagesPerChunk = 8 * kMiB / kBlockSize;

  RunWriter(ChunkWriter& writer, Session& session, proto::SpaceClass space_class,
            uint32_t pages_per_chunk = kDefaultPagesPerChunk);

  uint64_t get_entry_count() const { return output_.run.entry_count; }

  // Fails as ChunkWriter::write_chunk() does.
  Task<Status> add_entries(std::span<const MapEntry> entries);

  // Requires at least one entry, and that all versions are in (base_version, last_version].
  Task<Result<WrittenRun>> finish(Version base_version, Version last_version);

 private:
  void add_entry(const MapEntry& entry);
  void add_page(RunPageBuilder& builder);
  std::string build_root();
  std::vector<IndexEntry> add_index_level(uint8_t level, std::span<const IndexEntry> children);
  Task<Status> write_pages(size_t min_page_count);

  ChunkWriter& writer_;
  Session& session_;
  proto::SpaceClass space_class_;
  uint32_t pages_per_chunk_;
  WrittenRun output_;
  // Holds all entries while they fit in the root.
  std::optional<RunPageBuilder> root_leaf_ = RunPageBuilder::make_for_root(0);
  RunPageBuilder leaf_ = RunPageBuilder::make_for_page(0);
  std::optional<MapEntry> last_entry_;
  std::vector<IndexEntry> leaf_index_;
  std::vector<Buffer> unwritten_pages_;
  uint32_t page_count_ = 0;
};

}  // namespace caldera
