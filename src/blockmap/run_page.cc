#include "blockmap/run_page.h"

#include <algorithm>
#include <limits>

namespace caldera {
namespace {

constexpr uint8_t kFormatVersion = 1;

struct PageHeader {
  uint8_t format_version = kFormatVersion;
  uint8_t level = 0;
};

enum LeafColumn {
  kFirstBlock,
  kBlockCount,
  kVersion,
  kKind,
  kSession,
  kSequence,
  kObjectOffset,
  kLeafColumnCount,
};
constexpr size_t kIndexColumnCount = 2;

// Indexed by the column kKind.
constexpr std::array kStoredKinds{EntryKind::kZero, EntryKind::kChunk, EntryKind::kJournal};

size_t get_column_count(uint8_t level) { return level == 0 ? kLeafColumnCount : kIndexColumnCount; }

}  // namespace

RunPageBuilder::RunPageBuilder(uint8_t level, size_t max_size_bytes)
    : level_(level), table_(get_column_count(level), max_size_bytes - sizeof(PageHeader)) {}

RunPageBuilder RunPageBuilder::make_for_page(uint8_t level) { return {level, kBlockSize}; }

RunPageBuilder RunPageBuilder::make_for_root(uint8_t level) {
  return {level, kMaxRunRootSize - sizeof(RunRoot::leaf_page_count)};
}

bool RunPageBuilder::try_add(const MapEntry& entry) {
  CALDERA_ASSERT(level_ == 0 && entry.kind != EntryKind::kUnknown);
  const uint64_t kind = std::ranges::find(kStoredKinds, entry.kind) - kStoredKinds.begin();
  const uint64_t checksum = entry.kind == EntryKind::kJournal ? entry.checksum : 0;
  return table_.try_add_row(std::array<uint64_t, kLeafColumnCount>{
      entry.first_block, entry.block_count, entry.version.value, kind, entry.object.session.value,
      entry.object.sequence, checksum << 32 | entry.object_offset});
}

bool RunPageBuilder::try_add(const IndexEntry& entry) {
  CALDERA_ASSERT(level_ > 0);
  return table_.try_add_row(std::array{entry.first_block, entry.page_index});
}

void RunPageBuilder::append_page(std::string& output) {
  append_record(output, PageHeader{.level = level_});
  table_.finish(output);
}

Buffer RunPageBuilder::finish_page() {
  std::string page;
  page.reserve(kBlockSize);
  append_page(page);
  CALDERA_ASSERT(page.size() <= kBlockSize);
  page.resize(kBlockSize);
  return Buffer::copy_from(to_bytes(page));
}

std::string RunPageBuilder::finish_root(uint32_t leaf_page_count) {
  std::string root;
  append_record(root, leaf_page_count);
  append_page(root);
  return root;
}

Result<RunPage> RunPage::parse(ByteSpan bytes) {
  if (bytes.size() < sizeof(PageHeader)) {
    return make_error(ErrorCode::kCorrupt, "run page size={} is below its header size",
                      bytes.size());
  }
  const auto header = load_record<PageHeader>(bytes);
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "run page has format_version={}, expected {}",
                      header.format_version, kFormatVersion);
  }
  ASSIGN_OR_RETURN(const PackedTable table, PackedTable::parse(bytes.subspan(sizeof(PageHeader)),
                                                               get_column_count(header.level)));
  return RunPage(header.level, table);
}

Result<MapEntry> RunPage::get_entry(uint32_t row) const {
  const uint64_t first_block = table_.get_cell(row, kFirstBlock);
  const uint64_t block_count = table_.get_cell(row, kBlockCount);
  const uint64_t kind = table_.get_cell(row, kKind);
  const uint64_t object_offset = table_.get_cell(row, kObjectOffset);
  constexpr uint64_t kMaxField = std::numeric_limits<uint32_t>::max();
  if (block_count == 0 || block_count > kMaxField || first_block + block_count < first_block ||
      kind >= kStoredKinds.size() ||
      (object_offset > kMaxField && kStoredKinds[kind] != EntryKind::kJournal)) {
    return make_error(ErrorCode::kCorrupt,
                      "invalid run entry: first_block={} block_count={} kind={} object_offset={}",
                      first_block, block_count, kind, object_offset);
  }
  return MapEntry{
      .first_block = first_block,
      .version = Version(table_.get_cell(row, kVersion)),
      .object = {SessionId(table_.get_cell(row, kSession)), table_.get_cell(row, kSequence)},
      .object_offset = static_cast<uint32_t>(object_offset),
      .block_count = static_cast<uint32_t>(block_count),
      .checksum = static_cast<uint32_t>(object_offset >> 32),
      .kind = kStoredKinds[kind]};
}

Result<RunRoot> parse_run_root(const Run& run) {
  const ByteSpan bytes = to_bytes(run.root);
  if (bytes.size() < sizeof(uint32_t)) {
    return make_error(ErrorCode::kCorrupt, "run root size={} is below its header size",
                      bytes.size());
  }
  const auto leaf_page_count = load_record<uint32_t>(bytes);
  ASSIGN_OR_RETURN(const RunPage page, RunPage::parse(bytes.subspan(sizeof(uint32_t))));
  const bool is_leaf = page.get_level() == 0;
  if (is_leaf != (leaf_page_count == 0) || is_leaf != run.page_chunks.empty()) {
    return make_error(ErrorCode::kCorrupt,
                      "run root has level={}, leaf_page_count={} and {} page chunks",
                      page.get_level(), leaf_page_count, run.page_chunks.size());
  }
  return RunRoot{leaf_page_count, page};
}

bool is_in_run_order(const MapEntry& left, const MapEntry& right) {
  return left.first_block == right.first_block
             ? left.block_count == right.block_count && left.version > right.version
             : left.get_end_block() <= right.first_block;
}

Result<PageLocation> locate_page(const Range& range, const Run& run, uint64_t page_index) {
  uint64_t remaining_count = page_index;
  for (const ObjectId id : run.page_chunks) {
    ASSIGN_OR_RETURN(const Chunk* const chunk, range.get_chunk(id));
    if (remaining_count < chunk->block_count) {
      return PageLocation{chunk, static_cast<uint32_t>(remaining_count)};
    }
    remaining_count -= chunk->block_count;
  }
  return make_error(ErrorCode::kCorrupt, "page_index={} is past the {} pages of its run",
                    page_index, page_index - remaining_count);
}

}  // namespace caldera
