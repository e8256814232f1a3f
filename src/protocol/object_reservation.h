#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "protocol/identifiers.h"
#include "protocol/incarnation.h"

namespace caldera {

// The sequences of one session's object names. It is thread-safe.
class ObjectSequences {
 public:
  uint64_t reserve_sequence();
  void release_sequence(uint64_t sequence);

  // Returns the lowest sequence that is reserved, or has never been.
  uint64_t get_watermark() const;

  // `sequence` must be reserved.
  void record_incarnation(uint64_t sequence, uint32_t fragment_index, Incarnation incarnation);
  Incarnation get_incarnation(uint64_t sequence, uint32_t fragment_index) const;

 private:
  mutable std::mutex mutex_;
  uint64_t next_sequence_ = 1;
  std::map<uint64_t, FragmentIncarnations> reserved_sequences_;
};

// A fresh object name. While it exists, the session's watermark stays at or below it, so the
// object's fragments are not garbage. Keep it until the edit that references the object is
// answered.
class ObjectReservation {
 public:
  ObjectReservation(SessionId session, std::shared_ptr<ObjectSequences> sequences);
  ObjectReservation(ObjectReservation&&) = default;
  ObjectReservation& operator=(ObjectReservation other) noexcept;
  ~ObjectReservation();

  ObjectId get_id() const { return id_; }

 private:
  ObjectId id_;
  std::shared_ptr<ObjectSequences> sequences_;
};

}  // namespace caldera
