// Parses the input as a page of a run, decodes its rows, and searches it.
#include "blockmap/run_search.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caldera;
  const ByteSpan bytes = std::as_bytes(std::span(data, size));
  (void)parse_run_root({.root = std::string(to_string_view(bytes))});
  const Result<RunPage> page = RunPage::parse(bytes);
  if (!page) {
    return 0;
  }
  for (uint32_t row = 0; page->get_level() == 0 && row < page->get_row_count(); ++row) {
    (void)page->get_entry(row);
  }
  const uint64_t first_block = page->get_first_block(page->get_row_count() / 2) & (UINT64_MAX >> 1);
  if (const auto filter = LeafFilter::build_from_leaf(*page)) {
    (void)filter->find_next_block(first_block);
  }
  RunSearch search(Version(UINT64_MAX), first_block, first_block + 1000);
  if (search.visit_root({.leaf_page_count = 2, .page = *page})) {
    uint64_t position = first_block;
    for (const MapEntry& entry : search.take_entries()) {
      CALDERA_ASSERT(entry.first_block >= position && entry.block_count > 0);
      position = entry.get_end_block();
    }
  }
  return 0;
}
