#pragma once

#include <limits>
#include <map>
#include <vector>

#include "protocol/identifiers.h"

namespace caldera {

// The table that holds a segment or a chunk.
struct ObjectOwner {
  static constexpr uint64_t kTailSegments = std::numeric_limits<uint64_t>::max();
  static constexpr uint64_t kTailChunks = kTailSegments - 1;

  MapId map;
  uint64_t table = 0;  // A range index, kTailSegments or kTailChunks.

  friend auto operator<=>(const ObjectOwner&, const ObjectOwner&) = default;
};

// Maps objects to their owners, in about 10 bytes each. Unlike a hash table, it never pauses to
// move all of its elements.
class OwnerIndex {
 public:
  size_t size() const { return size_; }

  // Returns nullptr if `object` is absent. The pointer is valid until the next modification.
  const ObjectOwner* find(ObjectId object) const;

  // Requires that `object` is absent.
  void insert(ObjectId object, ObjectOwner owner);

  // Requires that `object` is present.
  void erase(ObjectId object);

 private:
  struct Element {
    uint32_t low_sequence = 0;  // The low bits of the object's sequence.
    uint32_t slot_index = 0;
  };

  struct OwnerSlot {
    ObjectOwner owner;
    uint64_t object_count = 0;
  };

  uint32_t acquire_slot(ObjectOwner owner);
  void release_slot(uint32_t slot_index);

  // Sorted pages that are never empty. A key is at most the first object of its page, and shares
  // the session and the high bits of the sequence with all of them.
  std::map<ObjectId, std::vector<Element>> pages_;
  std::vector<OwnerSlot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::map<ObjectOwner, uint32_t> slot_indexes_;
  size_t size_ = 0;
};

}  // namespace caldera
