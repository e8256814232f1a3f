#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "base/write_id.h"
#include "nbd/reconnecting_client.h"

namespace caldera::relay {

// The WriteIds of the sent and unanswered modifications of one guest connection. The next relay
// process then knows which have been applied, and which may have been. It resends the latter to a
// shared disk with the same identifiers, so the gateway applies each one once.
class WriteIdTable {
 public:
  // Zeroed memory is an empty table. It is consistent whenever the process is killed.
  struct Storage {
    struct Slot {
      uint64_t guest_cookie;
      uint64_t offset;        // Distinguishes the slices of a request.
      uint64_t base_version;  // kApplied once the gateway has acknowledged the slice.
      uint64_t cookie;        // 0 if the slot is free.
    };

    nbd::SenderIds sender;
    uint64_t last_sequence;
    uint64_t slot_count;
    std::array<Slot, WriteId::kSlotCount> slots;
    // Another connection of the guest has written since. Release 0.4.0 has zeroed padding here.
    bool is_replaced;
  };

  explicit WriteIdTable(Storage& storage) : storage_(storage) {}

  // Keeps the slots of `unanswered_cookies` for assign_cookie(), and frees the others.
  void recover_slots(const std::set<uint64_t>& unanswered_cookies);

  nbd::SenderIds get_sender() const { return storage_.sender; }
  void set_sender(nbd::SenderIds sender) { storage_.sender = sender; }

  // Whether an earlier process may have sent the modification. assign_cookie() resets it.
  bool has_recovered_slot(uint64_t guest_cookie, uint64_t offset) const {
    return recovered_slots_.contains({guest_cookie, offset});
  }

  // Whether an earlier process has called record_success() for the modification. Its replay could
  // replace a later one.
  bool has_applied_slot(uint64_t guest_cookie, uint64_t offset) const;

  // `cookie` is a result of assign_cookie(). Call it before an overlapping modification is sent.
  void record_success(uint64_t cookie);

  bool was_used() const { return storage_.last_sequence > 0; }
  bool is_replaced() const { return storage_.is_replaced; }
  void record_replacement() { storage_.is_replaced = true; }

  // Returns the cookie for the gateway. It has WriteId::kResendFlag if its slot was recovered.
  uint64_t assign_cookie(uint64_t guest_cookie, uint64_t offset, uint64_t base_version);

  // Call it once no process can resend the request, and before the guest can reuse its cookie.
  void free_slots(uint64_t guest_cookie);

  bool empty() const { return used_slots_.empty(); }

  // Returns UINT64_MAX if the table is empty.
  uint64_t get_min_base_version() const;

 private:
  static constexpr uint64_t kApplied = UINT64_MAX;

  Storage& storage_;
  std::multimap<uint64_t, size_t> used_slots_;                       // By guest cookie.
  std::map<std::pair<uint64_t, uint64_t>, size_t> recovered_slots_;  // By guest cookie and offset.
  std::vector<size_t> free_slots_;
};

}  // namespace caldera::relay
