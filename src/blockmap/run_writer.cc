#include "blockmap/run_writer.h"

#include <algorithm>

#include "chunk/source_list.h"

namespace caldera {

RunWriter::RunWriter(ChunkWriter& writer, Session& session, proto::SpaceClass space_class,
                     uint32_t pages_per_chunk)
    : writer_(writer),
      session_(session),
      space_class_(space_class),
      pages_per_chunk_(pages_per_chunk) {}

Task<Status> RunWriter::add_entries(std::span<const MapEntry> entries) {
  for (const MapEntry& entry : entries) {
    add_entry(entry);
  }
  return write_pages(pages_per_chunk_);
}

Task<Result<WrittenRun>> RunWriter::finish(Version base_version, Version last_version) {
  CALDERA_ASSERT(last_entry_.has_value());
  output_.run.base_version = base_version;
  output_.run.last_version = last_version;
  output_.run.root = build_root();
  CO_RETURN_IF_ERROR(co_await write_pages(1));
  co_return std::move(output_);
}

void RunWriter::add_entry(const MapEntry& entry) {
  CALDERA_ASSERT(entry.block_count > 0 && (!last_entry_ || is_in_run_order(*last_entry_, entry)));
  if (root_leaf_ && !root_leaf_->try_add(entry)) {
    root_leaf_.reset();
  }
  while (!leaf_.try_add(entry)) {
    add_page(leaf_);
  }
  const bool starts_group = !last_entry_ || last_entry_->first_block != entry.first_block;
  if (starts_group && (leaf_index_.empty() || leaf_index_.back().page_index != page_count_)) {
    leaf_index_.push_back({entry.first_block, page_count_});
  }
  last_entry_ = entry;
  ++output_.run.entry_count;
}

void RunWriter::add_page(RunPageBuilder& builder) {
  unwritten_pages_.push_back(builder.finish_page());
  ++page_count_;
}

std::string RunWriter::build_root() {
  if (root_leaf_) {
    return root_leaf_->finish_root(0);
  }
  add_page(leaf_);
  const uint32_t leaf_page_count = page_count_;
  std::vector<IndexEntry> children = std::move(leaf_index_);
  for (uint8_t level = 1;; ++level) {
    auto root = RunPageBuilder::make_for_root(level);
    if (std::ranges::all_of(children,
                            [&](const IndexEntry& child) { return root.try_add(child); })) {
      return root.finish_root(leaf_page_count);
    }
    children = add_index_level(level, children);
  }
}

std::vector<IndexEntry> RunWriter::add_index_level(uint8_t level,
                                                   std::span<const IndexEntry> children) {
  auto page = RunPageBuilder::make_for_page(level);
  std::vector<IndexEntry> parents = {{children.front().first_block, page_count_}};
  for (const IndexEntry& child : children) {
    while (!page.try_add(child)) {
      add_page(page);
      parents.push_back({child.first_block, page_count_});
    }
  }
  add_page(page);
  return parents;
}

Task<Status> RunWriter::write_pages(size_t min_page_count) {
  while (unwritten_pages_.size() >= min_page_count) {
    const auto begin = unwritten_pages_.begin();
    const auto end = begin + std::min<size_t>(unwritten_pages_.size(), pages_per_chunk_);
    const auto list_sources = [&](SourceList& sources) { sources.add_content({begin, end}); };
    CO_ASSIGN_OR_RETURN(
        WrittenChunk written,
        co_await writer_.write_chunk(session_, {begin, end}, space_class_, list_sources));
    unwritten_pages_.erase(begin, end);
    output_.run.page_chunks.push_back(written.chunk.id);
    output_.page_chunks.push_back(std::move(written));
  }
  co_return Status();
}

}  // namespace caldera
