// Flipped bits and unreadable sectors, on several disks at once.
#include <algorithm>

#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr uint64_t kPageSize = kIoAlignment;
constexpr uint64_t kDiskHeaderSize = 128 * kKiB;
constexpr size_t kSearchPatternSize = 32;

enum class Region { kAnywhere, kWrittenPage, kHeader, kSuperblock, kLogEnd, kCheckpoint };

uint64_t draw_offset(Random& random, Node& node, Region region) {
  const auto draw_near = [&](Disk::Durability durability, uint64_t before, uint64_t after) {
    const uint64_t end = node.monitored_disk->get_last_write_end(durability);
    return subtract_saturating(end, before) + random.draw_below(before + after);
  };
  switch (region) {
    case Region::kHeader:
      return random.draw_below(kDiskHeaderSize);
    case Region::kSuperblock:
      return random.draw_below(2 * kPageSize);
    case Region::kLogEnd:
      return draw_near(Disk::Durability::kDurable, 4 * kPageSize, 4 * kPageSize) %
             node.disk->get_size();
    case Region::kCheckpoint:
      return draw_near(Disk::Durability::kVolatile, kPageSize, 0) / kPageSize * kPageSize +
             random.draw_below(kSearchPatternSize);
    case Region::kWrittenPage:
      if (const auto pages = node.disk->save_image().pages; !pages.empty()) {
        return draw_element(random, pages).first * kPageSize + random.draw_below(kPageSize);
      }
      break;
    case Region::kAnywhere:
      break;
  }
  return random.draw_below(node.disk->get_size());
}

// Returns the offsets on `disk` of a random part of `cell`. The log may also hold stale copies.
std::vector<uint64_t> find_cell_offsets(Random& random, const SimulatedDisk& disk,
                                        const CellLedger::Cell& cell) {
  const std::string pattern = cell.bytes.substr(
      random.draw_below(cell.bytes.size() - kSearchPatternSize), kSearchPatternSize);
  std::vector<uint64_t> offsets;
  for (const auto image = disk.save_image(); const auto& [index, page] : image.pages) {
    if (const size_t start = to_string_view(page.get_bytes()).find(pattern);
        start != std::string_view::npos) {
      offsets.push_back(index * kPageSize + start);
    }
  }
  return offsets;
}

}  // namespace

bool FaultInjector::damage_sectors() {
  const Region region = draw_one_of(
      random_, {Region::kAnywhere, Region::kWrittenPage, Region::kWrittenPage, Region::kHeader,
                Region::kSuperblock, Region::kLogEnd, Region::kCheckpoint, Region::kCheckpoint});
  NodeList nodes = draw_nodes(draw_node_with_disk().role, draw_one_of(random_, {1, 4, 100}));
  std::erase_if(nodes, [&](Node* node) {
    return !damage_sector(*node, draw_offset(random_, *node, region));
  });
  if (random_.draw_bool(0.7)) {
    cut_power(nodes);
  }
  return !nodes.empty();
}

bool FaultInjector::damage_stripe() {
  std::vector<CellLedger::Stripe> stripes = ledger_.list_stripes();
  if (stripes.empty()) {
    return false;
  }
  // Most stripes have one row.
  const auto stripe = std::ranges::max(
      {draw_element(random_, stripes), draw_element(random_, stripes),
       draw_element(random_, stripes)},
      {}, [](const CellLedger::Stripe& candidate) { return candidate.rows.size(); });
  bool is_injected = false;
  for (int count = draw_between(random_, 4, kFragmentCount); count > 0; --count) {
    const CellLedger::CellList& row = draw_element(random_, stripe.rows);
    if (row.empty()) {
      continue;
    }
    const CellLedger::Cell& cell = *draw_element(random_, row);
    Node& node = cluster_.get_node(cell.host);
    const std::vector<uint64_t> offsets = find_cell_offsets(random_, *node.disk, cell);
    is_injected |= !offsets.empty() && damage_sector(node, draw_element(random_, offsets));
  }
  return is_injected;
}

// The damage costs the chunk rows in the sector, or else the records of its log batch. Other
// structures must survive one damaged sector, so a disk gets only one outside of chunks. Format
// version 1 has one copy of them, in which only a flipped bit can be corrected.
bool FaultInjector::damage_sector(Node& node, uint64_t offset) {
  // A node rightly refuses a disk that is neither blank nor formatted. The ledger recognizes a page
  // by its content, so only before its first damage.
  if (!node.monitored_disk->is_written(0) ||
      !damaged_pages_.emplace(node.get_name(), offset / kPageSize).second) {
    return false;
  }
  const uint32_t sector_size = node.disk->get_sector_size();
  const Buffer page = node.disk->read_directly(round_down(offset, kPageSize), kPageSize);
  const auto find_chunk_cells = [&](uint32_t length) {
    return ledger_.find_page_cells(node.get_name(), to_string_view(page.get_bytes()),
                                   round_down(offset, length) % kPageSize, length);
  };
  const bool is_in_structure =
      node.monitored_disk->is_written(offset) && find_chunk_cells(kPageSize).empty();
  const bool is_unreadable = random_.draw_bool(0.5) &&
                             (!is_in_structure || get_initial_format_version() >= kFormatVersion3);
  const uint32_t length = is_unreadable ? sector_size : 1;
  CellLedger::CellList cells = find_chunk_cells(length);
  if (is_in_structure) {
    cells = ledger_.find_batch_cells(node.get_name(), node.monitored_disk->read_batch(offset));
  }
  if (!may_damage(node, cells) ||
      (is_in_structure && !damaged_structures_.insert(node.get_name()).second)) {
    return false;
  }
  cluster_.get_report().record_event("sector damaged: node={} offset={} length={} cell_count={}",
                                     node.get_name(), offset, length, cells.size());
  const auto damage = [&] {
    is_unreadable ? node.disk->make_sector_unreadable(offset) : node.disk->corrupt_byte(offset);
    ledger_.destroy_cells(cells, true);
  };
  // A metadata node reads its disk only when it starts.
  if (node.role == NodeRole::kMetadata) {
    return damage_disk(node, draw_duration(), damage);
  }
  record_damage(node);
  damage();
  return true;
}

}  // namespace caldera::simulation
