#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/wait.h"

namespace caldera {

class SimulatedLinks;

// The state that the two Streams of a connection share. `side` is 0 or 1, and names a Stream.
class SimulatedConnection : public ListHook,
                            public std::enable_shared_from_this<SimulatedConnection> {
 public:
  SimulatedConnection(SimulatedLinks& links, std::string client_host, std::string server_host);

  // Returns the Stream of `side`, whose destruction closes that side.
  std::unique_ptr<Stream> create_stream(size_t side);

  const std::string& get_host(size_t side) const { return endpoints_[side].host; }

  // Appends to the output of `side`, bypassing the output filter.
  void write(size_t side, Buffer buffer);

  // Fails both sides at once.
  void reset();

  // Retries the deliveries that a blocked link has stalled.
  void resume();

 private:
  class EndpointStream;

  struct Packet {
    Instant arrival_time;
    uint64_t end_offset;
    bool is_final;
  };

  // One side and its output. The offsets count bytes of that output, and descend in this order.
  struct Endpoint {
    std::string host;
    std::deque<Buffer> unread_output;
    uint64_t written_offset = 0;
    uint64_t sent_offset = 0;
    uint64_t delivered_offset = 0;
    uint64_t read_offset = 0;
    std::deque<Packet> packets;  // In flight.
    Instant last_send_time = Instant::min();
    Instant last_delivery_time = Instant::min();
    bool is_closed = false;
    bool has_sent_final = false;
    bool has_input_ended = false;
    WaitQueue readable;
    WaitQueue writable;
  };

  Result<size_t> read(size_t side, MutableByteSpan destination);
  void close(size_t side);
  void transmit(size_t side);
  void send_packet(size_t side, uint64_t end_offset, bool is_final);
  void schedule_delivery(size_t side, Instant time);
  void deliver_packets(size_t side);

  SimulatedLinks& links_;
  std::array<Endpoint, 2> endpoints_;
};

}  // namespace caldera
