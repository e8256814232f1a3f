#include "raft/log.h"

#include "base/protobuf.h"

namespace caldera::raft {
namespace {

constexpr size_t kMaxKnownTermCount = 256;

// A fork starts with a recovery election, which nearly always raises the term by more.
constexpr uint64_t kMaxTermGapInRange = 4;

}  // namespace

Log::Log(const proto::LogPrefix& prefix)
    : prefix_index_(prefix.index()),
      prefix_term_(prefix.term()),
      configurations_{{prefix.index(), prefix.configuration()}},
      term_ranges_(prefix.term_ranges().begin(), prefix.term_ranges().end()),
      has_term_ranges_(!term_ranges_.empty()) {
  for (const proto::LogPrefix::TermStart& start : prefix.term_starts()) {
    if (proto::LogPrefix::TermStart* const recorded = record_term(start.index(), start.term())) {
      *recorded = start;
    }
  }
  record_term(prefix.index(), prefix.term());
}

proto::LogPrefix::TermStart* Log::record_term(uint64_t index, uint64_t term) {
  if ((!terms_.empty() && terms_.rbegin()->second.term() == term) || terms_.contains(index)) {
    return nullptr;
  }
  proto::LogPrefix::TermStart& start = terms_[index];
  start.set_index(index);
  start.set_term(term);
  return &start;
}

const Log::Slot& Log::get_slot(uint64_t index) const {
  CALDERA_ASSERT(index > prefix_index_ && index <= get_last_index());
  return slots_[index - prefix_index_ - 1];
}

uint64_t Log::get_term(uint64_t index) const {
  return index == prefix_index_ ? prefix_term_ : get_entry(index).get_term();
}

bool Log::lacks_entry(uint64_t index, uint64_t term) const {
  if (index >= prefix_index_) {
    return !has_entry(index, term);
  }
  const auto next = terms_.upper_bound(index);
  if (next != terms_.begin()) {
    return term != std::prev(next)->second.term();
  }
  const auto next_range =
      std::ranges::upper_bound(term_ranges_, index, {}, &proto::LogPrefix::TermRange::index);
  if (next_range == term_ranges_.begin()) {
    return term > (term_ranges_.empty() ? next->second.term() : next_range->first_term());
  }
  return term < std::prev(next_range)->first_term() || term > std::prev(next_range)->last_term();
}

void Log::merge_oldest_term() {
  const uint64_t index = terms_.begin()->first;
  const uint64_t term = terms_.begin()->second.term();
  terms_.erase(terms_.begin());
  if (!has_term_ranges_) {
    return;
  }
  if (term_ranges_.empty() || term > term_ranges_.back().last_term() + kMaxTermGapInRange) {
    term_ranges_.emplace_back().set_index(index);
    term_ranges_.back().set_first_term(term);
  }
  term_ranges_.back().set_last_term(term);
}

proto::LogPrefix Log::get_prefix(uint64_t index) const {
  proto::LogPrefix prefix;
  prefix.set_index(index);
  prefix.set_term(get_term(index));
  *prefix.mutable_configuration() = std::prev(configurations_.upper_bound(index))->second;
  for (const auto& [first_index, start] :
       std::ranges::subrange(terms_.begin(), terms_.upper_bound(index))) {
    *prefix.add_term_starts() = start;
  }
  prefix.mutable_term_ranges()->Add(term_ranges_.begin(), term_ranges_.end());
  return prefix;
}

std::vector<Entry> Log::get_entries(uint64_t first_index, uint64_t byte_limit) const {
  std::vector<Entry> entries;
  uint64_t byte_count = 0;
  for (uint64_t index = first_index; index <= get_last_index() && byte_count < byte_limit;
       ++index) {
    entries.push_back(get_entry(index));
    byte_count += entries.back().get_encoded().size();
  }
  return entries;
}

void Log::append(Entry entry) {
  if (entry.get_type() == EntryType::kConfiguration) {
    configurations_.emplace(get_last_index() + 1, entry.get_configuration());
  }
  proto::LogPrefix::TermStart* const start = record_term(get_last_index() + 1, entry.get_term());
  if (start != nullptr && entry.get_type() == EntryType::kNoOp && !entry.get_data().empty() &&
      !parse_message(to_bytes(entry.get_data()), *start->mutable_election())) {
    start->clear_election();
  }
  const uint64_t end_offset = get_end_offset(get_last_index()) + entry.get_encoded().size();
  slots_.push_back({std::move(entry), end_offset});
}

void Log::truncate_after(uint64_t index) {
  CALDERA_ASSERT(index >= prefix_index_);
  while (get_last_index() > index) {
    configurations_.erase(get_last_index());
    terms_.erase(get_last_index());
    slots_.pop_back();
  }
}

void Log::discard_first_entry() {
  const Slot& slot = get_slot(prefix_index_ + 1);
  if (slot.entry.get_type() == EntryType::kConfiguration) {
    configurations_.erase(configurations_.begin(),
                          std::prev(configurations_.find(prefix_index_ + 1)));
  }
  if (terms_.size() > kMaxKnownTermCount &&
      std::next(terms_.begin())->first <= std::min(prefix_index_, retained_index_)) {
    merge_oldest_term();
  }
  prefix_term_ = slot.entry.get_term();
  prefix_end_offset_ = slot.end_offset;
  ++prefix_index_;
  slots_.pop_front();
}

}  // namespace caldera::raft
