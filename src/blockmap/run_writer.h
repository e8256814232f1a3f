#pragma once

#include <memory>
#include <span>
#include <vector>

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
  RunWriter(ChunkWriter& writer, Session& session, proto::SpaceClass space_class);
  ~RunWriter();

  // Fails as ChunkWriter::write_chunk() does.
  Task<Status> add_entries(std::span<const MapEntry> entries);

  // Requires at least one entry, and that all versions are in (base_version, last_version].
  Task<Result<WrittenRun>> finish(Version base_version, Version last_version);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace caldera
