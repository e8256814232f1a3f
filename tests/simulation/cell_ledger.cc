#include "simulation/cell_ledger.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "protocol/storage_messages.h"

namespace caldera::simulation {
namespace {

using Cell = CellLedger::Cell;
using CellList = CellLedger::CellList;

// Whether a shard may reference `cell`, now or later.
bool is_live(const Cell& cell) {
  return !cell.is_released &&
         (cell.durable_time != CellLedger::kNever || cell.pending_write_count > 0);
}

bool lacks_data_cells(const CellList& row, const std::function<bool(const Cell&)>& is_absent) {
  return count_fragment_indexes(row, [&](const Cell& cell) {
           return is_live(cell) && is_absent(cell);
         }) > kParityFragmentCount;
}

// Whether `batch` holds `id`, whole or in a group of pack_extents().
bool contains_name(std::string_view batch, const FragmentId& id) {
  constexpr size_t kGroupHeaderSize = 32;
  constexpr size_t kPackedExtentSize = 16;
  std::string group_name;
  pack_extents({{{id}}}, group_name);
  group_name.resize(sizeof(id));
  std::vector<AppendExtent> extents;
  for (size_t offset = batch.find(group_name);
       offset != std::string_view::npos && offset + kGroupHeaderSize <= batch.size();
       offset = batch.find(group_name, offset + 1)) {
    const auto extent_count = load_record<uint32_t>(to_bytes(batch.substr(offset + sizeof(id))));
    const auto group = batch.substr(offset, kGroupHeaderSize + extent_count * kPackedExtentSize);
    if (unpack_extents(to_bytes(group), extents) &&
        std::ranges::count(extents, id, &AppendExtent::fragment) > 0) {
      return true;
    }
  }
  return batch.contains(to_string_view(get_record_bytes(id)));
}

}  // namespace

uint32_t count_fragment_indexes(const CellList& row,
                                const std::function<bool(const Cell&)>& predicate) {
  uint32_t mask = 0;
  for (const Cell* cell : row) {
    mask |= predicate(*cell) ? 1U << cell->fragment_index : 0;
  }
  return std::popcount(mask);
}

CellList CellLedger::begin_append(std::string_view host, const FragmentId& id, uint32_t offset,
                                  std::string_view data) {
  return begin_write(host, id, stripes_[{id.shard, id.object}], offset / kCellSize, data);
}

// The seed identifies the chunk of a replacement. If no fragment of that chunk was sent yet, its
// name is an earlier one of the same session.
CellList CellLedger::begin_put(std::string_view host, const FragmentId& id, uint32_t seed,
                               std::string_view data) {
  ObjectId chunk = id.object;
  const auto is_matching = [&] { return compute_fragment_seed(id.shard, chunk, id.index) == seed; };
  if (const auto known = chunks_by_seed_.find({id.shard, id.index, seed});
      !is_matching() && known != chunks_by_seed_.end()) {
    chunk = known->second;
  }
  for (; !is_matching(); --chunk.sequence) {
    CALDERA_ASSERT(chunk.sequence > 0);
  }
  Stripe& stripe = stripes_[{id.shard, chunk}];
  if (!std::exchange(stripe.is_chunk, true)) {
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      chunks_by_seed_[{id.shard, index, compute_fragment_seed(id.shard, chunk, index)}] = chunk;
    }
  }
  return begin_write(host, id, stripe, 0, data);
}

CellList CellLedger::begin_write(std::string_view host, const FragmentId& id, Stripe& stripe,
                                 uint32_t first_row, std::string_view data) {
  Fragment& fragment = fragments_[id];
  if (std::exchange(fragment.stripe, &stripe) == nullptr) {
    copies_[{&stripe, id.index}].push_back(&fragment);
  }
  const uint32_t cell_size = stripe.is_chunk ? kRowSize : kCellSize;
  const Instant now = simulator_.get_time();
  CellList cells;
  for (uint32_t row = first_row; !data.empty(); ++row, data.remove_prefix(cell_size)) {
    const auto [position, is_new] = fragment.cells.try_emplace(row);
    Cell& cell = position->second;
    if (is_new) {
      stripe.rows.resize(std::max<size_t>(stripe.rows.size(), row + 1));
      stripe.rows[row].push_back(&cell);
    }
    if (!is_live(cell) && !cell.is_released) {
      cell = {std::string(host), id.index, std::string(data.substr(0, cell_size))};
    }
    if (unreliable_hosts_.contains(host)) {
      cell.destruction_time = now;
      cell.is_damage_latent = true;
    }
    ++cell.pending_write_count;
    cells.push_back(&cell);
  }
  return cells;
}

void CellLedger::end_write(const CellList& cells, bool is_durable) {
  for (Cell* cell : cells) {
    --cell->pending_write_count;
    if (is_durable) {
      cell->durable_time = std::min(cell->durable_time, simulator_.get_time());
    }
  }
}

void CellLedger::record_reference(const FragmentId& id, uint64_t length) {
  Fragment& fragment = fragments_.at(id);
  for (auto& [row, cell] : fragment.cells) {
    if (row * cell.bytes.size() < length) {
      cell.reference_time = std::min(cell.reference_time, simulator_.get_time());
    }
  }
  for (Fragment* copy : copies_[{fragment.stripe, id.index}]) {
    if (copy == &fragment) {
      break;
    }
    release_fragment(*copy);
  }
}

void CellLedger::record_garbage(const FragmentId& id) {
  const auto position = fragments_.find(id);
  if (position == fragments_.end()) {
    return;
  }
  release_fragment(position->second);
  Stripe& stripe = *position->second.stripe;
  stripe.is_released |= std::ranges::none_of(stripe.rows.front(), [&](const Cell* cell) {
    return cell->fragment_index == id.index && is_live(*cell);
  });
}

void CellLedger::release_fragment(Fragment& fragment) {
  for (Cell& cell : std::views::values(fragment.cells)) {
    cell.is_released = true;
  }
}

std::vector<CellLedger::Stripe> CellLedger::list_stripes() const {
  std::vector<Stripe> stripes;
  for (const Stripe& stripe : std::views::values(stripes_)) {
    if (!stripe.is_released) {
      for (CellList& row : stripes.emplace_back(stripe).rows) {
        std::erase_if(row, [](const Cell* cell) { return !is_live(*cell); });
      }
    }
  }
  return stripes;
}

CellList CellLedger::list_host_cells(std::string_view host, Instant image_time) const {
  CellList cells;
  for (const Stripe& stripe : list_stripes()) {
    std::ranges::copy_if(
        std::views::join(stripe.rows), std::back_inserter(cells),
        [&](const Cell* cell) { return cell->host == host && cell->durable_time >= image_time; });
  }
  return cells;
}

// A chunk fragment starts on a page boundary, and is padded with zeros.
CellList CellLedger::find_page_cells(std::string_view host, std::string_view page, uint32_t offset,
                                     uint32_t length) {
  CellList cells;
  for (Fragment& fragment : std::views::values(fragments_)) {
    if (!fragment.stripe->is_chunk || !fragment.is_stored_on(host)) {
      continue;
    }
    std::string bytes;
    for (const Cell& cell : std::views::values(fragment.cells)) {
      bytes += cell.bytes;
    }
    bytes.resize(round_up(bytes.size(), page.size()));
    for (size_t start = 0; start < bytes.size(); start += page.size()) {
      if (std::string_view(bytes).substr(start, page.size()) != page) {
        continue;
      }
      for (auto& [row, cell] : fragment.cells) {
        if (row >= (start + offset) / kRowSize && row <= (start + offset + length - 1) / kRowSize) {
          cells.push_back(&cell);
        }
      }
    }
  }
  return cells;
}

// A batch names each fragment that it creates, extends or moves.
CellList CellLedger::find_batch_cells(std::string_view host, std::string_view batch) {
  CellList cells;
  for (auto& [id, fragment] : fragments_) {
    if (!fragment.is_stored_on(host) || !contains_name(batch, id)) {
      continue;
    }
    for (Cell& cell : std::views::values(fragment.cells)) {
      if (fragment.stripe->is_chunk || batch.contains(cell.bytes)) {
        cells.push_back(&cell);
      }
    }
  }
  return cells;
}

bool CellLedger::has_commit_since(Instant time) const {
  return std::ranges::any_of(std::views::values(fragments_), [&](const Fragment& fragment) {
    const Cell& cell = fragment.cells.rbegin()->second;
    return cell.durable_time > time && cell.reference_time != kNever;
  });
}

bool CellLedger::is_recoverable_without(const CellList& cells) const {
  const std::set<const Cell*> destroyed(cells.begin(), cells.end());
  const std::vector<Stripe> stripes = list_stripes();
  return std::ranges::none_of(stripes | std::views::transform(&Stripe::rows) | std::views::join,
                              [&](const CellList& row) {
                                return lacks_data_cells(row, [&](const Cell& cell) {
                                  return cell.is_destroyed() || destroyed.contains(&cell);
                                });
                              });
}

void CellLedger::destroy_cells(const CellList& cells, bool is_latent) {
  for (Cell* cell : cells) {
    if (!cell->is_destroyed() || cell->is_damage_latent) {
      cell->destruction_time = simulator_.get_time();
      cell->is_damage_latent = is_latent;
    }
  }
  record_unreadable_rows();
}

void CellLedger::unmount_cells(const CellList& cells) {
  for (Cell* cell : cells) {
    cell->unmount_time = simulator_.get_time();
  }
  record_unreadable_rows();
}

void CellLedger::remount_cells(std::string_view host) {
  for (Cell* cell : list_host_cells(host)) {
    cell->unmount_time = kNever;
  }
}

void CellLedger::forget_faults() {
  for (Fragment& fragment : std::views::values(fragments_)) {
    for (Cell& cell : std::views::values(fragment.cells)) {
      cell.destruction_time = kNever;
      cell.is_damage_latent = false;
    }
  }
  unreliable_hosts_.clear();
  unreadable_rows_.clear();
}

void CellLedger::record_unreadable_rows() {
  for (const auto& [id, stripe] : stripes_) {
    for (size_t row = 0; is_loss_permitted_ && !stripe.is_released && row < stripe.rows.size();
         ++row) {
      if (lacks_data_cells(stripe.rows[row], &Cell::is_removed)) {
        unreadable_rows_.emplace(id, row);
      }
      if (lacks_data_cells(stripe.rows[row], &Cell::is_destroyed)) {
        lost_rows_.emplace(id, row);
      }
    }
  }
}

std::set<std::string> CellLedger::list_blocks(const RowSet& rows) const {
  std::set<std::string> blocks;
  for (const auto& [id, row] : rows) {
    const Stripe& stripe = stripes_.at(id);
    std::map<uint32_t, std::string_view> data_cells;
    for (const Cell* cell : stripe.rows[row]) {
      if (cell->fragment_index < kDataFragmentCount) {
        data_cells[cell->fragment_index] = std::string_view(cell->bytes).substr(0, kBlockSize);
      }
    }
    // Otherwise the row was never complete, so nothing references it.
    if (data_cells.size() == kDataFragmentCount) {
      std::string block;
      for (const std::string_view bytes : std::views::values(data_cells)) {
        if (block += bytes; block.size() == kBlockSize) {
          blocks.insert(std::exchange(block, {}));
        }
      }
    }
  }
  return blocks;
}

}  // namespace caldera::simulation
