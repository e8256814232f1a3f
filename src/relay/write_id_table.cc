#include "relay/write_id_table.h"

#include <atomic>
#include <cstddef>
#include <ranges>

namespace caldera::relay {

static_assert(offsetof(WriteIdTable::Storage, is_replaced) % (4 * kKiB) != 0,
              "the field must be in the last page of a connection log of release 0.4.0");

void WriteIdTable::recover_slots(const std::set<uint64_t>& unanswered_cookies) {
  for (size_t index = 0; index < storage_.slot_count; ++index) {
    Storage::Slot& slot = storage_.slots[index];
    if (slot.cookie != 0 && unanswered_cookies.contains(slot.guest_cookie)) {
      used_slots_.emplace(slot.guest_cookie, index);
      recovered_slots_.emplace(std::pair(slot.guest_cookie, slot.offset), index);
    } else {
      slot.cookie = 0;
      free_slots_.push_back(index);
    }
  }
}

bool WriteIdTable::has_applied_slot(uint64_t guest_cookie, uint64_t offset) const {
  const auto entry = recovered_slots_.find({guest_cookie, offset});
  return entry != recovered_slots_.end() && storage_.slots[entry->second].base_version == kApplied;
}

void WriteIdTable::record_success(uint64_t cookie) {
  Storage::Slot& slot = storage_.slots[WriteId{.cookie = cookie}.get_slot()];
  // A guest that uses one cookie for several requests has freed the slot with the first reply.
  if (slot.cookie == (cookie & ~WriteId::kResendFlag)) {
    slot.base_version = kApplied;
  }
}

uint64_t WriteIdTable::assign_cookie(uint64_t guest_cookie, uint64_t offset,
                                     uint64_t base_version) {
  if (const auto recovered = recovered_slots_.extract({guest_cookie, offset})) {
    return storage_.slots[recovered.mapped()].cookie | WriteId::kResendFlag;
  }
  if (free_slots_.empty()) {
    // A connection has at most 1,024 requests, each of at most 33 slices.
    CALDERA_ASSERT(storage_.slot_count < WriteId::kSlotCount);
    free_slots_.push_back(storage_.slot_count++);
  }
  const size_t index = free_slots_.back();
  free_slots_.pop_back();
  used_slots_.emplace(guest_cookie, index);
  Storage::Slot& slot = storage_.slots[index];
  slot = {.guest_cookie = guest_cookie, .offset = offset, .base_version = base_version};
  const uint64_t cookie = nbd::make_write_cookie(++storage_.last_sequence, index);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  slot.cookie = cookie;
  return cookie;
}

void WriteIdTable::free_slots(uint64_t guest_cookie) {
  while (const auto entry = used_slots_.extract(guest_cookie)) {
    Storage::Slot& slot = storage_.slots[entry.mapped()];
    recovered_slots_.erase({guest_cookie, slot.offset});
    slot.cookie = 0;
    free_slots_.push_back(entry.mapped());
  }
}

uint64_t WriteIdTable::get_min_base_version() const {
  uint64_t version = UINT64_MAX;
  for (const size_t index : used_slots_ | std::views::values) {
    version = std::min(version, storage_.slots[index].base_version);
  }
  return version;
}

}  // namespace caldera::relay
