#include "bench/verifier.h"

#include <algorithm>
#include <array>

namespace caldera::bench {
namespace {

constexpr uint32_t kMaxUnitSize = 4096;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;

struct StateHeader {
  uint64_t magic = 0x3154'5356'4643'4443;
  uint64_t key = 0;
  uint64_t unit_count = 0;
  uint32_t unit_size = 0;
  Verifier::Sequence next_sequence = 0;
};

struct UnitState {
  uint64_t unit;
  Verifier::Sequence min_sequence;
  Verifier::Sequence last_zero_sequence;
};

uint64_t mix_bits(uint64_t value) {
  const __uint128_t product = __uint128_t{value} * (value ^ kMultiplier);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

}  // namespace

Verifier::Write Verifier::begin_write(uint64_t offset, uint32_t length, MutableByteSpan data) {
  Write write{.first_unit = offset / unit_size_,
              .sequence = static_cast<Sequence>(oldest_in_flight_sequence_ + is_finished_.size())};
  is_finished_.push_back(false);
  for (uint32_t index = 0; index < length / unit_size_; ++index) {
    Unit& unit = units_[write.first_unit + index];
    if (unit.in_flight_count++ == 0) {
      unit.first_overlapping_sequence = write.sequence;
    }
    // Writes that are in flight now may be applied after this one.
    write.bounds.push_back({std::max(unit.first_overlapping_sequence, oldest_in_flight_sequence_)});
    if (data.empty()) {
      unit.last_zero_sequence = write.sequence;
    } else {
      generate_unit(write.first_unit + index, write.sequence,
                    data.subspan(index * unit_size_, unit_size_));
    }
  }
  return write;
}

void Verifier::end_write(const Write& write) {
  for (size_t index = 0; index < write.bounds.size(); ++index) {
    Unit& unit = units_[write.first_unit + index];
    --unit.in_flight_count;
    unit.bound.min_sequence = std::max(unit.bound.min_sequence, write.bounds[index].min_sequence);
  }
  is_finished_[write.sequence - oldest_in_flight_sequence_] = true;
  for (; !is_finished_.empty() && is_finished_.front(); ++oldest_in_flight_sequence_) {
    is_finished_.pop_front();
  }
}

bool Verifier::has_write_in_flight(uint64_t offset, uint32_t length) const {
  for (uint64_t index = offset / unit_size_; index < (offset + length) / unit_size_; ++index) {
    if (const auto unit = units_.find(index);
        unit != units_.end() && unit->second.in_flight_count > 0) {
      return true;
    }
  }
  return false;
}

Verifier::Bounds Verifier::begin_read(uint64_t offset, uint32_t length) const {
  Bounds bounds(length / unit_size_);
  for (size_t index = 0; index < bounds.size(); ++index) {
    if (const auto unit = units_.find(offset / unit_size_ + index); unit != units_.end()) {
      bounds[index] = unit->second.bound;
    }
  }
  return bounds;
}

Result<bool> Verifier::end_read(uint64_t offset, ByteSpan data, const Bounds& bounds) const {
  bool is_checked = true;
  std::array<std::byte, kMaxUnitSize> storage;
  const MutableByteSpan expected = std::span(storage).first(unit_size_);
  for (size_t index = 0; index < bounds.size(); ++index) {
    const Sequence min_sequence = bounds[index].min_sequence;
    if (min_sequence == 0) {
      is_checked = false;
      continue;
    }
    const uint64_t unit = offset / unit_size_ + index;
    const ByteSpan actual = data.subspan(index * unit_size_, unit_size_);
    auto sequence = load_record<Sequence>(actual);
    if (sequence == 0) {
      std::ranges::fill(expected, std::byte{0});
      sequence = units_.at(unit).last_zero_sequence;
    } else {
      generate_unit(unit, sequence, expected);
    }
    if (std::memcmp(actual.data(), expected.data(), unit_size_) != 0) {
      return make_error(ErrorCode::kCorrupt, "offset {} holds data that was never written there",
                        unit * unit_size_);
    }
    if (sequence < min_sequence) {
      return make_error(ErrorCode::kCorrupt, "offset {} holds write {}, expected {} or later",
                        unit * unit_size_, sequence, min_sequence);
    }
  }
  return is_checked;
}

void Verifier::save_state(std::string& output) const {
  CALDERA_ASSERT(is_finished_.empty());
  append_record(output, StateHeader{.key = key_,
                                    .unit_count = units_.size(),
                                    .unit_size = unit_size_,
                                    .next_sequence = oldest_in_flight_sequence_});
  for (const auto& [index, unit] : units_) {
    append_record(output, UnitState{index, unit.bound.min_sequence, unit.last_zero_sequence});
  }
}

Status Verifier::restore_state(std::string_view& input) {
  if (input.size() < sizeof(StateHeader)) {
    return make_error(ErrorCode::kInvalidArgument, "it has no state for this export");
  }
  const auto header = load_record<StateHeader>(to_bytes(input));
  input.remove_prefix(sizeof(header));
  if (header.magic != StateHeader().magic || header.unit_count > input.size() / sizeof(UnitState)) {
    return make_error(ErrorCode::kInvalidArgument, "it is not a complete state file");
  }
  if (header.unit_size != unit_size_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has units of {} bytes, but the request sizes need units of {}",
                      header.unit_size, unit_size_);
  }
  key_ = header.key;
  oldest_in_flight_sequence_ = header.next_sequence;
  units_.reserve(header.unit_count);
  for (uint64_t index = 0; index < header.unit_count; ++index) {
    const auto state = load_record<UnitState>(to_bytes(input));
    input.remove_prefix(sizeof(state));
    units_[state.unit] = {{state.min_sequence}, state.last_zero_sequence};
  }
  return {};
}

void Verifier::generate_unit(uint64_t unit, Sequence sequence, MutableByteSpan output) const {
  uint64_t state = mix_bits(mix_bits(key_ + unit * kMultiplier) + sequence);
  for (size_t offset = 0; offset < output.size(); offset += sizeof(state)) {
    const uint64_t word = mix_bits(state += kMultiplier);
    std::memcpy(output.data() + offset, &word, sizeof(word));
  }
  copy_bytes(get_record_bytes(sequence), output);
}

}  // namespace caldera::bench
