#include "blockmap/entry_flattener.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

namespace caldera {
namespace {

bool is_continuation(const MapEntry& left, const MapEntry& right) {
  if (left.get_end_block() != right.first_block || left.version != right.version ||
      left.kind != right.kind || left.kind == EntryKind::kJournal ||
      right.block_count > std::numeric_limits<uint32_t>::max() - left.block_count) {
    return false;
  }
  return left.kind == EntryKind::kZero ||
         (left.object == right.object &&
          left.object_offset + left.block_count == right.object_offset);
}

// Sweeps over ascending block addresses. Layer I holds the entries whose first retained version is
// `retained_versions[I]`. At each address, exactly the newest entry of each layer is visible.
class Sweep {
 public:
  Sweep(std::span<const Version> retained_versions, std::vector<MapEntry>& output)
      : retained_versions_(retained_versions), layers_(retained_versions.size()), output_(output) {}

  // `entry` must start at the address that the sweep has reached, and no later one starts below
  // `next_first_block`.
  void add_entry(const MapEntry& entry, uint64_t next_first_block) {
    const size_t index =
        std::ranges::lower_bound(retained_versions_, entry.version) - retained_versions_.begin();
    CALDERA_ASSERT(index < layers_.size());
    // Most entries overlap no other, and need no layer.
    if (active_layers_.empty() && entry.get_end_block() <= next_first_block) {
      output_.emplace_back(entry).version = retained_versions_[index];
      join_last_group(output_.size() - 1);
      return;
    }
    if (layers_[index].empty()) {
      active_layers_.insert(std::ranges::upper_bound(active_layers_, index, std::greater()), index);
    }
    layers_[index].push(&entry);
  }

  // Outputs what is visible below `end_block`.
  void advance_to(uint64_t end_block) {
    while (position_ < end_block && !active_layers_.empty()) {
      uint64_t group_end = end_block;
      for (const size_t index : active_layers_) {
        group_end = std::min(group_end, layers_[index].top()->get_end_block());
      }
      append_group(group_end);
      position_ = group_end;
      remove_ended_entries();
    }
    position_ = end_block;
  }

 private:
  // A kUnknown entry has the lowest version that its lost page can contain, so it wins a tie.
  struct VersionOrder {
    bool operator()(const MapEntry* left, const MapEntry* right) const {
      return std::pair(left->version, left->kind == EntryKind::kUnknown) <
             std::pair(right->version, right->kind == EntryKind::kUnknown);
    }
  };
  using Layer = std::priority_queue<const MapEntry*, std::vector<const MapEntry*>, VersionOrder>;

  void append_group(uint64_t end_block) {
    const size_t group_index = output_.size();
    for (const size_t index : active_layers_) {
      const MapEntry& entry = *layers_[index].top();
      // Of consecutive zero entries, the oldest shows the same to all of their versions.
      if (entry.kind == EntryKind::kZero && output_.size() > group_index &&
          output_.back().kind == EntryKind::kZero) {
        output_.pop_back();
      }
      output_.push_back(entry.get_overlap(position_, end_block));
      output_.back().version = retained_versions_[index];
    }
    join_last_group(group_index);
  }

  // Joins the group that starts at `group_index` to the one before it, if it continues that.
  void join_last_group(size_t group_index) {
    const auto previous = std::span(output_).first(group_index).subspan(last_group_index_);
    if (!std::ranges::equal(previous, std::span(output_).subspan(group_index), is_continuation)) {
      last_group_index_ = group_index;
      return;
    }
    for (MapEntry& entry : previous) {
      entry.block_count += output_.back().block_count;
    }
    output_.resize(group_index);
  }

  void remove_ended_entries() {
    for (const size_t index : active_layers_) {
      Layer& layer = layers_[index];
      while (!layer.empty() && layer.top()->get_end_block() <= position_) {
        layer.pop();
      }
    }
    std::erase_if(active_layers_, [&](size_t index) { return layers_[index].empty(); });
  }

  std::span<const Version> retained_versions_;
  std::vector<Layer> layers_;
  std::vector<size_t> active_layers_;  // The indexes of the non-empty layers, descending.
  uint64_t position_ = 0;
  std::vector<MapEntry>& output_;
  size_t last_group_index_ = 0;
};

}  // namespace

std::vector<MapEntry> flatten_entries(std::vector<MapEntry> entries,
                                      std::span<const Version> retained_versions) {
  if (!std::ranges::is_sorted(entries, {}, &MapEntry::first_block)) {
    std::ranges::sort(entries, {}, &MapEntry::first_block);
  }
  std::vector<MapEntry> output;
  output.reserve(entries.size());
  Sweep sweep(retained_versions, output);
  constexpr uint64_t kEndBlock = std::numeric_limits<uint64_t>::max();
  for (size_t index = 0; index < entries.size(); ++index) {
    if (const MapEntry& entry = entries[index]; entry.block_count > 0) {
      sweep.advance_to(entry.first_block);
      sweep.add_entry(entry,
                      index + 1 < entries.size() ? entries[index + 1].first_block : kEndBlock);
    }
  }
  sweep.advance_to(kEndBlock);
  return output;
}

}  // namespace caldera
