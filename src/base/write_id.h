#pragma once

#include <cstdint>

namespace caldera {

// Identifies a modification of a shared disk in all copies that its client sends, on any
// connection.
struct WriteId {
  static constexpr uint64_t kSlotCount = 65536;
  // Set in the NBD cookie of a request if an earlier copy may have been applied. Never in `cookie`.
  static constexpr uint64_t kResendFlag = uint64_t{1} << 62;

  uint64_t get_slot() const { return cookie % kSlotCount; }

  uint64_t sender = 0;  // 0 if the client does not identify its modifications.
  // A sequence number times kSlotCount, plus a slot. By using a slot, the sender declares that it
  // will not resend the earlier requests of that slot.
  uint64_t cookie = 0;
};

}  // namespace caldera
