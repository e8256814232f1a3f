#include "protocol/object_reservation.h"

namespace caldera {

uint64_t ObjectSequences::reserve_sequence() {
  const std::scoped_lock lock(mutex_);
  reserved_sequences_.try_emplace(next_sequence_);
  return next_sequence_++;
}

void ObjectSequences::release_sequence(uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  reserved_sequences_.erase(sequence);
}

uint64_t ObjectSequences::get_watermark() const {
  const std::scoped_lock lock(mutex_);
  return reserved_sequences_.empty() ? next_sequence_ : reserved_sequences_.begin()->first;
}

void ObjectSequences::record_incarnation(uint64_t sequence, uint32_t fragment_index,
                                         Incarnation incarnation) {
  const std::scoped_lock lock(mutex_);
  reserved_sequences_.at(sequence).at(fragment_index) = incarnation;
}

Incarnation ObjectSequences::get_incarnation(uint64_t sequence, uint32_t fragment_index) const {
  const std::scoped_lock lock(mutex_);
  return reserved_sequences_.at(sequence).at(fragment_index);
}

ObjectReservation::ObjectReservation(SessionId session, std::shared_ptr<ObjectSequences> sequences)
    : id_{session, sequences->reserve_sequence()}, sequences_(std::move(sequences)) {}

ObjectReservation& ObjectReservation::operator=(ObjectReservation other) noexcept {
  std::swap(id_, other.id_);
  std::swap(sequences_, other.sequences_);
  return *this;
}

ObjectReservation::~ObjectReservation() {
  if (sequences_) {
    sequences_->release_sequence(id_.sequence);
  }
}

}  // namespace caldera
