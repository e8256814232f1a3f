#pragma once

#include <optional>

#include "raft/message.h"

namespace caldera::raft {

// Starts each batch of messages between two nodes.
struct LinkHeader {
  uint64_t send_time_ns = 0;  // On the sender's clock.
  // The `send_time_ns` of the oldest batch that the sender has not acknowledged yet, plus the time
  // for which it has held that batch.
  uint64_t echo_time_ns = 0;
  uint64_t lost_packet_count = 0;    // Of the sender on this link, since it started.
  uint32_t scheduling_delay_us = 0;  // The sender's recent maximum.
  uint8_t has_echo = 0;
  uint8_t is_slow = 0;        // See LinkMonitor.
  uint16_t address_size = 0;  // The sender's address follows.
};

// Measures the link to one node, from the traffic of all groups. No disk write is part of its round
// trips.
class Link {
 public:
  // Sets the fields that describe this link.
  void record_send(LinkHeader& header, Instant now);

  // Returns the round trip that `header` completes, up to `max_round_trip`, or zero.
  Duration record_receipt(const LinkHeader& header, Duration max_round_trip, Instant now);

  // Its scheduling delay is that of the other node.
  LinkConditions get_conditions(Instant now) const;

  // `count` is that of this node's current connection.
  void set_lost_packet_count(uint32_t count);
  uint64_t count_lost_packets() const {
    return lost_packet_count_ + last_header_.lost_packet_count;
  }

  Instant get_receipt_time() const { return receipt_time_; }
  bool is_peer_slow() const { return last_header_.is_slow != 0; }

 private:
  LinkHeader last_header_;
  uint64_t lost_packet_count_ = 0;
  uint32_t connection_lost_packet_count_ = 0;
  Instant receipt_time_ = Instant::min();
  std::optional<uint64_t> echoed_send_time_ns_;  // Of the batch to acknowledge next.
  Instant echoed_receipt_time_;
  std::optional<Instant> unacknowledged_time_;  // Of the first send since the last echo.
  Duration round_trip_{};                       // An exponential moving average.
};

}  // namespace caldera::raft
