#include "support/simulated_connection.h"

#include "support/simulated_links.h"

namespace caldera {

class SimulatedConnection::EndpointStream final : public Stream {
 public:
  EndpointStream(std::shared_ptr<SimulatedConnection> connection, size_t side)
      : connection_(std::move(connection)), side_(side), endpoint_(connection_->endpoints_[side]) {}
  ~EndpointStream() override {
    if (connection_) {
      flush();
      connection_->close(side_);
    }
  }

  void notify_when_readable(Runnable& reader) override {
    const Endpoint& peer = connection_->endpoints_[1 - side_];
    if (peer.read_offset == peer.delivered_offset && !endpoint_.has_input_ended) {
      endpoint_.readable.add_waiter(reader);
    } else {
      Scheduler::get_current().schedule(reader);
    }
  }

  bool is_output_acknowledged() const override {
    SimulatedLinks& links = connection_->links_;
    return endpoint_.delivered_offset == endpoint_.written_offset &&
           !connection_->endpoints_[1 - side_].is_closed &&
           !links.is_blocked(get_peer_name(), endpoint_.host) &&
           endpoint_.last_delivery_time + links.draw_latency(get_peer_name(), endpoint_.host) <=
               links.events_.get_time();
  }

  bool is_closed_by_peer() const override { return endpoint_.has_input_ended; }

  size_t get_queued_bytes() const override {
    return Stream::get_queued_bytes() + endpoint_.written_offset - endpoint_.sent_offset;
  }

  Task<> wait_writable(size_t queued_bytes_limit) override {
    flush();
    while (get_queued_bytes() > queued_bytes_limit && !endpoint_.has_input_ended) {
      co_await endpoint_.writable.wait();
    }
  }

  // Unlike on a socket, this also makes the peer discard its later output.
  Task<> end_output() override {
    co_await wait_writable(0);
    connection_->send_packet(side_, endpoint_.sent_offset, /*is_final=*/true);
  }

  std::string get_peer_name() const override { return connection_->get_host(1 - side_); }

 private:
  Result<size_t> receive_bytes(MutableByteSpan destination) override {
    return connection_->read(side_, destination);
  }

  // Copies the output, as a socket does.
  void send_output() override {
    Buffer bytes = Buffer::allocate(get_output().get_size());
    get_output().move_prefix(bytes.get_bytes());
    if (const auto& filter = connection_->links_.output_filter_) {
      filter(connection_, side_, std::move(bytes));
    } else {
      connection_->write(side_, std::move(bytes));
    }
  }

  Task<Result<DetachedStream>> detach_connection() override {
    co_await wait_writable(0);
    if (get_queued_bytes() > 0) {
      co_return make_error(ErrorCode::kUnavailable, "connection to {} ended", get_peer_name());
    }
    auto successor = std::make_unique<EndpointStream>(std::move(connection_), side_);
    co_return [stream = std::move(successor)](Network& /*network*/) mutable {
      return std::unique_ptr<Stream>(std::move(stream));
    };
  }

  std::shared_ptr<SimulatedConnection> connection_;  // Null after detach().
  size_t side_;
  Endpoint& endpoint_;
};

SimulatedConnection::SimulatedConnection(SimulatedLinks& links, std::string client_host,
                                         std::string server_host)
    : links_(links) {
  endpoints_[0].host = std::move(client_host);
  endpoints_[1].host = std::move(server_host);
  links_.connections_.push_back(*this);
}

std::unique_ptr<Stream> SimulatedConnection::create_stream(size_t side) {
  return std::make_unique<EndpointStream>(shared_from_this(), side);
}

void SimulatedConnection::reset() {
  for (Endpoint& endpoint : endpoints_) {
    endpoint.packets.clear();
    endpoint.has_sent_final = true;
    endpoint.has_input_ended = true;
    endpoint.readable.notify_all();
    endpoint.writable.notify_all();
  }
}

void SimulatedConnection::resume() {
  for (const size_t side : {0, 1}) {
    if (!endpoints_[side].packets.empty()) {
      schedule_delivery(side, links_.events_.get_time() +
                                  links_.draw_latency(get_host(side), get_host(1 - side)));
    }
  }
}

Result<size_t> SimulatedConnection::read(size_t side, MutableByteSpan destination) {
  Endpoint& peer = endpoints_[1 - side];
  if (peer.read_offset == peer.delivered_offset && endpoints_[side].has_input_ended) {
    return make_error(ErrorCode::kUnavailable, "connection to {} ended", peer.host);
  }
  const size_t length = std::min(destination.size(), peer.delivered_offset - peer.read_offset);
  for (MutableByteSpan output = destination.first(length); !output.empty();) {
    Buffer& buffer = peer.unread_output.front();
    const size_t step = std::min(output.size(), buffer.size());
    copy_bytes(buffer.get_bytes().first(step), output);
    output = output.subspan(step);
    buffer = buffer.get_slice(step, buffer.size() - step);
    if (buffer.empty()) {
      peer.unread_output.pop_front();
    }
  }
  peer.read_offset += length;
  transmit(1 - side);
  return length;
}

void SimulatedConnection::write(size_t side, Buffer buffer) {
  Endpoint& endpoint = endpoints_[side];
  if (!buffer.empty() && !endpoint.has_input_ended) {
    endpoint.written_offset += buffer.size();
    endpoint.unread_output.push_back(std::move(buffer));
    transmit(side);
  }
}

void SimulatedConnection::close(size_t side) {
  Endpoint& endpoint = endpoints_[side];
  endpoint.is_closed = true;
  if (!links_.unpowered_hosts_.contains(endpoint.host)) {
    send_packet(side, endpoint.sent_offset, /*is_final=*/true);
  }
}

void SimulatedConnection::transmit(size_t side) {
  Endpoint& endpoint = endpoints_[side];
  const uint64_t end_offset =
      std::min(endpoint.written_offset, endpoint.read_offset + links_.options_.window_size);
  const uint64_t length = end_offset - endpoint.sent_offset;
  if (length == 0 || endpoint.is_closed || endpoint.has_sent_final) {
    return;
  }
  const Instant now = links_.events_.get_time();
  if (std::exchange(endpoint.last_send_time, now) == now && !endpoint.packets.empty()) {
    endpoint.packets.back().end_offset = end_offset;
  } else {
    if (links_.random_.draw_bool(links_.options_.split_probability)) {
      send_packet(side, endpoint.sent_offset + links_.random_.draw_below(length), false);
    }
    send_packet(side, end_offset, /*is_final=*/false);
  }
  links_.sent_bytes_ += length;
  endpoint.sent_offset = end_offset;
  endpoint.writable.notify_all();
}

void SimulatedConnection::send_packet(size_t side, uint64_t end_offset, bool is_final) {
  Endpoint& endpoint = endpoints_[side];
  if (endpoint.has_sent_final) {
    return;
  }
  Instant arrival_time =
      links_.events_.get_time() + links_.draw_latency(endpoint.host, get_host(1 - side));
  if (!endpoint.packets.empty()) {
    arrival_time = std::max(arrival_time, endpoint.packets.back().arrival_time + 1us);
  }
  endpoint.has_sent_final = is_final;
  endpoint.packets.push_back({arrival_time, end_offset, is_final});
  schedule_delivery(side, arrival_time);
}

void SimulatedConnection::schedule_delivery(size_t side, Instant time) {
  links_.events_.schedule_at(
      time, [connection = shared_from_this(), side] { connection->deliver_packets(side); });
}

void SimulatedConnection::deliver_packets(size_t side) {
  Endpoint& sender = endpoints_[side];
  Endpoint& receiver = endpoints_[1 - side];
  if (links_.is_blocked(sender.host, receiver.host)) {
    return;
  }
  while (!sender.packets.empty() &&
         sender.packets.front().arrival_time <= links_.events_.get_time()) {
    sender.delivered_offset = sender.packets.front().end_offset;
    sender.last_delivery_time = links_.events_.get_time();
    receiver.has_input_ended |= sender.packets.front().is_final;
    sender.packets.pop_front();
  }
  receiver.readable.notify_all();
  if (receiver.has_input_ended) {
    receiver.writable.notify_all();
  } else if (receiver.is_closed) {
    // A host that has restarted after a power loss rejects traffic of its earlier connections.
    send_packet(1 - side, receiver.sent_offset, /*is_final=*/true);
  }
}

}  // namespace caldera
