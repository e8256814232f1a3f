#include "simulation/volume_model.h"

#include <algorithm>
#include <ranges>

#include "base/units.h"

namespace caldera::simulation {

bool VolumeModel::CellVersion::must_precede(const CellVersion& other) const {
  return std::min(write->end_time, first_read_end_time) < other.last_start_time ||
         write->rank < other.write->rank;
}

void VolumeModel::append_cells(const CellValues& content) {
  const CellRange range{get_cell_count(), static_cast<uint32_t>(cells_.size() + content.size())};
  Write& write =
      writes_.emplace_back(Write{.range = range, .end_time = 0, .outcome = Outcome::kAcknowledged});
  for (const WriteId value : content) {
    cells_.push_back({{.write = &write, .value = value, .is_applied = true}});
  }
}

VolumeModel::Write& VolumeModel::start_write(WriteId id, CellRange range, WriterRank rank) {
  Write& write = writes_.emplace_back(id, range, rank, advance_time());
  for (uint32_t cell = range.begin; cell < range.end; ++cell) {
    cells_[cell].push_back({&write, id, write.start_time});
  }
  return write;
}

Status VolumeModel::finish_write(Write& write, Outcome outcome) {
  write.outcome = outcome;
  write.end_time = std::min(write.end_time, advance_time());
  if (outcome == Outcome::kRejected && write.is_observed) {
    return make_error(ErrorCode::kCorrupt, "write {} was applied, and then rejected", write.id);
  }
  for (uint32_t cell = write.range.begin;
       cell < write.range.end && outcome == Outcome::kAcknowledged; ++cell) {
    CellVersion& version =
        *std::ranges::find(cells_[cell] | std::views::reverse, &write, &CellVersion::write);
    version.is_applied = true;
    if (const CellVersion* other = find_conflict(cell, version)) {
      return make_error(ErrorCode::kCorrupt,
                        "cell {}: acknowledged write {} is neither before nor after write {}", cell,
                        write.id, other->value);
    }
  }
  return {};
}

void VolumeModel::fence_writes() {
  const Time now = advance_time();
  for (Write& write : writes_) {
    write.end_time = std::min(write.end_time, now);
  }
}

Status VolumeModel::check_read(CellRange range, std::span<const WriteId> values, Time start_time) {
  return check_cells(range, values, {start_time, advance_time()}, ReadKind::kVolume);
}

Status VolumeModel::check_possible_read(CellRange range, std::span<const WriteId> values) {
  return check_cells(range, values, {advance_time(), advance_time()}, ReadKind::kPossible);
}

Status VolumeModel::check_snapshot(std::span<const WriteId> values, Interval interval) {
  // All cells are captured at one instant, which is after the start of each write that they show.
  const CellRange range{0, static_cast<uint32_t>(values.size())};
  for (uint32_t cell = 0; cell < range.end; ++cell) {
    const CellVersion* version =
        values[cell] == kZeros ? nullptr : find_version(cell, values[cell]);
    if (version != nullptr && version->write->start_time < interval.end_time) {
      interval.start_time = std::max(interval.start_time, version->write->start_time);
    }
  }
  return check_cells(range, values, interval, ReadKind::kSnapshot);
}

Status VolumeModel::check_cells(CellRange range, std::span<const WriteId> values, Interval interval,
                                ReadKind kind) {
  for (uint32_t cell = range.begin; cell < range.end; ++cell) {
    RETURN_IF_ERROR(check_cell(cell, range, values, interval, kind));
  }
  return {};
}

Status VolumeModel::check_cell(uint32_t cell, CellRange range, std::span<const WriteId> values,
                               Interval interval, ReadKind kind) {
  const WriteId value = values[cell - range.begin];
  std::string_view reason = "no such write had started";
  std::optional<std::pair<CellVersion*, CellVersion>> match;
  for (CellVersion& version : cells_[cell] | std::views::reverse) {
    if (version.value != value || version.write->start_time > interval.end_time) {
      continue;
    }
    CellVersion observed = version;
    observed.is_applied = true;
    observed.last_start_time = std::max(version.last_start_time, interval.start_time);
    // A snapshot may contain a write that the gateway's reads do not return yet.
    if (kind == ReadKind::kVolume) {
      observed.first_read_end_time = std::min(version.first_read_end_time, interval.end_time);
    }
    if (version.write->outcome == Outcome::kRejected) {
      reason = "the write was rejected";
    } else if (find_conflict(cell, observed) != nullptr) {
      reason = "the write had been replaced";
    } else if (is_torn(cell, *version.write, range, values)) {
      reason = "the block is torn";
    } else if (match) {
      return {};
    } else {
      match.emplace(&version, observed);
    }
    if (value != kZeros) {
      break;
    }
  }
  if (!match) {
    return make_error(ErrorCode::kCorrupt, "cell {} of block {} holds write {}, but {}", cell,
                      cell / kCellsPerBlock, value, reason);
  }
  if (kind != ReadKind::kPossible) {
    *match->first = match->second;
    match->first->write->is_observed = true;
  }
  return {};
}

VolumeModel::CellVersion* VolumeModel::find_version(uint32_t cell, WriteId value) {
  auto versions = cells_[cell] | std::views::reverse;
  const auto position = std::ranges::find(versions, value, &CellVersion::value);
  return position == versions.end() ? nullptr : &*position;
}

const VolumeModel::CellVersion* VolumeModel::find_conflict(uint32_t cell,
                                                           const CellVersion& version) const {
  for (const CellVersion& other : cells_[cell] | std::views::reverse) {
    if (other.is_applied && other.write != version.write && version.must_precede(other) &&
        other.must_precede(version)) {
      return &other;
    }
  }
  return nullptr;
}

bool VolumeModel::is_torn(uint32_t cell, const Write& write, CellRange range,
                          std::span<const WriteId> values) {
  const uint32_t block_begin = round_down(cell, kCellsPerBlock);
  const uint32_t begin = std::max({block_begin, range.begin, write.range.begin});
  const uint32_t end = std::min({block_begin + kCellsPerBlock, range.end, write.range.end});
  for (uint32_t other_cell = begin; other_cell < end; ++other_cell) {
    const WriteId value = values[other_cell - range.begin];
    if (value == kZeros || value == values[cell - range.begin]) {
      continue;
    }
    const CellVersion* other = find_version(other_cell, value);
    if (other != nullptr && other->write != &write && other->write->range.contains(cell)) {
      return true;
    }
  }
  return false;
}

}  // namespace caldera::simulation
