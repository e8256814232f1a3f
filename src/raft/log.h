#pragma once

#include <deque>
#include <map>
#include <vector>

#include "raft/entry.h"

namespace caldera::raft {

// The in-memory log of one replica: a discarded prefix, then entries. Indexes start at 1.
class Log {
 public:
  Log() : Log(proto::LogPrefix()) {}
  explicit Log(const proto::LogPrefix& prefix);

  uint64_t get_prefix_index() const { return prefix_index_; }
  uint64_t get_last_index() const { return prefix_index_ + slots_.size(); }
  uint64_t get_last_term() const { return get_term(get_last_index()); }
  bool empty() const { return get_last_index() == 0; }

  // `index` is in [prefix index, last index].
  uint64_t get_term(uint64_t index) const;
  proto::LogPrefix get_prefix(uint64_t index) const;

  // Whether the entry at `index`, which is at least the prefix index, exists and has `term`.
  bool has_entry(uint64_t index, uint64_t term) const {
    return index <= get_last_index() && get_term(index) == term;
  }

  // Whether the log provably lacks an entry with `index` and `term`. The terms of discarded entries
  // are known exactly for a bounded number of terms, and otherwise at most as a range.
  bool lacks_entry(uint64_t index, uint64_t term) const;

  // `index` is in (prefix index, last index].
  const Entry& get_entry(uint64_t index) const { return get_slot(index).entry; }

  // Returns entries from `first_index` on, until they reach `byte_limit`.
  std::vector<Entry> get_entries(uint64_t first_index, uint64_t byte_limit = UINT64_MAX) const;

  // The size of the retained entries after `index`.
  uint64_t get_bytes_after(uint64_t index) const {
    return get_end_offset(get_last_index()) - get_end_offset(index);
  }

  // The last configuration in the log, which is in effect whether or not it is committed.
  const proto::Configuration& get_configuration() const { return configurations_.rbegin()->second; }
  uint64_t get_configuration_index() const { return configurations_.rbegin()->first; }

  // The configuration before the last one, or the last one if no other is known. It is committed,
  // because a leader starts a change only after the previous one has committed.
  const proto::Configuration& get_previous_configuration() const {
    return find_previous_configuration()->second;
  }
  uint64_t get_previous_configuration_index() const { return find_previous_configuration()->first; }

  // Exempts the terms from `index` on from the bound of lacks_entry(). Zero exempts none.
  void retain_terms_from(uint64_t index) { retained_index_ = index == 0 ? UINT64_MAX : index; }

  // Merges the terms beyond that bound into ranges, instead of forgetting them.
  void enable_term_ranges() { has_term_ranges_ = true; }

  void append(Entry entry);
  void truncate_after(uint64_t index);
  void discard_first_entry();

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset;  // The running total of entry sizes.
  };

  using Configurations = std::map<uint64_t, proto::Configuration>;  // By index.

  Configurations::const_iterator find_previous_configuration() const {
    return std::ranges::prev(configurations_.end(), 2, configurations_.begin());
  }
  // Returns nullptr if `term` has started before `index`.
  proto::LogPrefix::TermStart* record_term(uint64_t index, uint64_t term);
  void merge_oldest_term();
  const Slot& get_slot(uint64_t index) const;
  uint64_t get_end_offset(uint64_t index) const {
    return index <= prefix_index_ ? prefix_end_offset_ : get_slot(index).end_offset;
  }

  uint64_t prefix_index_;
  uint64_t prefix_term_;
  uint64_t prefix_end_offset_ = 0;
  uint64_t retained_index_ = UINT64_MAX;
  std::deque<Slot> slots_;
  Configurations configurations_;  // One or two of them are at or before the prefix index.
  std::map<uint64_t, proto::LogPrefix::TermStart> terms_;  // By their indexes.
  std::vector<proto::LogPrefix::TermRange> term_ranges_;   // They end where `terms_` starts.
  bool has_term_ranges_;
};

}  // namespace caldera::raft
